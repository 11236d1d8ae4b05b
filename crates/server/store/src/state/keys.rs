//! The state store's keys. The first byte picks a table, and numbers are big-endian so they sort.
//!
//! No file holds keys of two tables, so each table is compacted and cached by itself. Data is named
//! by its copy, and within that by the hash of its account. A group only points to a copy, so two
//! groups could one day point to different ranges of the same one.

use quillmark_model::{CopyId, Cutoffs, GroupId, section};
use smallvec::SmallVec;
use std::ops::Range;

pub(super) const TABLES: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Table {
    Meta,
    Garbage,
    Entries,
    Numbers,
    Outcomes,
    History,
}

/// The kinds of record that are read all together at start-up.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Records {
    Values,
    Logs,
    Entries,
    Current,
    Marks,
    Unproved,
    Garbage,
}

#[derive(Debug, Clone, Copy)]
pub(crate) enum Key<'a> {
    /// The id of the store.
    Store,
    /// How many times it has been opened.
    Incarnation,
    /// The first of those by a release that finishes a repair after a restart.
    Upgrade,
    /// That an earlier release has used it.
    Inherited,
    /// What its last flush knew of the log.
    Generation,
    /// The last batch that the checkpoint includes.
    Checkpoint,
    /// One of the node's own values, as of the checkpoint.
    Value(&'a str),
    /// A group's log, as of the checkpoint.
    Record(GroupId),
    /// The entry of that log at an index, if its entries are too large to be kept in its record.
    Entry(GroupId, u64),
    /// A group's current copy.
    Current(GroupId),
    /// The copies of a group that the earlier release last found equal.
    Agreed(GroupId),
    /// That a copy has this mark.
    Mark(GroupId, CopyId, Mark),
    /// That a group's copy is to be proved, once that group is adopted.
    Unproved(GroupId),
    /// A copy that is not current: one being staged, or one that waits for cleanup.
    Garbage(GroupId, CopyId),
    /// A key within a copy.
    Data(GroupId, CopyId, &'a [u8]),
}

/// The length of what precedes a key within a copy.
pub(super) const COPY_PREFIX_BYTES: usize = 9;

/// An encoded key. Most fit in line.
pub(super) type SmallKey = SmallVec<[u8; 128]>;

impl Table {
    pub(super) const ALL: [Table; TABLES] = [
        Table::Meta,
        Table::Garbage,
        Table::Entries,
        Table::Numbers,
        Table::Outcomes,
        Table::History,
    ];
    /// Those that hold copies, in the order of the keys within a copy.
    pub(super) const DATA: [Table; 4] =
        [Table::Entries, Table::Numbers, Table::Outcomes, Table::History];

    pub(super) fn of(key_within_copy: &[u8]) -> Table {
        match key_within_copy.first() {
            Some(&section::NUMBERS) => Table::Numbers,
            Some(&(section::HISTORY..)) => Table::History,
            Some(&(section::OUTCOMES..)) => Table::Outcomes,
            _ => Table::Entries,
        }
    }

    /// A key within the copy that has `number`.
    pub(super) fn key(self, number: u64, rest: &[u8]) -> Vec<u8> {
        [&self.prefix(number)[..], rest].concat()
    }

    /// The same, mostly without allocating.
    pub(super) fn small_key(self, number: u64, rest: &[u8]) -> SmallKey {
        let mut key = SmallKey::from_slice(&self.prefix(number));
        key.extend_from_slice(rest);
        key
    }

    /// What all its keys within that copy begin with.
    pub(super) fn prefix(self, number: u64) -> [u8; COPY_PREFIX_BYTES] {
        let mut prefix = [self as u8; COPY_PREFIX_BYTES];
        prefix[1..].copy_from_slice(&number.to_be_bytes());
        prefix
    }

    /// The least key within a copy that it may hold, and the least above those, if any.
    pub(super) fn bounds(self) -> (&'static [u8], Option<&'static [u8]>) {
        match self {
            Table::History => (&[section::HISTORY], None),
            Table::Outcomes => (&[section::OUTCOMES], Some(&[section::HISTORY])),
            Table::Numbers => (&[section::NUMBERS], Some(&[section::OUTCOMES])),
            _ => (&[], Some(&[section::NUMBERS])),
        }
    }
}

impl Records {
    /// What all their keys begin with.
    pub(super) fn prefix(self) -> &'static [u8] {
        match self {
            Records::Values => &[Table::Meta as u8, 1],
            Records::Logs => &[Table::Meta as u8, 2],
            Records::Current => &[Table::Meta as u8, 3],
            Records::Entries => &[Table::Meta as u8, 4],
            Records::Marks => &[Table::Meta as u8, 9],
            Records::Unproved => &[Table::Meta as u8, 10],
            Records::Garbage => &[Table::Garbage as u8, 0],
        }
    }

    fn key(self, rest: &[u8]) -> Vec<u8> {
        [self.prefix(), rest].concat()
    }
}

