//! A copy's *head*, which is the metadata that is stored beside its records, its state hash, and
//! the proof of a copy against it.
//!
//! The head is the copy's [`Applied`]. Its summary ends with a link, which covers the previous
//! state hash, the last entry and its replies, and then with the state hash: a hash of the whole
//! head. The link's last two bytes check the head's *place* alone, which is its position and its
//! membership.

use crate::{ContentChecksum, HistoryBounds, encoding::Writer, format, summary::Summary};
use quillmark_model::{Applied, Membership, Position, ReplicaId, StateHash};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The link and the state hash.
pub(crate) const SIGNATURE_BYTES: usize = 16;
const PLACE_CHECK_BYTES: usize = 2;

/// What a copy says of itself.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Head {
    /// `None` until the group's first entry of the present format.
    pub state_hash: Option<StateHash>,
    /// What its records add up to, if it [is whole](Head::is_whole).
    pub sums: ContentChecksum,
    /// How many [`Adoption`]s it has taken. A group that began with sums counts as having had one.
    pub adoptions: u32,
    /// The greatest ledger time of any entry or write.
    pub time: u64,
    /// All changes up to this time have been finalized, and there will never be another. It is
    /// `time` unless a transaction is under way.
    pub final_through: u64,
    /// Which changes it holds.
    pub bounds: HistoryBounds,
    /// Whether others have had their effect, and have yet to be finalized.
    pub has_unfinalized: bool,
    /// Whether a restore has yet to say that all its history is in. Nothing expires until then.
    pub is_loading: bool,
    /// It prepares no attempt that was born by this time. A forced recovery raises that, and so
    /// does a status query.
    pub abort_watermark: u64,
}

/// A head that is malformed, or that does not match its own state hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BadHead;

/// Makes a group's sums those of one copy as it is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adoption {
    /// How many the group had had. It has no effect after any other number, so it can be repeated.
    pub after: u32,
    /// What that copy holds beyond its sums. It is the same at every index.
    pub surplus: ContentChecksum,
    /// A replica that an operator has chosen. It stores all up to this entry on its own word.
    pub trusted: Option<ReplicaId>,
}

/// What comes of adding a copy up.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Proof {
    /// It holds just what two copies have agreed on.
    Sound,
    /// Its head cannot be trusted.
    BadHead,
    /// It does not add up, and would after this.
    Damaged(Adoption),
    /// Its sums leave out what was stored before there were any. It would add up after this, which
    /// cannot be told until the head has a state hash.
    Unadopted(Option<Adoption>),
}

impl Head {
    /// `None` if it is [bad](BadHead).
    pub fn of(applied: &Applied) -> Option<Head> {
        let (state_hash, summary) =
            (state_hash_of(applied).ok()?, Summary::decode(&applied.summary)?);
        let Summary { sums, adoptions, time, bounds, .. } = summary;
        Some(Head {
            state_hash,
            sums,
            adoptions,
            time,
            final_through: summary.final_through(),
            bounds,
            has_unfinalized: summary.finalization.first_unfinalized.is_some(),
            is_loading: summary.finalization.loading != 0,
            abort_watermark: summary.tally.abort_watermark,
        })
    }

    /// Whether its keys may have changed after a time through which it is final.
    pub fn has_changed_after(&self, time: u64) -> bool {
        self.has_unfinalized || self.bounds.last_change > time
    }

    /// Whether its sums cover all that the copy should hold.
    pub fn is_whole(&self) -> bool {
        self.adoptions > 0
    }
}

/// Judges a frozen copy whose head is `applied`, and whose records add up to `found`.
pub fn prove(applied: &Applied, found: ContentChecksum) -> Proof {
    let Some(head) = Head::of(applied) else { return Proof::BadHead };
    let adoption =
        Adoption { after: head.adoptions, surplus: found.minus(head.sums), trusted: None };
    match head.is_whole() {
        true if found == head.sums => Proof::Sound,
        true => Proof::Damaged(adoption),
        false => Proof::Unadopted(head.state_hash.map(|_| adoption)),
    }
}

/// The state hash in a head, if it has one, once that has been checked.
pub fn state_hash_of(applied: &Applied) -> Result<Option<StateHash>, BadHead> {
    let Applied { position, membership, summary, .. } = applied;
    if summary.first() != Some(&format::SIGNED_VERSION) {
        return Ok(None);
    }
    let (signed, stored) = summary.split_last_chunk().ok_or(BadHead)?;
    let hash = hash(hash_place(*position, membership), signed);
    let is_good = hash == u64::from_le_bytes(*stored);
    is_good.then_some(Some(StateHash { position: *position, hash })).ok_or(BadHead)
}

/// Whether a head is bad in its place, and not only in its summary. A log cannot be built on it then.
pub fn is_misplaced(applied: &Applied) -> bool {
    let Applied { position, membership, summary, .. } = applied;
    if state_hash_of(applied).is_ok() {
        return false;
    }
    let Some((signed, stored)) = summary.split_last_chunk() else { return true };
    let Some((rest, check)) = signed.split_last_chunk() else { return true };
    let place = hash_place(*position, membership);
    // The check itself may be all that is damaged.
    let mended = [rest, &check_of(place)].concat();
    *check != check_of(place) && hash(place, &mended) != u64::from_le_bytes(*stored)
}

/// What the state hash of a bad head may have been: the one that it ends with, or the one that the
/// rest of it calls for. One of them is right unless both parts are damaged. `None` if the head is
/// good.
pub fn salvage_state_hash(applied: &Applied) -> Option<[StateHash; 2]> {
    let Applied { position, membership, summary, .. } = applied;
    let (signed, stored) = summary.split_last_chunk().filter(|_| Head::of(applied).is_none())?;
    let hashes = [u64::from_le_bytes(*stored), hash(hash_place(*position, membership), signed)];
    Some(hashes.map(|hash| StateHash { position: *position, hash }))
}

/// Appends the signature to an encoded summary.
pub(crate) fn sign(
    position: Position,
    membership: &Membership,
    summary: &mut Vec<u8>,
    link: u64,
) -> StateHash {
    let (place, mut link) = (hash_place(position, membership), link.to_le_bytes());
    link[8 - PLACE_CHECK_BYTES..].copy_from_slice(&check_of(place));
    summary.extend_from_slice(&link);
    let hash = hash(place, summary);
    summary.word(hash);
    StateHash { position, hash }
}

fn hash_place(position: Position, membership: &Membership) -> u64 {
    let &Membership { ref voters, ref outgoing, ref learners, epoch, sealed, newest_voter } =
        membership;
    let shape = voters.len() << 41 | outgoing.len() << 21 | learners.len() << 1 | sealed as usize;
    let voter = |place: usize| voters.get(place).map_or(0, |it| it.0);
    let Position { index, term } = position;
    let usual = [index, term, epoch, newest_voter, shape as u64, voter(0), voter(1), voter(2)];
    let mut hash = xxh3_64(usual.map(u64::to_le_bytes).as_flattened());
    for others in [voters.get(3..).unwrap_or_default(), outgoing, learners] {
        hash = others.iter().fold(hash, |hash, it| xxh3_64_with_seed(&it.0.to_le_bytes(), hash));
    }
    hash
}

fn check_of(place: u64) -> [u8; PLACE_CHECK_BYTES] {
    (place as u16).to_le_bytes()
}

fn hash(place: u64, summary: &[u8]) -> u64 {
    xxh3_64_with_seed(&xxh3_64(summary).to_le_bytes(), place)
}
