//! Lets a group's old changes go.
//!
//! No record is deleted. An entry reads the pages that expire, takes them and their preimages out of the
//! sums, and raises their accounts' [cutoffs](super::cutoff). It reads no preimage, since a page tells their weights.

use super::{
    BALANCE, Group, Thresholds,
    cutoff::Cutoff,
    opening, page, preimages,
    walk::{Met, Next, Place, walk},
};
use crate::{ContentChecksum, content_checksum::weight, keys::Account};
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

/// What one step takes from one account.
struct Loss {
    account: Vec<u8>,
    old: Cutoff,
    /// The time of the first page that an operator has not expired, once that is met.
    first_aged: Option<u64>,
    /// Up to that page.
    by_operator: Lost,
    in_all: Lost,
}

#[derive(Clone, Copy)]
struct Lost {
    cutoff: Cutoff,
    /// Of the pages and their preimages.
    weight: u64,
}

impl Expiry {
    /// The first step towards losing the changes up to these times.
    pub fn through(Thresholds { all, plain }: Thresholds) -> Expiry {
        let through = Thresholds { all, plain: plain.max(all) };
        Expiry { through, from: Place::default(), bare_through: None }
    }

    /// No page may be open. Only an entry that `is_third` spares openings, and notes when balances changed.
    pub(crate) fn run(
        &self,
        group: &mut Group<'_, '_>,
        sums: &mut ContentChecksum,
        is_third: bool,
    ) -> Option<Expiry> {
        if group.finalization.loading != 0 {
            return None;
        }
        // Changes that are made between two steps come after this.
        let (last, through) = (group.bounds.last_change, self.through);
        let mut bare = self.bare_through.unwrap_or(Thresholds { all: last, plain: last });
        let (mut losses, mut bytes) = (Vec::<Loss>::new(), 0);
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
            let earlier = losses.last().filter(|it| it.account == account.name).map(|it| it.in_all);
            let before = earlier.unwrap_or(Lost { cutoff: old, weight: 0 });
            let has_transacted =
                before.cutoff.has_transacted || lines.iter().any(|it| it.label.is_transaction);
            if last_time > if has_transacted { through.all } else { through.plain } {
                bare.all = bare.all.min(last_time - 1);
                bare.plain =
                    if has_transacted { bare.plain } else { bare.plain.min(last_time - 1) };
                return Some(Next::Account);
            }
            let of_balance =
                lines.iter().rfind(|it| !is_third || it.keys.iter().any(|it| it.0 == BALANCE));
            let kept_after = old.kept_after.max(last_time);
            let balance_after =
                before.cutoff.balance_after.max(of_balance.map_or(0, |it| it.label.time));
            let cutoff = Cutoff { time: last_time, kept_after, has_transacted, balance_after };
            let weights =
                lines.iter().map(|line| preimages::weight_for(account, line, &mut scratch));
            let weight = weights.chain([weight(key, value)]).fold(before.weight, u64::wrapping_add);
            if earlier.is_none() {
                let account = account.name.into();
                losses.push(Loss {
                    account,
                    old,
                    first_aged: None,
                    by_operator: before,
                    in_all: before,
                });
            }
            let loss = losses.last_mut()?;
            loss.in_all = Lost { cutoff, weight };
            match last_time <= through.all {
                true => loss.by_operator = loss.in_all,
                false => _ = loss.first_aged.get_or_insert(last_time),
            }
            bytes += key.len() + value.len();
            Some(Next::Page)
        });
        for Loss { account, old, first_aged, by_operator, in_all } in losses {
            let account = Account::new(&account);
            let spared = first_aged.filter(|_| {
                let after = by_operator.cutoff.time;
                is_third && after <= through.all && opening::is_kept(account, after, group.overlay)
            });
            bare.all = spared.map_or(bare.all, |first| bare.all.min(first - 1));
            let Lost { cutoff, weight } = if spared.is_some() { by_operator } else { in_all };
            if cutoff != old {
                cutoff.replace(old, account, group.overlay);
                sums.add_weight(&[HISTORY], weight.wrapping_neg());
                group.bounds.kept_after = group.bounds.kept_after.max(cutoff.time);
            }
        }
        if next.is_none() {
            group.bounds.note_expiry(through, bare);
        }
        next.map(|from| Expiry { through, from, bare_through: Some(bare) })
    }
}
