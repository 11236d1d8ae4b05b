//! What holds of payments under standing prepares even after `cluster recover` has lost entries.
//!
//! No credit is made twice. It has its payment's time, or a later one if the payer's group was revived. One is lost only with
//! the entry that opened its prepare or that made it late, with a group that has no copy left, or with history that has expired.

use crate::{
    Counts,
    oracle::{Oracle, reference},
};
use bytes::Bytes;
use quillmark_ledger::{Answer, Credit, Payment, PrepareId, Step};
use quillmark_model::{GroupId, ReplicaId};
use quillmark_proto::{Change, Request, Statement, group_of, op::Kind, reply::Outcome};
use std::collections::BTreeMap;

impl Oracle {
    /// A payment is lost whole with its payer's last copy, unless it was deposited. The rules then no longer hold.
    ///
    /// The `empty` replicas are those whose nodes run, and have no copy for them.
    pub(crate) fn note_lost_payers(&mut self, groups: u64, empty: &[(GroupId, ReplicaId)]) {
        let uncopied = Vec::from_iter((0..groups).filter(|&it| self.has_no_copy(it, empty)));
        if uncopied.is_empty() {
            return;
        }
        (0..groups).for_each(|group| self.follow_log(group));
        let lacks_credit = |payer: GroupId,
                            Payment { work, conclusion, .. }: Payment,
                            time: u64| {
            let voters = Vec::from_iter(conclusion.iter().flat_map(|it| &it.others));
            let has_voted = |group| voters.iter().any(|it| group_of(it, groups) == group);
            let payees = work.transact.legs.iter().map(|it| &it.account);
            let mut payees = payees.map(|it| (group_of(it, groups), it)).filter(|it| it.0 != payer);
            payees.any(|payee| match self.changes_at(payee, time, &work.attempt.id) {
                Some(made) => made == 0,
                None if time <= self.books.expired.0 => true,
                // The payee's history is not final while an intent there waits for a lost group.
                None => !has_voted(payee.0) && !self.has_logged_credit(payee.0, &work.attempt.id),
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

    /// Whether any deposit in the log of `group` has brought a credit with this `id`.
    fn has_logged_credit(&self, group: GroupId, id: &[u8]) -> bool {
        let steps = self.copies.references[&group].replies.iter().filter_map(|it| Step::of(&it.0));
        let has_it =
            |credits: &[u8]| Credit::all_in(credits).into_iter().flatten().any(|it| it.id == id);
        { steps }.any(|it| matches!(it, Step::Deposit(it) if has_it(&it.credits)))
    }

    /// Whether two or all of its disks are destroyed, and any other replica is `empty`.
    fn has_no_copy(&self, group: GroupId, empty: &[(GroupId, ReplicaId)]) -> bool {
        let Some(map) = self.maps.latest() else { return false };
        let is_destroyed =
            |id| map.disk_of(id).is_some_and(|it| self.restarts.destroyed.contains(&it));
        map.assignment(group).is_some_and(|it| {
            it.replicas().filter(|&id| is_destroyed(id)).count() >= it.replicas().count().min(2)
                && it.replicas().all(|id| is_destroyed(id) || empty.contains(&(group, id)))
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
        let is_revived = |group| self.revivals.keys().any(|it| it.0 == group);
        let is_lost = |group| self.books.lost_groups.contains(&group);
        for (payer, payment, time) in payments {
            let Payment { work, prepares, conclusion, .. } = &payment;
            let voters = Vec::from_iter(conclusion.iter().flat_map(|it| &it.others));
            let has_voted =
                |group| group == payer || voters.iter().any(|it| group_of(it, groups) == group);
            let credits =
                work.transact.legs.iter().filter(|it| !has_voted(group_of(&it.account, groups)));
            for (leg, prepare) in credits.zip(prepares) {
                let payee = (group_of(&leg.account, groups), &leg.account);
                let Some(made) = self.changes_at(payee, time, &work.attempt.id) else { continue };
                let later = match is_revived(payer) {
                    true => self
                        .changes_in(payee, (time, 0), &work.attempt.id)
                        .unwrap_or(1 - made.min(1)),
                    false => 0,
                };
                counts.add("recover: credits made later", later as u64);
                let made = made + later;
                let is_excused = opened.get(prepare).is_none_or(|&at| at > time)
                    || is_lost(payer)
                    || is_revived(payer) && is_lost(payee.0)
                    || (self.books.is_void || is_revived(payer)) && time <= self.books.expired.0;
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

    /// How many of the deposits in the log of `group` have brought an unconfirmed credit.
    #[cfg(test)]
    pub(crate) fn unconfirmed_deposits(&mut self, group: GroupId) -> usize {
        self.follow_log(group);
        let steps = self.copies.references[&group].replies.iter().filter_map(|it| Step::of(&it.0));
        let has_any = |credits: &[u8]| {
            Credit::all_in(credits).into_iter().flatten().any(|it| it.is_unconfirmed)
        };
        steps.filter(|it| matches!(it, Step::Deposit(it) if has_any(&it.credits))).count()
    }

    /// How many changes with this `id` an account has at one time. `None` if they have expired, or are not final.
    pub(super) fn changes_at(
        &self,
        account: (GroupId, &Bytes),
        time: u64,
        id: &[u8],
    ) -> Option<usize> {
        self.changes_in(account, (time - 1, time), id)
    }

    /// The same for a statement's span.
    pub(super) fn changes_in(
        &self,
        account: (GroupId, &Bytes),
        span: (u64, u64),
        id: &[u8],
    ) -> Option<usize> {
        Some(self.statement(account, span)?.iter().filter(|it| it.request_id == id).count())
    }

    /// All the changes in that span.
    pub(super) fn statement(
        &self,
        (group, account): (GroupId, &Bytes),
        (mut after, through): (u64, u64),
    ) -> Option<Vec<Change>> {
        let mut changes = Vec::new();
        loop {
            let span = Statement { after, through, limit: 100, ..<_>::default() };
            let (account, ops) = (account.clone(), vec![Kind::Statement(span).into()]);
            let request = Request { account, ops, ..<_>::default() };
            let reply = reference::read(group, &self.copies.references[&group].data, &request);
            let Some(Outcome::Done(done)) = reply.outcome else { return None };
            let page = done.results[0].statement.as_ref()?;
            changes.extend_from_slice(&page.changes);
            match page.changes.last() {
                Some(last) if page.more => after = last.time,
                _ => return Some(changes),
            }
        }
    }
}
