//! The loss, the revival, the two histories of the map, and what a restarted member must hear.

use super::{
    Departure::*,
    Model,
    raft::Raft,
    state::{Disk, LIVING, LOST, Map, Member, REVIVAL, Stage, State},
};
use crate::{
    Failure,
    disks::{A, INITIAL, Set, bit, each, has, name, pairs},
    log::Kind,
};
use std::mem;

/// More than the lost members' edits.
const LEAP: u8 = 16;

#[derive(Clone, Copy)]
pub(super) enum Step {
    Raft(Raft),
    /// Before the loss, A takes a write from B.
    OldWrite,
    /// Before the loss, B and C edit the map, and A learns of it or not.
    OldEdit {
        is_seen: bool,
    },
    /// B and C are lost, and A is told so.
    Declare,
    Recover,
    /// The revived metadata group starts the repair, or finishes it.
    Edit,
    LearnMap(usize),
    /// A destroyed disk has started again, and sends a living one a note.
    Haunt {
        ghost: usize,
        to: usize,
    },
    /// B and C acknowledge a write, though each has been in touch with a living node.
    SecondLedger,
    /// The bystander sends a note.
    Gossip(usize),
    BackUp,
    RollBack,
    Restart(usize),
    /// The metadata group, or `cluster recover` once it has asked every node, calls a map current.
    Confirm(usize),
    /// Only a control has this.
    ConfirmItself,
    Ask {
        requester: usize,
        responder: usize,
    },
}

impl Step {
    pub(super) fn all() -> Vec<Step> {
        use Step::*;
        let mut all =
            vec![OldWrite, Declare, Recover, Edit, SecondLedger, BackUp, RollBack, ConfirmItself];
        all.extend([false, true].map(|is_seen| OldEdit { is_seen }));
        for disk in each(LIVING) {
            all.extend([LearnMap(disk), Gossip(disk), Restart(disk), Confirm(disk)]);
            all.extend(each(LOST).map(|ghost| Haunt { ghost, to: disk }));
        }
        all.extend(pairs(LIVING).map(|(requester, responder)| Ask { requester, responder }));
        all.extend(super::raft::Raft::all().into_iter().map(Raft));
        all
    }

    pub(super) fn is_enabled(self, model: &Model, s: &State) -> bool {
        let m = &s.members;
        // A newcomer's node runs from when the map has admitted it.
        let runs = |disk: usize| disk == A || m[disk].disk.map.stage != Stage::Old;
        match self {
            Step::Raft(step) => step.is_enabled(model, s),
            Step::OldWrite => !s.is_declared() && m[A].disk.log.len() == 0,
            Step::OldEdit { .. } => !s.is_declared() && s.lost_map.version < model.lost_edits,
            Step::Declare => !s.is_declared(),
            Step::Recover => s.is_declared() && !s.is_revived(),
            Step::Edit => {
                s.map.stage == Stage::Recorded || s.map.stage == Stage::Moving && s.is_repaired
            }
            Step::LearnMap(disk) => {
                m[disk].disk.map.version < s.map.version && has(s.map.listed(), disk)
            }
            // Nothing can keep a ghost from a node that has not been told of it.
            Step::Haunt { to, .. } => model.lost_edits > 0 && runs(to) && m[to].disk.is_told,
            Step::SecondLedger => s.undead == LOST && s.is_revived(),
            Step::Gossip(to) => model.has_bystander && runs(to),
            Step::BackUp => model.has_rollback && !s.has_backup && !s.is_rolled_back,
            Step::RollBack => s.has_backup && s.is_revived(),
            Step::Restart(disk) => s.restarts < model.restarts && s.is_declared() && runs(disk),
            Step::Confirm(disk) => m[disk].silent && !m[disk].confirmed && s.is_revived(),
            Step::ConfirmItself => {
                model.is(SoleVoterConfirms) && m[A].silent && m[A].is_sole_voter()
            }
            Step::Ask { requester, responder } => {
                m[requester].silent
                    && !has(m[requester].heard, responder)
                    && has(m[requester].disk.map.listed(), responder)
            }
        }
    }

    pub(super) fn take(self, model: &Model, s: &mut State) -> Result<(), Failure> {
        match self {
            Step::Raft(step) => step.take(s)?,
            Step::OldWrite => s.append(A, Kind::Write),
            Step::OldEdit { is_seen } => {
                s.lost_map.version += 1;
                if is_seen {
                    s.members[A].disk.map = s.lost_map;
                }
            }
            Step::Declare => s.members[A].disk.is_told = true,
            Step::Recover => recover(model, s),
            Step::Edit => {
                let stage =
                    if s.map.stage == Stage::Recorded { Stage::Moving } else { Stage::Done };
                s.map = Map { version: s.map.version + 1, stage };
            }
            Step::LearnMap(disk) => adopt(s, disk, s.map)?,
            Step::Haunt { ghost, to } if model.is(HearsDestroyed) => {
                // It fetches only the edits that are later than its own version.
                let theirs = s.members[to].disk.map;
                let learns = theirs.stage == Stage::Old || s.recorded_at > s.lost_map.version;
                s.undead |= if learns { 0 } else { bit(ghost) };
                adopt(s, to, s.lost_map)?;
            }
            Step::Haunt { .. } => {}
            Step::SecondLedger => return Err(Failure::Split),
            Step::Gossip(to) => adopt(s, to, s.lost_map)?,
            Step::BackUp => (s.backup, s.has_backup) = (s.members[A].disk, true),
            Step::RollBack => {
                let backup = mem::take(&mut s.backup);
                (s.has_backup, s.is_rolled_back) = (false, true);
                incarnation(s, A, backup);
            }
            Step::Restart(disk) => {
                s.restarts += 1;
                incarnation(s, disk, s.members[disk].disk);
            }
            Step::Confirm(disk) => {
                let me = &mut s.members[disk];
                (me.confirmed, me.predates_newcomers) = (true, s.map.stage < Stage::Moving);
                adopt(s, disk, s.map)?;
            }
            Step::ConfirmItself => s.members[A].confirmed = true,
            Step::Ask { requester, responder } => ask(s, requester, responder)?,
        }
        each(LIVING).for_each(|disk| settle(model, &mut s.members[disk], disk));
        Ok(())
    }

