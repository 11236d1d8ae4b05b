//! What an entry of the log says, and how that is encoded.
//!
//! | Bytes | |
//! |---|---|
//! | 1 | A mark that no older entry begins with |
//! | 4 | Its [growth](Batch::growth) |
//! | 1 | The kind of command, in the highest bit whether it is short of room, and in the next two whether it follows the rules of the second and of the third cluster version |
//! | 8 | A checksum of all the rest |
//! | 8 | Its ledger time |
//! | 24 | The last state hash that its proposer knew two copies to have had, or zeros |
//! | | The command |

use super::{Batch, Writes};
use crate::{Adoption, format};
use bytes::Bytes;
use quillmark_model::{Entry, EntryKind, LatestObserved, Membership, Position, StateHash};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MARK: u8 = 0xf3;
/// An older membership begins with its number of voters. No one bit turns the mark into that.
const MAX_VOTERS: u8 = 15;
const KIND_AT: usize = 5;
const CHECKSUM_AT: usize = 6;
const HEADER_AT: usize = 14;
const BODY_AT: usize = HEADER_AT + 32;
/// An older entry without requests is no longer.
const OLD_BARE_BYTES: usize = 14;

const WRITES: u8 = 1;
const PRUNE: u8 = 2;
const CONFIGURE: u8 = 3;
const ADOPT: u8 = 4;
const IS_SHORT: u8 = 0x80;
const IS_SECOND: u8 = 0x40;
const IS_THIRD: u8 = 0x20;

/// What a proposer says in every entry, beside its command.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct EntryHeader {
    /// The last state hash that it knew two copies to have had.
    pub agreed: Option<StateHash>,
    /// The least ledger time of the entry's writes, and of its group afterwards. 0 if it has none.
    pub time: u64,
    /// Large values that a plain write replaces are then not kept. Only release 0.3.0 proposes it, when short of room.
    pub is_short: bool,
    /// Whether it is applied by the rules that cluster version 10 brought. Every new entry is, but a log may
    /// still hold entries of version 9, in any order with these, and they keep their old effect.
    pub is_second: bool,
    /// The same for the rules that cluster version 11 brought.
    pub is_third: bool,
}

/// What an entry has a copy do.
#[derive(Debug, Clone, PartialEq)]
pub enum Command {
    /// Nothing. It begins a leader's term, and has no data.
    BeginTerm,
    /// Run these requests.
    Writes(Batch),
    /// Forget the outcomes whose deadlines are before this time.
    Prune(u64),
    /// Take this for the group's membership.
    Configure(Membership),
    /// Correct the sums.
    Adopt(Adoption),
}

/// An entry that has been read.
#[derive(Debug, Clone, PartialEq)]
pub struct Decoded {
    /// What it says.
    pub command: Command,
    /// `None` if it begins a term, or is of an older format.
    pub checksum: Option<u64>,
    /// The default, if it has no checksum.
    pub header: EntryHeader,
}

/// The same, but that its writes are left where they lie, and may yet prove to be malformed.
pub(crate) struct Opened<'a> {
    pub(crate) body: Body<'a>,
    pub(crate) checksum: Option<u64>,
    pub(crate) header: EntryHeader,
}

pub(crate) enum Body<'a> {
    Writes(Writes<'a>),
    /// Any other command, or any of an older format.
    Decoded(Box<Command>),
}

impl<'a> Opened<'a> {
    pub(crate) fn of(entry: &'a Entry) -> Option<Opened<'a>> {
        let (data, decoded) = (&entry.data, |command| Body::Decoded(Box::new(command)));
        if data.first() != Some(&MARK) {
            let body = decoded(match entry.kind {
                // It is of the present format, and only its mark is damaged.
                _ if verified_checksum(entry).is_some() => return None,
                EntryKind::Membership if *data.first()? > MAX_VOTERS => return None,
                EntryKind::Membership => Command::Configure(postcard::from_bytes(data).ok()?),
                EntryKind::Requests if data.is_empty() => Command::BeginTerm,
                EntryKind::Requests => Command::Writes(Batch::from_old_entry(data)?),
            });
            return Some(Opened { body, checksum: None, header: EntryHeader::default() });
        }
        let (checksum, (header, body)) = (verified_checksum(entry)?, split(data)?);
        let body = match kind_of(data)? {
            WRITES => Body::Writes(Writes::read(body)?),
            PRUNE => decoded(Command::Prune(postcard::from_bytes(body).ok()?)),
            CONFIGURE => decoded(Command::Configure(postcard::from_bytes(body).ok()?)),
            ADOPT => decoded(Command::Adopt(postcard::from_bytes(body).ok()?)),
            _ => return None,
        };
        Some(Opened { body, checksum: Some(checksum), header })
    }
}

impl Command {
    /// The entry for it.
    pub fn to_entry(&self, term: u64, header: EntryHeader) -> Entry {
        let (kind, growth, length) = match self {
            Command::BeginTerm => {
                return Entry { term, kind: EntryKind::Requests, data: Bytes::new() };
            }
            Command::Writes(batch) => (WRITES, batch.total_growth(), batch.usual_bytes()),
            Command::Prune(_) => (PRUNE, 0, 0),
            Command::Configure(_) => (CONFIGURE, 0, 0),
            Command::Adopt(_) => (ADOPT, 0, 0),
        };
        let mut data = Vec::with_capacity(BODY_AT + length);
        data.push(MARK);
        data.extend(u32::try_from(growth).unwrap_or(u32::MAX).to_le_bytes());
        let flag = |is_set, bit| if is_set { bit } else { 0 };
        let rules = flag(header.is_second, IS_SECOND) | flag(header.is_third, IS_THIRD);
        data.push(kind | flag(header.is_short, IS_SHORT) | rules);
        let [index, agreed_term, hash] =
            header.agreed.map_or([0; 3], |it| [it.position.index, it.position.term, it.hash]);
        let words = [0, header.time, index, agreed_term, hash].map(u64::to_le_bytes);
        data.extend_from_slice(words.as_flattened());
        let encoded = match self {
            Command::BeginTerm => Ok(data),
            Command::Writes(batch) => {
                batch.encode(&mut data);
                Ok(data)
            }
            Command::Prune(time) => postcard::to_extend(time, data),
            Command::Configure(membership) => postcard::to_extend(membership, data),
            Command::Adopt(adoption) => postcard::to_extend(adoption, data),
        };
        let mut data = encoded.expect("plain data always encodes");
        let checksum = checksum(&data);
        data[CHECKSUM_AT..HEADER_AT].copy_from_slice(&checksum.to_le_bytes());
        let kind = if kind == CONFIGURE { EntryKind::Membership } else { EntryKind::Requests };
        Entry { term, kind, data: data.into() }
    }

