//! Among five voters, a vote or an acknowledgement counts only until its sender is known to have
//! restarted.
//!
//! B acknowledges an entry and goes back in time. C answers B's next incarnation before it has the
//! entry, and acknowledges it afterwards. A leader that counted both would commit what only it and
//! C hold, and of which B's peer log positions say nothing. But C's frame tells of B's later
//! incarnation, and so the leader drops B's word first. This is the *crash vector* of Michael,
//! Ports, Sharma and Szekeres, "Recovering Shared Objects Without Stable Storage". Ours travels
//! once between two nodes, and not with every message.
//!
//! Three voters need none of it, since there one other member's word is a majority.

use crate::member::Member;
use quillmark_model::{Envelope, IncarnationId, ReplicaId, World};
use smallvec::SmallVec;

/// The incarnation in which each other member has voted or acknowledged in this term.
#[derive(Default, Hash)]
pub(crate) struct CrashVector {
    term: u64,
    incarnations: SmallVec<[(ReplicaId, IncarnationId); 4]>,
}

impl<T> Member<T> {
    /// Drops what superseded incarnations have promised, and returns whether this new promise may
    /// be counted.
    pub(crate) fn admit_promise(
        &mut self,
        envelope: &Envelope,
        incarnation: IncarnationId,
        world: &dyn World,
    ) -> bool {
        let (consensus, from) = (&mut self.consensus, envelope.from);
        if envelope.term != consensus.term() || !consensus.is_leader() && !consensus.is_candidate()
        {
            return true;
        }
        let promises = self.kept.promises.get_or_insert_default();
        if std::mem::replace(&mut promises.term, envelope.term) != envelope.term {
            promises.incarnations.clear();
        }
        let is_current = !world.is_superseded(from.node(), incarnation);
        promises.incarnations.retain(|&mut (member, known)| {
            let stands = match member == from && is_current {
                true => known == incarnation,
                false => !world.is_superseded(member.node(), known),
            };
            if !stands {
                consensus.forget_promises_of(member);
            }
            stands
        });
        if is_current && !promises.incarnations.contains(&(from, incarnation)) {
            promises
                .incarnations
                .retain(|it| consensus.membership().members().any(|id| id == it.0));
            promises.incarnations.push((from, incarnation));
        }
        is_current
    }
}