impl Key<'_> {
    pub(super) fn encode(self) -> Vec<u8> {
        let named = |name: &[u8]| [&[Table::Meta as u8], name].concat();
        match self {
            Key::Store => named(b"store"),
            Key::Incarnation => named(b"boot"),
            Key::Upgrade => named(b"upgrade"),
            Key::Inherited => named(b"inherited"),
            Key::Generation => named(b"generation"),
            Key::Checkpoint => named(b"checkpoint"),
            Key::Value(name) => Records::Values.key(name.as_bytes()),
            Key::Record(group) => Records::Logs.key(&group.to_be_bytes()),
            Key::Entry(group, index) => {
                Records::Entries.key(&[group.to_be_bytes(), index.to_be_bytes()].concat())
            }
            Key::Current(group) => current(group).into(),
            Key::Agreed(group) => named(&[&b"agreed"[..], &group.to_be_bytes()].concat()),
            Key::Mark(group, copy, mark) => {
                let kind: &[u8] = match mark {
                    Mark::Condemned => &[],
                    Mark::Surrendered => &[1],
                    Mark::Stopped => &[2],
                    Mark::Damaged => &[3],
                };
                Records::Marks.key(&[&number_of(group, copy).to_be_bytes()[..], kind].concat())
            }
            Key::Unproved(group) => Records::Unproved.key(&group.to_be_bytes()),
            Key::Garbage(group, copy) => {
                Records::Garbage.key(&number_of(group, copy).to_be_bytes())
            }
            Key::Data(group, copy, key) => Table::of(key).key(number_of(group, copy), key),
        }
    }

    /// The group whose part of the buffer holds it.
    pub(super) fn owner(self) -> GroupId {
        match self {
            Key::Record(group)
            | Key::Entry(group, _)
            | Key::Current(group)
            | Key::Agreed(group)
            | Key::Mark(group, ..)
            | Key::Unproved(group)
            | Key::Garbage(group, _)
            | Key::Data(group, ..) => group,
            _ => 0,
        }
    }

    /// The group in an encoded [`Key::Record`], [`Key::Entry`], [`Key::Current`] or [`Key::Unproved`].
    pub(crate) fn group(key: &[u8]) -> GroupId {
        u64::from_be_bytes(*key[2..].first_chunk().expect("the key holds a group"))
    }

    /// The index in an encoded [`Key::Entry`].
    pub(crate) fn index(key: &[u8]) -> u64 {
        u64::from_be_bytes(*key.last_chunk().expect("the key holds an index"))
    }

    /// The name in an encoded [`Key::Value`].
    pub(crate) fn name(key: &[u8]) -> String {
        String::from_utf8_lossy(&key[2..]).into_owned()
    }
}

/// An encoded [`Key::Current`].
pub(super) fn current(group: GroupId) -> [u8; 10] {
    let mut key = [0; 10];
    key[..2].copy_from_slice(Records::Current.prefix());
    key[2..].copy_from_slice(&group.to_be_bytes());
    key
}

/// What a copy's keys begin with. Initial copies come first, the metadata group's before all, and the
/// rest follow in the order of their arrival. So a new copy's files overlap no others.
pub(super) fn number_of(group: GroupId, copy: CopyId) -> u64 {
    if copy == CopyId::BOOTSTRAP { group.wrapping_add(1) } else { copy.0 }
}

/// The number of the copy that an encoded key is within, if any.
pub(super) fn number_in(key: &[u8]) -> Option<u64> {
    let (&table, rest) = key.split_first()?;
    (table >= Table::Entries as u8).then_some(u64::from_be_bytes(*rest.first_chunk()?))
}

/// The range that holds just the cutoff which concerns an encoded key, if that is of history.
pub(super) fn cutoff_for(key: &[u8]) -> Option<Range<Vec<u8>>> {
    let length = Cutoffs::key_for(key.get(COPY_PREFIX_BYTES..)?)?.len();
    let cutoff = &key[..COPY_PREFIX_BYTES + length];
    Some(cutoff.to_vec()..[cutoff, &[0]].concat())
}

/// Whether an encoded key is in [`Table::Numbers`].
pub(super) fn is_number(key: &[u8]) -> bool {
    key[0] == Table::Numbers as u8
}

/// From the least to the worst. Each but the first takes the copy out of service.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mark {
    /// It has failed its proof.
    Damaged,
    /// It waits to be replaced.
    Stopped,
    /// The same, by the verdict of an earlier release.
    Condemned,
    /// Its keys are being deleted.
    Surrendered,
}

impl Mark {
    pub(crate) const ALL: [Mark; 4] =
        [Mark::Damaged, Mark::Stopped, Mark::Condemned, Mark::Surrendered];

    pub(crate) fn stops(self) -> bool {
        self > Mark::Damaged
    }
}
