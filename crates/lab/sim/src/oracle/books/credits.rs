//! What holds of payments under standing prepares even after `cluster recover` has lost entries.
//!
//! No credit is made twice, or at another time than its payment. One is lost only with the entry that opened its prepare,
//! with a payer's log that is revived or has no copy left, or with history that has expired.

use crate::{
    Counts,
    oracle::{Oracle, reference},
};
use bytes::Bytes;
use quillmark_ledger::{Answer, Payment, PrepareId, Step};
use quillmark_model::GroupId;
use quillmark_proto::{Request, Statement, group_of, op::Kind, reply::Outcome};
use std::collections::BTreeMap;

impl Oracle {
    /// A payment is lost whole with its payer's last copy, unless it was deposited. The rules then no longer hold.
    ///
    /// No running node has a copy of the `uncopied` groups, though the map may list an empty replica.
    pub(crate) fn note_lost_payers(&mut self, groups: u64, mut uncopied: Vec<GroupId>) {
        uncopied.retain(|&it| self.has_lost_disks(it));
        if uncopied.is_empty() {
            return;
        }
        (0..groups).for_each(|group| self.follow_log(group));
        let lacks_credit = |payer: GroupId, Payment { work, .. }: Payment, time: u64| {
            let payees = work.transact.legs.iter().map(|it| &it.account);
            let mut payees = payees.map(|it| (group_of(it, groups), it)).filter(|it| it.0 != payer);
            payees.any(|payee| match self.changes_at(payee, time, &work.attempt.id) {
                Some(made) => made == 0,
                None => time <= self.books.expired.0,
            })
        };
        let mut lost = self.copies.references.iter().filter(|it| uncopied.contains(it.0));
        let is_any_lost = lost.any(|(&payer, log)| {
            log.replies.iter().any(|(request, reply)| match Step::of(request) {
                Some(Step::Pay(it)) if Payment::has_committed(reply) => {
                    lacks_credit(payer, it, reply.time)
                }
                _ => false,
            })
        });
        self.books.is_void |= is_any_lost;
        self.books.lost_groups = uncopied;
    }

    /// Whether two or all of them are destroyed.
    fn has_lost_disks(&self, group: GroupId) -> bool {
        let Some(map) = self.maps.latest() else { return false };
        let is_destroyed =
            |id| map.disk_of(id).is_some_and(|it| self.restarts.destroyed.contains(&it));
        map.assignment(group).is_some_and(|it| {
            it.replicas().filter(|&id| is_destroyed(id)).count() >= it.replicas().count().min(2)
        })
    }

    pub(super) fn check_credits(&self, groups: u64, counts: &mut Counts) {
        let (mut opened, mut payments) = (BTreeMap::<PrepareId, u64>::new(), Vec::new());
        for (&group, log) in self.copies.references.range(..groups) {
            for (request, reply) in &log.replies {
                match (Step::of(request), Answer::of(reply)) {
                    (Some(Step::Open(it, _)), Some(Answer::Standing(..))) => {
                        opened.entry(it.id).or_insert(reply.time);
                    }
                    (Some(Step::Pay(it)), _) if Payment::has_committed(reply) => {
                        payments.push((group, it, reply.time));
                    }
                    _ => {}
                }
            }
        }
        for (payer, payment, time) in payments {
            let Payment { work, prepares, conclusion, .. } = &payment;
            let is_payer_lost = self.revivals.keys().any(|it| it.0 == payer)
                || self.books.lost_groups.contains(&payer);
            let voters = Vec::from_iter(conclusion.iter().flat_map(|it| &it.others));
            let has_voted =
                |group| group == payer || voters.iter().any(|it| group_of(it, groups) == group);
            let credits =
                work.transact.legs.iter().filter(|it| !has_voted(group_of(&it.account, groups)));
            for (leg, prepare) in credits.zip(prepares) {
                let payee = (group_of(&leg.account, groups), &leg.account);
                let Some(made) = self.changes_at(payee, time, &work.attempt.id) else { continue };
                let is_excused = opened.get(prepare).is_none_or(|&at| at > time)
                    || is_payer_lost
                    || self.books.is_void && time <= self.books.expired.0;
                assert!(
                    made == 1 || made == 0 && is_excused,
                    "{:?} has the credit of {:?} {made} times",
                    leg.account,
                    work.attempt
                );
                counts.add("recover: credits checked", self.books.is_void.into());
            }
        }
    }

    /// How many changes with this `id` an account has at one time. `None` if they have expired, or are not final.
    pub(super) fn changes_at(
        &self,
        (group, account): (GroupId, &Bytes),
        time: u64,
        id: &[u8],
    ) -> Option<usize> {
        let span = Statement { after: time - 1, through: time, limit: 1, ..<_>::default() };
        let (account, ops) = (account.clone(), vec![Kind::Statement(span).into()]);
        let request = Request { account, ops, ..<_>::default() };
        let reply = reference::read(group, &self.copies.references[&group].data, &request);
        let Some(Outcome::Done(done)) = reply.outcome else { return None };
        let changes = done.results[0].statement.iter().flat_map(|it| &it.changes);
        Some(changes.filter(|it| it.request_id == id).count())
    }
}
