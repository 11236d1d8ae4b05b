//! Puts what a cut has given into a group of another cluster.
//!
//! Only a group that has no change of its own takes any, so no history can be altered this way. An account's records
//! come in many writes, in any order but for the [pieces](super::pieces) of a page. Until the last has come the group is *loading*, and nothing expires there.

use super::{
    Group,
    backup_record::BackupRecord,
    pieces::{Grown, Piece},
};
use crate::{keys::Account, operations::locate, overlay::Span};
use quillmark_proto::{
    Op, Request,
    limits::{NAME_BYTES, VALUE_BYTES},
    op::Kind,
};
use serde::{Deserialize, Serialize};

/// Some records of one account.
#[derive(Debug, Serialize, Deserialize)]
pub struct Load<'a> {
    /// Keys and values, as a [`CutReader`](super::CutReader) gave them.
    #[serde(borrow)]
    pub records: Vec<(&'a [u8], &'a [u8])>,
    /// That of the cut. All the group's later writes get greater ones.
    pub time: u64,
    /// Whether the group has all that it is to get.
    pub is_last: bool,
}

/// Why a load has had no effect.
pub(crate) enum Unloaded {
    Malformed,
    /// The group holds what this restore has not put there.
    Mismatch,
}

impl<'a> Load<'a> {
    /// The most that one may hold.
    pub const MAX_RECORDS: usize = 256;

    /// It must be the only operation of a request that has a restore epoch.
    pub fn to_op(&self) -> Op {
        Kind::Load(postcard::to_stdvec(self).expect("plain data always encodes").into()).into()
    }

    /// What the load in `request` may store beyond its size: the account's name in each key.
    pub(crate) fn room_for(request: &Request) -> Option<u32> {
        Some((Load::count(Load::bytes_in(request)?)? * (request.account.len() + 16)) as u32)
    }

    /// The time of the load in `request`, which a leader must have heard before it proposes that.
    pub fn time_in(request: &Request) -> Option<u64> {
        Some(Load::decode(Load::bytes_in(request)?)?.time)
    }

    pub(super) fn bytes_in(request: &Request) -> Option<&[u8]> {
        let [Op { kind: Some(Kind::Load(load)) }] = &request.ops[..] else { return None };
        Some(load)
    }

    fn count(bytes: &[u8]) -> Option<usize> {
        Some(postcard::take_from_bytes(bytes).ok()?.0).filter(|&it| it <= Load::MAX_RECORDS)
    }

    pub(crate) fn decode(bytes: &'a [u8]) -> Option<Load<'a>> {
        let load: Load<'_> = Load::count(bytes).and_then(|_| postcard::from_bytes(bytes).ok())?;
        let fits = |it: &(&[u8], &[u8])| {
            it.0.is_empty() || it.0.len() <= NAME_BYTES && it.1.len() <= VALUE_BYTES
        };
        // Later writes must find times left.
        (load.records.iter().all(fits) && i64::try_from(load.time).is_ok()).then_some(load)
    }

    /// Stores the records that are missing. After an error, its edits must be rolled back.
    pub(crate) fn run(
        &self,
        account: Account<'_>,
        group: &mut Group<'_, '_>,
    ) -> Result<(), Unloaded> {
        let has_own_changes = group.bounds.last_change > group.finalization.loading
            || group.finalization.first_unfinalized.is_some()
            || ![0, self.time].contains(&group.finalization.loading);
        let (missing, grown) = match self.piece() {
            Some(piece) => (Stored::new(), piece.added(account, group.overlay)?),
            None => (self.missing_history(account, group)?, None),
        };
        let mut adds = !missing.is_empty() || grown.is_some();
        for &(key, value) in self.records.iter().filter(|it| !it.0.is_empty()) {
            let slot = locate(account, key, group.numbers, group.overlay);
            match group.overlay.edits.value(slot) {
                Some(found) if found == value => continue,
                Some(_) => return Err(Unloaded::Mismatch),
                None => group.overlay.edits.set(slot, Some(value)),
            }
            adds = true;
        }
        if adds && has_own_changes {
            return Err(Unloaded::Mismatch);
        }
        let grown =
            grown.iter().map(|Grown { key, old_weight, page }| (key, *old_weight, &page[..]));
        for (key, old_weight, value) in missing.iter().map(|(key, &it)| (key, 0, it)).chain(grown) {
            group.overlay.overwrite(key, old_weight, Some(value));
            group.bounds.note_record(key, value);
            group.finalization.loading = self.time;
        }
        if self.is_last {
            group.finalization.loading = 0;
        }
        Ok(())
    }

    pub(crate) fn is_piece(&self) -> bool {
        self.piece().is_some()
    }

    fn piece(&self) -> Option<Piece<'a>> {
        let [([], record)] = self.records[..] else { return None };
        Piece::decode(record).filter(|it| (1..=self.time).contains(&it.time))
    }

    /// Those of its records of history that the group lacks, under their stored keys.
    fn missing_history(
        &self,
        account: Account<'_>,
        group: &Group<'_, '_>,
    ) -> Result<Stored<'a>, Unloaded> {
        let check = |bytes| {
            let record = BackupRecord::decode(bytes)?;
            let key = account.key_in(record.section, record.suffix);
            (1..=self.time).contains(&record.meaning()?.time()).then_some((key, record.value))
        };
        let history = self.records.iter().filter(|it| it.0.is_empty()).map(|it| check(it.1));
        let mut missing: Stored<'_> = history.collect::<Option<_>>().ok_or(Unloaded::Malformed)?;
        if group.bounds.last_change == 0 && group.finalization.loading == 0 {
            return Ok(missing);
        }
        let (keys, mut is_alike) = (Vec::from_iter(missing.keys().cloned()), true);
        // They are scanned for, since history's filters name only accounts.
        for keys in keys.chunk_by(|one, next| one[0] == next[0]) {
            let end = [&keys[keys.len() - 1][..], &[0]].concat();
            group.overlay.scan(Span::ascending(&keys[0], &end), &mut |key, value| {
                is_alike &= missing.remove(key) == Some(value);
                is_alike
            });
        }
        if is_alike { Ok(missing) } else { Err(Unloaded::Mismatch) }
    }
}

type Stored<'a> = std::collections::BTreeMap<Vec<u8>, &'a [u8]>;