    pub(super) fn describe(self) -> String {
        match self {
            Step::Raft(step) => step.describe(),
            Step::OldWrite => "A takes a write from B".into(),
            Step::OldEdit { is_seen: true } => "B and C edit the map, and A stores that".into(),
            Step::OldEdit { is_seen: false } => "B and C edit the map without A".into(),
            Step::Declare => "B and C are declared destroyed".into(),
            Step::Recover => "the group is revived on A".into(),
            Step::Edit => "the repair's next edit is made".into(),
            Step::LearnMap(disk) => format!("{} stores the newest map", name(disk)),
            Step::Haunt { ghost, to } => {
                format!("{} returns, and reaches {}", name(ghost), name(to))
            }
            Step::SecondLedger => "B and C acknowledge a write".into(),
            Step::Gossip(to) => format!("the bystander offers {} the lost map", name(to)),
            Step::BackUp => "a copy is taken of A".into(),
            Step::RollBack => "the copy is restored".into(),
            Step::Restart(disk) => format!("{} restarts", name(disk)),
            Step::Confirm(disk) => format!("{} is told the current map", name(disk)),
            Step::ConfirmItself => "A calls its own map current".into(),
            Step::Ask { requester, responder } => {
                format!("{} answers {}", name(responder), name(requester))
            }
        }
    }
}

/// From here on the group owes its clients whatever A holds.
fn recover(model: &Model, s: &mut State) {
    let step = if model.is(NoLeap) { 1 } else { LEAP };
    s.recorded_at = s.members[A].disk.map.version + step;
    s.map = Map { version: s.recorded_at, stage: Stage::Recorded };
    s.acknowledged = s.members[A].disk.log;
    let me = &mut s.members[A];
    (me.disk.map, me.disk.term, me.applied) = (s.map, 2, me.disk.log.len() + 1);
    (me.confirmed, me.predates_newcomers) = (true, true);
    s.append(A, REVIVAL);
}

/// A later version is taken, whichever history it is of. A replica that it does not list is deleted.
fn adopt(s: &mut State, disk: usize, map: Map) -> Result<(), Failure> {
    let me = &mut s.members[disk];
    if map.version > me.disk.map.version {
        me.disk.map = map;
        me.disk.is_told |= map.stage != Stage::Old;
        let holds_new_write =
            s.acknowledged.last_change() > 0 && me.disk.log.starts_with(&s.acknowledged);
        if !has(map.listed(), disk) && holds_new_write {
            return Err(Failure::Lost);
        }
    }
    Ok(())
}

fn incarnation(s: &mut State, disk: usize, found: Disk) {
    let applied = found.known_change();
    s.members[disk] = Member { disk: found, applied, silent: true, ..Member::default() };
}

/// The two bring their maps level. A member without a vote reports only what it knows to be committed.
fn ask(s: &mut State, requester: usize, responder: usize) -> Result<(), Failure> {
    adopt(s, responder, s.members[requester].disk.map)?;
    adopt(s, requester, s.members[responder].disk.map)?;
    let other = s.members[responder];
    let log = other.disk.log;
    let floor = if other.membership().votes(responder) { log } else { log.prefix(other.applied) };
    let me = &mut s.members[requester];
    me.heard |= bit(responder);
    me.floor = me.floor.max(floor.position());
    me.floor_term = me.floor_term.max(other.disk.term);
    me.heard_of_promotion |= other.disk.has_promoted();
    Ok(())
}

/// Ends the silence of `me` once it knows enough, and clears what can no longer make a difference.
fn settle(model: &Model, me: &mut Member, disk: usize) {
    let listed = me.disk.map.listed();
    let destroyed = if me.disk.is_told { LOST } else { 0 };
    let may_be_revived = listed & destroyed == LOST && !model.is(LoneSurvivorSpeaks);
    let asks_all = may_be_revived && !model.is(NewcomersUnasked)
        || me.disk.has_promoted()
        || me.heard_of_promotion;
    let oldest: Set = each(listed).take(3).map(bit).sum();
    let old_enough = if me.predates_newcomers { INITIAL } else { listed };
    let needed = if asks_all { listed } else { oldest } & old_enough;
    let is_enough = needed & !destroyed & !me.heard & !bit(disk) == 0;
    me.silent &= !(is_enough && (me.confirmed || !may_be_revived));
    if !me.silent {
        (me.heard, me.confirmed, me.predates_newcomers, me.heard_of_promotion) = Default::default();
    }
    if me.floor <= me.disk.log.position() {
        me.floor = 0;
    }
    if me.floor_term <= me.disk.term {
        me.floor_term = 0;
    }
}
