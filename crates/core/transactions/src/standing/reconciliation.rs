//! Sees to it that the transactions which a forced recovery has committed get their legs.
//!
//! The revived group's leader collects them, and takes one leg at a time: it looks for that in its account's
//! history, and has it made if it is missing. [`Reconcile`] has the rules that make any repetition harmless.

use super::recovery::Asked;
use crate::interface::{Token, Turn};
use quillmark_ledger::{Answer, Attempt, LookupResult, OwedLeg, Reconcile, Step};
use quillmark_model::GroupId;
use quillmark_proto::Reply;

pub(super) struct Reconciliation {
    pub(super) group: GroupId,
    /// The time of the forced recovery.
    through: u64,
    token: Token,
    /// Those that are yet to be seen to. The last is under way, once all are collected.
    legs: Vec<OwedLeg>,
    /// When the search for that one began, by its group's time.
    looked_at: Option<u64>,
    /// Whether that search has found nothing from the transaction's time on, and now covers the time before.
    is_looking_back: bool,
    /// Absent only within a turn.
    asked: Option<Asked>,
}

impl Reconciliation {
    /// Its token has this `owner`.
    pub(super) fn begin<T>(
        (group, through): (GroupId, u64),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> Reconciliation {
        let token = Token { owner, part: 0 };
        let asked = Some(Asked::send(group, Step::Reconcile(Reconcile::Collect), token, turn));
        let (legs, looked_at, is_looking_back) = Default::default();
        Reconciliation { group, through, token, legs, looked_at, is_looking_back, asked }
    }

    /// Returns whether it goes on. If it has failed, the watch begins another.
    pub(super) fn hear<T>(&mut self, reply: &Reply, turn: &mut Turn<'_, T>) -> bool {
        let asked = self.asked.take().expect("a step was under way");
        let group = asked.group;
        match (Answer::of(reply), &asked.step) {
            (Some(Answer::Ended), _) if asked.is_checking_vacancy() => {
                self.go_on(asked, true, turn)
            }
            (Some(Answer::Credits(credits, next)), _) => {
                let Some(credits) = OwedLeg::all_in(&credits) else { return false };
                self.legs.extend(credits.into_iter().filter(|it| it.time <= self.through));
                match next {
                    Some(next) => self.send(group, Step::Collect(next), turn),
                    None => self.list_decided(Attempt::default(), turn),
                }
            }
            (Some(Answer::OwedLegs(legs, next)), _) => {
                self.legs.extend(legs.into_iter().filter(|it| it.time <= self.through));
                match next {
                    Some(from) => self.list_decided(from, turn),
                    None => self.look(turn),
                }
            }
            (Some(Answer::LookupResult(result)), _) => {
                let looked_at = *self.looked_at.get_or_insert(reply.time);
                let leg = self.legs.last().expect("it was sought");
                let step = match result {
                    LookupResult::More(lookup) => Reconcile::Look(lookup),
                    LookupResult::Missing | LookupResult::Expired if self.is_looking_back => {
                        Reconcile::Complete { leg: leg.clone().into(), looked_at }
                    }
                    LookupResult::Missing => {
                        self.is_looking_back = true;
                        Reconcile::Look(leg.earlier_trace())
                    }
                    // If history has expired, the leg was most likely made, and it must not be made twice.
                    LookupResult::Found(_) | LookupResult::Expired => {
                        self.take_next(turn);
                        return true;
                    }
                };
                self.send(group, Step::Reconcile(step), turn);
            }
            (Some(Answer::Ended), Step::Reconcile(Reconcile::Complete { .. })) => {
                self.take_next(turn)
            }
            (Some(Answer::Absent), Step::Reconcile(Reconcile::Complete { .. })) => {
                (self.looked_at, self.is_looking_back) = (None, false);
                self.asked =
                    Some(Asked::unsent(group, self.first_look().expect("it was sought").1));
            }
            _ if asked.is_checking_vacancy() => self.asked = Some(asked.refused()),
            (None | Some(Answer::Vote(_)), _) => self.asked = Some(asked.refused()),
            _ => return false,
        }
        true
    }

    /// Sends again a step that was refused, or told to wait.
    pub(super) fn retry<T>(&mut self, turn: &mut Turn<'_, T>) {
        if let Some(asked) = self.asked.take_if(|it| !it.is_sent) {
            self.go_on(asked, false, turn);
        }
    }

    /// An account whose group has no copy left is passed over. This group has one, whatever disks it has lost.
    fn go_on<T>(&mut self, asked: Asked, was_vacant: bool, turn: &mut Turn<'_, T>) {
        if asked.group == self.group {
            return self.send(self.group, asked.step, turn);
        }
        self.asked = asked.go_on(was_vacant, self.token, turn);
        if self.asked.is_none() {
            self.take_next(turn);
        }
    }

    fn list_decided<T>(&mut self, from: Attempt, turn: &mut Turn<'_, T>) {
        self.send(self.group, Step::Reconcile(Reconcile::ListDecided(from)), turn);
    }

    fn take_next<T>(&mut self, turn: &mut Turn<'_, T>) {
        self.legs.pop();
        self.look(turn);
    }

    fn look<T>(&mut self, turn: &mut Turn<'_, T>) {
        (self.looked_at, self.is_looking_back) = (None, false);
        match self.first_look() {
            Some((account, step)) => self.send(turn.group_of(&account), step, turn),
            None => {
                let end = Reconcile::End { through: self.through };
                self.send(self.group, Step::Reconcile(end), turn);
            }
        }
    }

    fn first_look(&self) -> Option<(bytes::Bytes, Step)> {
        let lookup = self.legs.last()?.lookup(self.through);
        Some((lookup.account.clone(), Step::Reconcile(Reconcile::Look(lookup))))
    }

    fn send<T>(&mut self, group: GroupId, step: Step, turn: &mut Turn<'_, T>) {
        self.asked = Some(Asked::send(group, step, self.token, turn));
    }
}
