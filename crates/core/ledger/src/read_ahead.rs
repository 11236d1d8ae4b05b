//! Has the store read the keys of many requests in parallel, once one of them has waited for the disk.
//!
//! Requests run one after another, so each cold key would cost a whole wait. This only fills the store's
//! caches, and so changes no result.

use crate::{entry::OpRef, keys::Account, numbers::NumberNames, overlay::Overlay};
use quillmark_model::section::{ENTRIES, NUMBERS};

/// It stops at the request that brings it to so many keys.
const MAX_KEYS: usize = 64;

/// How many of the next requests have been read ahead for.
#[derive(Default)]
pub(crate) struct ReadAhead(usize);

impl ReadAhead {
    /// Call it before each request. `rest` gives the accounts and operations of that one, and of all after it.
    #[inline]
    pub(crate) fn step<'a, Ops: Iterator<Item = OpRef<'a>>>(
        &mut self,
        overlay: &Overlay<'_>,
        names: NumberNames,
        rest: impl Iterator<Item = (&'a [u8], Ops)>,
    ) {
        if self.0 == 0 && overlay.has_waited() {
            self.0 = read_ahead(overlay, names, rest);
        }
        self.0 = self.0.saturating_sub(1);
    }
}

/// Returns for how many requests it has.
#[cold]
fn read_ahead<'a, Ops: Iterator<Item = OpRef<'a>>>(
    overlay: &Overlay<'_>,
    names: NumberNames,
    mut rest: impl Iterator<Item = (&'a [u8], Ops)>,
) -> usize {
    let (mut keys, mut requests) = (Vec::new(), 0);
    while keys.len() < MAX_KEYS
        && let Some((account, ops)) = rest.next()
    {
        let account = Account::new(account);
        // What a write replaces may be large, and must not be read if one of its conditions fails.
        let (mut has_condition, mut replaced) = (false, Vec::new());
        for op in ops {
            let (key, list) = match op {
                OpRef::Get { key } => (key, &mut keys),
                OpRef::Add { key, .. } | OpRef::Expect { key, .. } => {
                    has_condition = true;
                    (key, &mut keys)
                }
                OpRef::Put { key, .. } | OpRef::Delete { key } => (key, &mut replaced),
                _ => continue,
            };
            list.extend(names.may_contain(key).then(|| account.key_in(NUMBERS, key)));
            list.push(account.key_in(ENTRIES, key));
        }
        keys.extend(replaced.into_iter().filter(|_| !has_condition));
        requests += 1;
    }
    overlay.read_ahead(keys);
    requests
}
