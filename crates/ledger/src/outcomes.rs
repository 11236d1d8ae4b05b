//! What makes a resent write run at most once.
//!
//! An outcome is kept until an entry's timestamp passes its deadline. From then on every request
//! with that deadline or an earlier one is refused, so a wrong clock can cost a refusal but never a
//! second run.

use crate::{keys, overlay::Overlay};
use prost::Message;
use quillmark_proto::{Reply, limits::ID_BYTES};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

type RequestId = [u8; ID_BYTES];

/// A quiet group's few outcomes ride in its summary, so that they cost no keys of their own.
const INLINE_OUTCOMES: usize = 4;
const INLINE_REPLY_BYTES: usize = 64;
/// More than an entry can add, so that forgetting keeps up.
const FORGOTTEN_PER_ENTRY: usize = 512;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    latest_forgotten: u64,
    inline: SmallVec<[Inline; INLINE_OUTCOMES]>,
    /// The range of deadlines among outcomes that have keys of their own.
    spilled: Option<Deadlines>,
}

#[derive(Serialize, Deserialize)]
struct Inline {
    deadline: u64,
    id: RequestId,
    reply: Vec<u8>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Deadlines {
    earliest: u64,
    latest: u64,
}

pub(crate) enum Recall {
    New,
    Seen(Reply),
    /// It may have run already, and there is no telling.
    Forgotten,
}

impl Outcomes {
    pub(crate) fn recall(&self, deadline: u64, id: &RequestId, overlay: &Overlay<'_>) -> Recall {
        let seen =
            |bytes: &[u8]| Recall::Seen(Reply::decode(bytes).expect("a stored reply decodes"));
        if let Some(kept) =
            self.inline.iter().find(|kept| kept.deadline == deadline && kept.id == *id)
        {
            return seen(&kept.reply);
        }
        if self.spilled.is_some_and(|range| (range.earliest..=range.latest).contains(&deadline))
            && let Some(reply) = overlay.get(&keys::outcome(deadline, id))
        {
            return seen(&reply);
        }
        if deadline <= self.latest_forgotten { Recall::Forgotten } else { Recall::New }
    }

    pub(crate) fn remember(
        &mut self,
        deadline: u64,
        id: RequestId,
        reply: &Reply,
        overlay: &mut Overlay<'_>,
    ) {
        let reply = reply.encode_to_vec();
        if self.inline.len() < INLINE_OUTCOMES && reply.len() <= INLINE_REPLY_BYTES {
            return self.inline.push(Inline { deadline, id, reply });
        }
        overlay.set(keys::outcome(deadline, &id), Some(reply.into()));
        let range = self.spilled.get_or_insert(Deadlines { earliest: deadline, latest: deadline });
        range.earliest = range.earliest.min(deadline);
        range.latest = range.latest.max(deadline);
    }

    pub(crate) fn forget_before(&mut self, unix_micros: u64, overlay: &mut Overlay<'_>) {
        for forgotten in self.inline.iter().filter(|kept| kept.deadline < unix_micros) {
            self.latest_forgotten = self.latest_forgotten.max(forgotten.deadline);
        }
        self.inline.retain(|kept| kept.deadline >= unix_micros);

        let Some(range) = self.spilled.filter(|range| range.earliest < unix_micros) else { return };
        let mut expired = Vec::new();
        self.spilled = None;
        // Starting at the earliest deadline skips the deletion markers of earlier rounds.
        overlay.scan(&keys::outcome(range.earliest, &[]), keys::OUTCOMES_END, &mut |key, _| {
            let deadline = keys::deadline_of_outcome(key);
            if deadline >= unix_micros || expired.len() == FORGOTTEN_PER_ENTRY {
                self.spilled = Some(Deadlines { earliest: deadline, ..range });
                return false;
            }
            self.latest_forgotten = self.latest_forgotten.max(deadline);
            expired.push(key.to_vec());
            true
        });
        expired.into_iter().for_each(|key| overlay.set(key, None));
    }
}