    /// The reverse. `None` if it is damaged, or anything that this version does not fully understand.
    pub fn decode(entry: &Entry) -> Option<Decoded> {
        let Opened { body, checksum, header } = Opened::of(entry)?;
        let command = match body {
            Body::Writes(writes) => Command::Writes(Batch::from_writes(writes)?),
            Body::Decoded(command) => *command,
        };
        Some(Decoded { command, checksum, header })
    }

    /// Whether an entry matches its checksum. An older one has none, so only a membership can fail.
    pub fn is_intact(entry: &Entry) -> bool {
        match (entry.kind, entry.data.first()) {
            (EntryKind::Membership, _) => Command::decode(entry).is_some(),
            (_, Some(&MARK)) => verified_checksum(entry).is_some(),
            _ => {
                entry.data.is_empty()
                    || format::is_unsigned(&entry.data) && verified_checksum(entry).is_none()
            }
        }
    }

    /// Whether version 0.2 may have made it, since it has no checksum.
    pub fn is_unsigned(entry: &Entry) -> bool {
        entry.data.first() != Some(&MARK)
    }

    /// The state hash that an entry's proposer knew two copies to have had.
    #[inline]
    pub fn agreed_in(entry: &Entry) -> Option<StateHash> {
        entry
            .data
            .first()
            .filter(|&&first| first == MARK)
            .and_then(|_| split(&entry.data)?.0.agreed)
    }

    /// How far an intact entry takes its group. Each of its requests may add one to its time.
    pub fn observed_in(entry: &Entry) -> LatestObserved {
        let header = entry.data.first().filter(|&&it| it == MARK).and(split(&entry.data));
        let time = header.map_or(0, |(it, body)| it.time.saturating_add(body.len() as u64));
        let membership = (entry.kind == EntryKind::Membership).then(|| Command::decode(entry));
        match membership.flatten().map(|it| it.command) {
            Some(Command::Configure(it)) => {
                LatestObserved { time, map_version: it.epoch, kept_after: 0 }
            }
            _ => LatestObserved { time, ..LatestObserved::default() },
        }
    }

    /// What an entry's writes may store that its size does not show.
    #[inline]
    pub fn growth_of(entry: &Entry) -> usize {
        match (entry.kind, entry.data.first_chunk::<5>()) {
            (EntryKind::Requests, Some(&[MARK | format::VERSION, ref growth @ ..])) => {
                u32::from_le_bytes(*growth) as usize
            }
            _ => 0,
        }
    }

    /// Whether an entry holds neither a request nor a membership, so that it can only free space.
    #[inline]
    pub fn is_bare(entry: &Entry) -> bool {
        entry.kind == EntryKind::Requests
            && match entry.data.first() {
                Some(&MARK) => kind_of(&entry.data) != Some(WRITES),
                _ => entry.data.len() <= OLD_BARE_BYTES,
            }
    }
}

#[inline]
fn split(data: &[u8]) -> Option<(EntryHeader, &[u8])> {
    let (fixed, body) = data.split_first_chunk::<BODY_AT>()?;
    let words = fixed[HEADER_AT..].as_chunks().0;
    let [time, index, term, hash] = std::array::from_fn(|at| u64::from_le_bytes(words[at]));
    let agreed = (index != 0).then_some(StateHash { position: Position { index, term }, hash });
    let [is_short, is_second, is_third] =
        [IS_SHORT, IS_SECOND, IS_THIRD].map(|bit| fixed[KIND_AT] & bit != 0);
    Some((EntryHeader { agreed, time, is_short, is_second, is_third }, body))
}

#[inline]
fn kind_of(data: &[u8]) -> Option<u8> {
    data.get(KIND_AT).map(|kind| kind & !(IS_SHORT | IS_SECOND | IS_THIRD))
}

fn verified_checksum(Entry { kind, data, .. }: &Entry) -> Option<u64> {
    let stored = u64::from_le_bytes(*data.get(CHECKSUM_AT..)?.first_chunk()?);
    let is_of_its_kind = (kind_of(data)? == CONFIGURE) == (*kind == EntryKind::Membership);
    (is_of_its_kind && checksum(data) == stored).then_some(stored)
}

/// A seed would make the hash of a long string half as dear again.
fn checksum(data: &[u8]) -> u64 {
    xxh3_64_with_seed(&data[1..CHECKSUM_AT], xxh3_64(&data[HEADER_AT..]))
}
