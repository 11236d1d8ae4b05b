//! Checks that an intent has not committed, before it is aborted because its home knows nothing of
//! it.
//!
//! This makes presumed abort safe. A home forgets a commit only once all its intents have ended. So
//! an intent has not committed if a later read still finds it, and it was not held at a forced
//! recovery. No abort may enter a log without that check, since a forced recovery commits even a
//! deposed leader's entries.
//!
//! The check holds only for a log with all that was read, so the read and the abort both go to this
//! node's own replica. A group has one such read at a time, which all the waiting intents share.

use crate::{
    Caller,
    interface::{Action, Token, Turn},
    orphans::page_in,
};
use quillmark_ledger::{Attempt, Step};
use quillmark_model::GroupId;
use quillmark_proto::Reply;
use std::{collections::BTreeMap, mem};

/// The vote of each intent, and the owner of its task.
type Batch = BTreeMap<Attempt, (u64, u64)>;

#[derive(Default)]
pub(crate) struct AbortChecks {
    /// By their owners.
    reads: BTreeMap<u64, (GroupId, Batch)>,
    /// For each group that is being read, those that came too late for that.
    waiting: BTreeMap<GroupId, Batch>,
}

impl AbortChecks {
    pub(crate) fn ask<T>(
        &mut self,
        (group, attempt, vote): (GroupId, Attempt, u64),
        owner: u64,
        turn: &mut Turn<'_, T>,
    ) {
        let is_being_read = self.waiting.contains_key(&group);
        let waiting = self.waiting.entry(group).or_default();
        waiting.insert(attempt, (vote, owner));
        if !is_being_read {
            let batch = mem::take(waiting);
            self.read(group, batch, turn);
        }
    }

    /// If `reply` is to such a read, returns the owners that it answers, and whether each may abort.
    pub(crate) fn hear<T>(
        &mut self,
        token: Token,
        reply: &Reply,
        turn: &mut Turn<'_, T>,
    ) -> Vec<(u64, bool)> {
        let Some((group, mut batch)) = self.reads.remove(&token.owner) else { return Vec::new() };
        let (found, next) = page_in(reply).unwrap_or_default();
        let mut rest = next.map(|next| batch.split_off(&next)).unwrap_or_default();
        if rest.is_empty() {
            rest = mem::take(self.waiting.entry(group).or_default());
        }
        self.read(group, rest, turn);
        let plain = found.iter().filter(|(_, lookups)| lookups.is_none());
        let proved = plain.filter_map(|(it, _)| Some((batch.remove(&it.attempt)?.1, true)));
        let mut answers = Vec::from_iter(proved);
        answers.extend(batch.into_values().map(|(_, owner)| (owner, false)));
        answers
    }

    fn read<T>(&mut self, group: GroupId, batch: Batch, turn: &mut Turn<'_, T>) {
        let Some((&from, through)) = batch.keys().next().zip(batch.values().map(|it| it.0).max())
        else {
            self.waiting.remove(&group);
            return;
        };
        let request = turn.own_request_for(&Step::ScanOrphans { through, from });
        let token = Token { owner: turn.new_owner(), part: 0 };
        turn.actions.push(Action::Submit { group, request, token, caller: Caller::NOBODY });
        self.reads.insert(token.owner, (group, batch));
    }
}
