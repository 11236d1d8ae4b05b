//! Ends a standing prepare without its holder.
//!
//! It seals the prepare, so that its expiry is final. Then it has every group in which the holder may have paid pass
//! that time, and collects the credits from their histories. The holder's neighbour knows which groups those are.
//! Failing that it *sweeps* all that the prepare names, or after a forced recovery all that there
//! are.

use super::{TERM, address_of, group_filter::GroupFilter, owed::Owed};
use crate::interface::{LATE_AFTER, Token, Turn};
use quillmark_ledger::{
    Answer, Collection, Deposit, PayerGroups, PrepareId, StandingPrepare, Step, Terms,
};
use quillmark_model::{GroupId, Moment, NodeId};
use quillmark_proto::Reply;

/// How many groups are asked at once.
const WINDOW: usize = 128;
/// The part of the token of a group filter's call. Those of the groups come before it.
const GROUP_FILTER: u8 = WINDOW as u8;

pub(super) struct Recovery {
    group: GroupId,
    owner: u64,
    phase: Phase,
    /// The last expiry that is known, and a moment by which it had been given.
    renewal: (u64, Moment),
    owed: Owed,
}

enum Phase {
    Sealing(PrepareId),
    /// The later steps raise ledger time to the expiry. So it waits until that has passed, by either clock.
    AwaitingExpiry(Terms, Box<StandingPrepare>),
    /// With what is swept if the neighbour cannot tell.
    AskingNeighbour(Terms, PayerGroups),
    Collecting(Terms, Sweep),
    Depositing {
        terms: Terms,
        is_sent: bool,
    },
}

struct Sweep {
    unasked: GroupFilter,
    /// By their tokens' parts.
    asked: Vec<Option<Asked>>,
}

/// A step for a group that may have no copy left.
pub(super) struct Asked {
    pub(super) group: GroupId,
    pub(super) step: Step,
    /// If not, it was refused and awaits a retry.
    pub(super) is_sent: bool,
    /// While its last replicas are asked in turn whether they are empty: their nodes, and how many have said so.
    vacancy: Option<(Vec<NodeId>, usize)>,
}

impl Recovery {
    /// All its tokens have this `owner`.
    pub(super) fn begin<T>(
        (group, id): (GroupId, PrepareId),
        renewal: (u64, Moment),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) -> Recovery {
        turn.call(group, &Step::Seal(id), Token { owner, part: 0 });
        Recovery { group, owner, phase: Phase::Sealing(id), renewal, owed: Owed::default() }
    }

    pub(super) fn is_for(&self) -> (GroupId, PrepareId) {
        match self.phase {
            Phase::Sealing(id)
            | Phase::AwaitingExpiry(Terms { id, .. }, _)
            | Phase::AskingNeighbour(Terms { id, .. }, _)
            | Phase::Collecting(Terms { id, .. }, _)
            | Phase::Depositing { terms: Terms { id, .. }, .. } => (self.group, id),
        }
    }

    /// Returns whether it goes on. If it has failed, the watch begins another.
    pub(super) fn hear<T>(&mut self, token: Token, reply: &Reply, turn: &mut Turn<'_, T>) -> bool {
        let groups = turn.outside.groups;
        match (&mut self.phase, Answer::of(reply)) {
            (Phase::Sealing(_), Some(Answer::Sealed(terms, prepare))) => {
                if terms.expiry != self.renewal.0 {
                    self.renewal = (terms.expiry, turn.outside.now);
                }
                self.phase = Phase::AwaitingExpiry(terms, prepare);
                self.retry(turn);
            }
            (Phase::Sealing(_) | Phase::AwaitingExpiry(..), _) => return false,
            (&mut Phase::AskingNeighbour(terms, _), Some(Answer::Payers(payers))) => {
                self.collect(terms, GroupFilter::open(payers.into_iter()));
            }
            (&mut Phase::AskingNeighbour(terms, ref mut payers), _) => {
                let payers = std::mem::take(payers);
                self.sweep(terms, payers, groups);
            }
            (Phase::Collecting(_, sweep), answer) if token.part == GROUP_FILTER => {
                sweep.unasked.hear(answer)
            }
            (Phase::Collecting(_, sweep), answer) => {
                let slot = &mut sweep.asked[usize::from(token.part)];
                let asked = slot.take().expect("it was asked");
                *slot = match answer {
                    Some(Answer::Credits(credits, next)) => {
                        self.owed.add_all(&credits);
                        next.map(|step| Asked::send(asked.group, Step::Collect(step), token, turn))
                    }
                    Some(Answer::Ended) if asked.is_checking_vacancy() => {
                        asked.go_on(true, token, turn)
                    }
                    _ => Some(asked.refused()),
                };
            }
            (Phase::Depositing { terms, .. }, Some(Answer::Standing(now, _)))
                if now.through > terms.through =>
            {
                terms.through = now.through;
                self.deposit(turn);
            }
            (Phase::Depositing { is_sent, .. }, None) => *is_sent = false,
            (Phase::Depositing { .. }, Some(_)) => return false,
        }
        self.ask_further_groups(turn);
        true
    }

