//! Lets a group's old changes go.
//!
//! No record is deleted. An entry reads the pages that expire, takes them and their preimages out of the
//! sums, and raises their accounts' [cutoffs](super::cutoff). It reads no preimage, since a page tells their weights.

use super::{
    Group, Thresholds,
    cutoff::Cutoff,
    page, preimages,
    walk::{Met, Next, Place, walk},
};
use crate::{Sums, keys::Account, sums::weight};
use quillmark_model::section::HISTORY;
use serde::{Deserialize, Serialize};

/// A step takes no further page once it has this much.
const STEP_BYTES: usize = 128 << 10;

/// One step of an expiry. Its reply holds the next, if there is one. Any may be repeated, however late.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    through: Thresholds,
    from: Place,
    /// Earlier steps have left no page that ends by these times.
    bare_through: Option<Thresholds>,
}

impl Expiry {
    /// The first step towards losing the changes up to these times.
    pub fn through(Thresholds { all, plain }: Thresholds) -> Expiry {
        let through = Thresholds { all, plain: plain.max(all) };
        Expiry { through, from: Place::default(), bare_through: None }
    }

    /// No page may be open.
    pub(crate) fn run(&self, group: &mut Group<'_, '_>, sums: &mut Sums) -> Option<Expiry> {
        if group.settlement.loading != 0 {
            return None;
        }
        // Changes that are made between two steps come after this.
        let (last, through) = (group.extent.last_change, self.through);
        let mut bare = self.bare_through.unwrap_or(Thresholds { all: last, plain: last });
        let (mut raised, mut bytes) = (Vec::<(Vec<u8>, Cutoff, Cutoff)>::new(), 0);
        let mut scratch = Vec::new();
        let next = walk(group.overlay, (&self.from, 0), &mut |_, _| (), &mut |met| {
            let Met { account, cutoff: old, last_time, key, value } = met;
            if bytes >= STEP_BYTES {
                return Some(Next::Stop(Place {
                    account: account.name.into(),
                    ..Place::default()
                }));
            }
            let lines = page::decode(last_time, value)?.changes;
            let earlier = raised.last_mut().filter(|it| it.0 == account.name);
            let has_transacted = earlier.as_ref().map_or(old, |it| it.2).has_transacted
                || lines.iter().any(|it| it.label.is_transaction);
            if last_time > if has_transacted { through.all } else { through.plain } {
                bare.all = bare.all.min(last_time - 1);
                bare.plain =
                    if has_transacted { bare.plain } else { bare.plain.min(last_time - 1) };
                return Some(Next::Account);
            }
            let new = Cutoff {
                time: last_time,
                kept_after: old.kept_after.max(last_time),
                has_transacted,
            };
            match earlier {
                Some(earlier) => earlier.2 = new,
                None => raised.push((account.name.into(), old, new)),
            }
            let weights =
                lines.iter().map(|line| preimages::weight_for(account, line, &mut scratch));
            let lost = weights.fold(weight(key, value), u64::wrapping_add);
            sums.add_weight(&[HISTORY], lost.wrapping_neg());
            bytes += key.len() + value.len();
            Some(Next::Page)
        });
        for (name, old, new) in raised {
            new.replace(old, Account::new(&name), group.overlay);
            group.extent.kept_after = group.extent.kept_after.max(new.time);
        }
        if next.is_none() {
            group.extent.note_expiry(through, bare);
        }
        next.map(|from| Expiry { through, from, bare_through: Some(bare) })
    }
}
