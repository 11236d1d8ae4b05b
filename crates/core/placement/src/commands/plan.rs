//! From commands to the next delta.

use crate::{
    Attempt, Change, Command, Conditions, Delta, Map, Outcome, Refused, map::edit::MapEdit,
};
use quillmark_model::Disk;

/// A late copy of a command that was refused may get none.
pub type Answer = Option<Result<Outcome, Refused>>;

/// Turns `commands` into at most one delta, and one answer each. Each command sees the effects of
/// those before it, so every answer, even a refusal, holds only once the delta is committed.
pub fn plan(
    map: &Map,
    commands: &[Command],
    conditions: &Conditions,
) -> (Option<Delta>, Vec<Result<Outcome, Refused>>) {
    let (delta, answers) = plan_attempts(map, commands.iter().map(|it| (it, None)), conditions);
    (delta, answers.into_iter().flatten().collect())
}

/// The same, but the refusal of a command that comes with an [`Attempt`] is final, unless it is retryable.
pub fn plan_attempts<'a>(
    map: &Map,
    commands: impl Iterator<Item = (&'a Command, Option<Attempt>)>,
    conditions: &Conditions,
) -> (Option<Delta>, Vec<Answer>) {
    let mut map_edit = MapEdit::new(map, conditions);
    let answers = commands.map(|(command, attempt)| map_edit.judge(command, attempt)).collect();
    // Two provisional disks may have kept each other from their shares, and one no longer does.
    let provisional = map.provisional_nodes();
    map_edit.map.rebalancer.has_work |=
        provisional.len() > 1 && !provisional.is_subset(&map_edit.map.provisional_nodes());
    map_edit.finish_departures();
    map_edit.raise_fences();
    (map_edit.into_delta(), answers)
}

impl MapEdit<'_> {
    pub(crate) fn obey(&mut self, command: &Command) -> Result<Outcome, Refused> {
        if !matches!(command, Command::Move { to: 0, .. }) {
            self.tallies = None;
        }
        match command {
            Command::Move { groups, from, to, move_id } => {
                return self.start_move(groups, *from, *to, *move_id).map(Outcome::Moving);
            }
            Command::Done(reports) => self.finish_moves(reports)?,
            Command::Join { node, location, disk, replaces } => {
                self.join(*node, location, *disk, *replaces)?
            }
            Command::Depart { node, disk } => self.depart(*node, *disk)?,
            Command::Change { id, .. } if self.recorded_at(*id).is_some() => {}
            Command::Change { change, id } => {
                match *change {
                    Change::Drain(node) => self.drain(node)?,
                    Change::Resume(node) => self.resume(node)?,
                    Change::Retire(node) => self.retire(node)?,
                    Change::PauseRebalancer(paused) => self.map.rebalancer.paused = paused,
                    Change::Upgrade(version) => self.upgrade(version)?,
                    Change::PreferLeaders(ref zones) => self.prefer_leaders(zones)?,
                    Change::ExpireHistory(through) => self.map.rebalancer.retention.expire(through),
                    Change::KeepHistory(time) => self.map.rebalancer.retention.keep(time, false),
                    Change::NoteRecovery => self.map.rebalancer.note_recovery(),
                    Change::BeginRestore(edits, until) => self.begin_restore(edits, until)?,
                    Change::EndRestore(edits, saved, time) => {
                        self.end_restore(edits, saved, time)?
                    }
                    Change::BeginAcceptance(group) => self.note_acceptance(group, false)?,
                    Change::EndAcceptance(group) => self.note_acceptance(group, true)?,
                }
                self.remember(*id)?;
            }
            Command::Unfence(disk) => self.unfence(*disk)?,
            Command::Reserve(node, holder) => self.reserve(*node, *holder)?,
            Command::Evict(group, replica) => self.evict(*group, *replica)?,
            Command::Age(aging) => {
                let (keep, version) = (self.map.retention().keep_for(), self.map.version);
                self.map.rebalancer.marks.edit(*aging, keep, version);
            }
            Command::Suspect(node) => self.suspect(*node)?,
            Command::GiveUp(node) => self.give_up(*node)?,
            Command::Destroy(disks) => {
                disks.iter().try_for_each(|&Disk { node, id }| self.destroy(node, id))?
            }
        }
        Ok(Outcome::Recorded)
    }
}