    /// Goes on if it has waited long enough, and sends again whatever has been refused.
    pub(super) fn retry<T>(&mut self, turn: &mut Turn<'_, T>) {
        match &mut self.phase {
            &mut Phase::AwaitingExpiry(terms, ref mut prepare)
                if turn.ledger_time() > terms.expiry
                    || turn.outside.now - self.renewal.1 >= TERM =>
            {
                let (payers, groups) = (std::mem::take(&mut prepare.payers), turn.outside.groups);
                match prepare.neighbour {
                    _ if terms.is_inherited => self.collect(terms, GroupFilter::open(0..groups)),
                    Some((node, neighbour)) => {
                        let step = Step::ListPayers { holder: prepare.holder, neighbour, terms };
                        let token = Token { owner: self.owner, part: 0 };
                        turn.call_for(LATE_AFTER, address_of(node), &step, token);
                        self.phase = Phase::AskingNeighbour(terms, payers);
                    }
                    None => self.sweep(terms, payers, groups),
                }
                self.ask_further_groups(turn);
            }
            Phase::Collecting(_, sweep) => {
                sweep.unasked.retry();
                for (part, slot) in (0..).zip(&mut sweep.asked) {
                    let Some(asked) = slot.take_if(|it| !it.is_sent) else { continue };
                    *slot = asked.go_on(false, Token { owner: self.owner, part }, turn);
                }
                self.ask_further_groups(turn);
            }
            Phase::Depositing { is_sent: false, .. } => self.deposit(turn),
            _ => {}
        }
    }

    fn sweep(&mut self, terms: Terms, payers: PayerGroups, groups: u64) {
        self.collect(terms, GroupFilter::of(&payers, terms, groups));
    }

    fn collect(&mut self, terms: Terms, unasked: GroupFilter) {
        let asked = std::iter::repeat_with(|| None).take(WINDOW).collect();
        self.phase = Phase::Collecting(terms, Sweep { unasked, asked });
    }

    /// The payments of a group with no copy left are lost whole, unless they have been deposited.
    fn ask_further_groups<T>(&mut self, turn: &mut Turn<'_, T>) {
        let &mut Phase::Collecting(terms, ref mut sweep) = &mut self.phase else { return };
        for (part, slot) in (0..).zip(&mut sweep.asked).filter(|it| it.1.is_none()) {
            let (remnant, token) =
                (turn.outside.remnant, Token { owner: self.owner, part: GROUP_FILTER });
            let has_disk = |&it: &GroupId| remnant(it).is_none_or(|it| !it.is_empty());
            let mut unasked = std::iter::from_fn(|| sweep.unasked.next(terms, token, turn));
            let Some(group) = unasked.find(has_disk) else { break };
            let step = Step::Collect(Collection::new(terms.id, terms.through, terms.expiry));
            *slot = Some(Asked::send(group, step, Token { owner: self.owner, part }, turn));
        }
        if !sweep.unasked.is_waiting() && sweep.asked.iter().all(Option::is_none) {
            self.phase = Phase::Depositing { terms, is_sent: false };
            self.deposit(turn);
        }
    }

    fn deposit<T>(&mut self, turn: &mut Turn<'_, T>) {
        let Phase::Depositing { terms, is_sent } = &mut self.phase else { return };
        let Terms { id, through: after, expiry, .. } = *terms;
        let (credits, through) = self.owed.encode(after, expiry.max(after));
        let (clock, is_last) = (expiry, through >= expiry);
        let (payers, mark) = (None, None);
        let deposit = Deposit { id, after, through, clock, is_last, payers, mark, credits };
        turn.call(self.group, &Step::Deposit(deposit), Token { owner: self.owner, part: 0 });
        *is_sent = true;
    }
}

impl Asked {
    pub(super) fn send<T>(
        group: GroupId,
        step: Step,
        token: Token,
        turn: &mut Turn<'_, T>,
    ) -> Asked {
        turn.call(group, &step, token);
        Asked { group, step, is_sent: true, vacancy: None }
    }

    pub(super) fn unsent(group: GroupId, step: Step) -> Asked {
        Asked { group, step, is_sent: false, vacancy: None }
    }

    pub(super) fn refused(self) -> Asked {
        Asked { is_sent: false, ..self }
    }

    pub(super) fn is_checking_vacancy(&self) -> bool {
        self.vacancy.is_some()
    }

    /// Takes the next step for a group that has not answered. `None` if it has no copy left, and is passed over.
    ///
    /// One that has lost its majority may yet be revived with its outboxes, unless all its other replicas are empty.
    /// So those are asked by turns with the group itself. `was_vacant` says that the last one asked is empty.
    pub(super) fn go_on<T>(
        self,
        was_vacant: bool,
        token: Token,
        turn: &mut Turn<'_, T>,
    ) -> Option<Asked> {
        let (nodes, vacant) = match ((turn.outside.remnant)(self.group), &self.vacancy) {
            (Some(nodes), None) => (nodes, 0),
            (Some(nodes), Some((asked, vacant))) if was_vacant && nodes == *asked => {
                (nodes, vacant + 1)
            }
            _ => return Some(Asked::send(self.group, self.step, token, turn)),
        };
        let address = address_of(*nodes.get(vacant)?);
        turn.call(address, &Step::CheckVacancy(self.group), token);
        Some(Asked { is_sent: true, vacancy: Some((nodes, vacant)), ..self })
    }
}
