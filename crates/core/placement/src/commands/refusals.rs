//! Makes the refusal of an operator's command final, by remembering it.
//!
//! A node may send several copies of a command, and one may arrive after another was refused. So a
//! refusal is kept among the recent commands, under a name made of the attempt that it ended.

use crate::{
    Command, CommandId, Outcome, Refused,
    map::edit::{MAX_RECENT_COMMANDS, MapEdit},
};

/// A refusal is kept only among so many commands. The other places are for those that are obeyed.
const ROOM_FOR_REFUSALS: usize = MAX_RECENT_COMMANDS / 2;

/// One node's attempt to have a command obeyed. All of its copies share it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Attempt {
    /// A hash of the node, its incarnation and the command.
    pub series: u64,
    /// A later attempt of the series has a greater one.
    pub number: u64,
}

impl Attempt {
    fn name(self) -> CommandId {
        (u128::from(self.series) << 64 | u128::from(self.number)).to_be_bytes()
    }
}

impl MapEdit<'_> {
    /// Obeys `command`, unless this attempt or a later one was refused for good. Such a copy is told
    /// the reason if there still is one, and otherwise gets no answer.
    pub(crate) fn judge(
        &mut self,
        command: &Command,
        attempt: Option<Attempt>,
    ) -> Option<Result<Outcome, Refused>> {
        let Some(attempt) = attempt else {
            return Some(self.all_or_nothing(|map_edit| map_edit.obey(command)));
        };
        let last = Attempt { number: u64::MAX, ..attempt };
        if self.recorded_within(attempt.name()..=last.name()).next().is_some() {
            return self.clone().obey(command).err().map(Err);
        }
        Some(match self.all_or_nothing(|map_edit| map_edit.obey(command)) {
            Err(refused) if !refused.is_retryable() => {
                // One that cannot be kept becomes `TooManyCommands`, which is not final.
                self.all_or_nothing(|map_edit| {
                    map_edit.remember_among(attempt.name(), ROOM_FOR_REFUSALS)
                })
                .and(Err(refused))
            }
            answer => answer,
        })
    }

    fn all_or_nothing<T>(
        &mut self,
        edit: impl FnOnce(&mut Self) -> Result<T, Refused>,
    ) -> Result<T, Refused> {
        let mut edited = self.clone();
        let outcome = edit(&mut edited)?;
        *self = edited;
        Ok(outcome)
    }
}
