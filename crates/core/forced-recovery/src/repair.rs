//! How to balance the books for a transaction of which a revived group has lost its whole share.
//!
//! These are compensating transactions, as in a saga, but they are worked out from history. The first account's change
//! lists what each leg adds to its balance, so if that change is left, the transaction is *completed*. Otherwise its
//! idempotency key is lost too, and the client may pay again, so what is left is *reversed*.

use crate::stranded::RESENT_WITHIN_NANOS;
use quillmark_proto::{
    Change, KeyChange,
    rules::{BALANCE, is_servers_key},
};
use std::collections::{BTreeMap, BTreeSet};

/// What is to be done about one request.
#[derive(Debug, Default, PartialEq)]
pub struct Repair {
    /// The changes to make, each of which only adds. Its time is that of the change which calls for it,
    /// and the ledger makes only one for the same account, request id and time.
    pub changes: Vec<Change>,
    /// Whether they undo the legs that are left, and do not supply those that are missing.
    pub is_reversal: bool,
    /// Why something is left to the operator, if anything is.
    pub gap: Option<Gap>,
}

/// What history cannot tell.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Gap {
    #[error("another attempt at it may have made legs just before the history that was read")]
    TooEarly,
    #[error("it dates from before version 0.4, whose history lists no legs")]
    TooOld,
    #[error("what a missing leg wrote is stored nowhere")]
    UnknownLeg,
    #[error("a leg that is left has put or deleted keys, or changed a hold, which is not undone")]
    LastingLeg,
    #[error(
        "its history has been restored, or accepted with damage, and so may not show a leg that was made"
    )]
    DoubtfulHistory,
}

impl Repair {
    /// Takes all that an audit of the times `after` some time has found unmatched for one request id.
    pub fn of(remains: &[Change], after: u64) -> Repair {
        let is_early =
            |it: &Change| after > 0 && it.time <= after.saturating_add(RESENT_WITHIN_NANOS);
        let accounts = BTreeSet::from_iter(remains.iter().map(|it| &it.account));
        let is_whole = accounts.len() == remains.len()
            && remains.iter().all(|it| it.accounts as usize == remains.len());
        if is_whole {
            Repair::default()
        } else if remains.iter().any(is_early) {
            Repair::left_for(Gap::TooEarly)
        } else if remains.iter().any(|it| it.first_account.is_empty()) {
            Repair::left_for(Gap::TooOld)
        } else if remains.iter().any(|it| !it.legs.is_empty()) {
            Repair::completion(remains)
        } else {
            Repair::reversal(remains)
        }
    }

    /// The accounts whose histories must be complete, for the repair of these `remains` to be right.
    pub fn grounds(remains: &[Change]) -> impl Iterator<Item = &[u8]> {
        let named = remains.iter().flat_map(|it| [&it.account, &it.first_account]);
        let listed = remains.iter().flat_map(|it| &it.legs).map(|it| &it.account);
        named.chain(listed).map(|it| &it[..]).filter(|it| !it.is_empty())
    }

    /// Gives it up if those histories may lack changes `through` a time that concerns it. A leg that seems
    /// to be missing may then have been made, and one that seems to be alone may have been made late.
    pub fn unless_doubtful(self, remains: &[Change], through: u64) -> Repair {
        let is_doubtful =
            |it: &Change| through > 0 && it.time <= through.saturating_add(RESENT_WITHIN_NANOS);
        match !self.changes.is_empty() && remains.iter().any(is_doubtful) {
            true => Repair::left_for(Gap::DoubtfulHistory),
            false => self,
        }
    }

    fn left_for(gap: Gap) -> Repair {
        Repair { gap: Some(gap), ..Repair::default() }
    }

    fn completion(remains: &[Change]) -> Repair {
        let (mut owed, mut gap, mut listed_sum) = (Owed::default(), None, 0_i128);
        for (change, leg) in remains.iter().flat_map(|it| it.legs.iter().map(move |leg| (it, leg)))
        {
            listed_sum += i128::from(leg.delta.unwrap_or(0));
            owed.add((&leg.account, BALANCE), leg.delta.unwrap_or(0).into(), change);
            if leg.delta.is_none() && remains.iter().all(|it| it.account != leg.account) {
                gap = Some(Gap::UnknownLeg);
            }
        }
        let mut others_sum = 0;
        for (change, key, delta) in adds_in(remains) {
            match key == BALANCE {
                true => owed.add((&change.account, key), -delta, change),
                false => others_sum += delta,
            }
        }
        // A missing leg may have moved money to another of its keys, of which the list says nothing.
        if listed_sum != 0 && listed_sum + others_sum != 0 {
            return Repair::left_for(Gap::UnknownLeg);
        }
        owed.into_changes().map_or(Repair::left_for(Gap::UnknownLeg), |changes| Repair {
            changes,
            is_reversal: false,
            gap,
        })
    }

    fn reversal(remains: &[Change]) -> Repair {
        let (mut owed, keys) = (Owed::default(), || remains.iter().flat_map(|it| &it.keys));
        for (change, key, delta) in adds_in(remains) {
            owed.add((&change.account, key), -delta, change);
        }
        let is_lasting = |it: &KeyChange| it.added().is_none() || is_servers_key(&it.key);
        let gap = keys().any(is_lasting).then_some(Gap::LastingLeg);
        let has_replaced_money = keys().any(|it| it.key == BALANCE && it.added().is_none());
        match owed.into_changes().filter(|_| !has_replaced_money) {
            Some(changes) => Repair { changes, is_reversal: true, gap },
            None => Repair::left_for(Gap::LastingLeg),
        }
    }
}

/// Each with its key, but for the keys that the servers keep.
fn adds_in(changes: &[Change]) -> impl Iterator<Item = (&Change, &[u8], i128)> {
    let keys = changes.iter().flat_map(|change| change.keys.iter().map(move |it| (change, it)));
    keys.filter(|it| !is_servers_key(&it.1.key))
        .filter_map(|(change, it)| Some((change, &it.key[..], it.added()?.into())))
}

/// What each key of each account lacks, and the change that calls for that: the account's own latest, if it has one.
#[derive(Default)]
struct Owed<'a>(BTreeMap<&'a [u8], (&'a Change, Deltas<'a>)>);

type Deltas<'a> = BTreeMap<&'a [u8], i128>;

impl<'a> Owed<'a> {
    fn add(&mut self, (account, key): (&'a [u8], &'a [u8]), delta: i128, change: &'a Change) {
        let (cause, keys) = self.0.entry(account).or_insert((change, BTreeMap::new()));
        if (change.account == account, change.time) > (cause.account == account, cause.time) {
            *cause = change;
        }
        *keys.entry(key).or_default() += delta;
    }

    /// `None` if any amount is beyond 64 bits.
    fn into_changes(self) -> Option<Vec<Change>> {
        let mut changes = Vec::new();
        for (account, (cause, deltas)) in self.0 {
            let key = |(key, delta): (&[u8], i128)| {
                let delta = Some(delta.try_into().ok()?);
                Some(KeyChange { key: key.to_vec().into(), delta, ..KeyChange::default() })
            };
            let keys: Vec<_> =
                deltas.into_iter().filter(|it| it.1 != 0).map(key).collect::<Option<_>>()?;
            if !keys.is_empty() {
                changes.push(Change {
                    account: account.to_vec().into(),
                    keys,
                    legs: Vec::new(),
                    ..cause.clone()
                });
            }
        }
        Some(changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quillmark_proto::ChangedLeg;

    const TIME: u64 = 1 << 60;

    /// Of a transaction with three legs, of which the payer's is the first.
    fn change(
        account: &'static str,
        time: u64,
        (key, delta): (&'static str, Option<i64>),
    ) -> Change {
        let keys = vec![KeyChange { key: key.into(), delta, ..<_>::default() }];
        Change {
            account: account.into(),
            time,
            accounts: 3,
            keys,
            first_account: "payer".into(),
            ..<_>::default()
        }
    }

    fn post(account: &'static str, time: u64, delta: i64) -> Change {
        change(account, time, ("balance", Some(delta)))
    }

    fn listing(own: Change, deltas: [Option<i64>; 3]) -> Change {
        let leg = |(account, delta): (&'static str, _)| ChangedLeg {
            account: account.into(),
            delta,
            ..<_>::default()
        };
        Change { legs: ["payer", "shop", "fees"].into_iter().zip(deltas).map(leg).collect(), ..own }
    }

    fn payer() -> Change {
        listing(post("payer", TIME, -8), [Some(-8), Some(7), Some(1)])
    }

    #[test]
    fn a_transaction_whose_first_change_is_left_is_completed_once() {
        let mut remains = vec![payer(), post("fees", TIME, 1)];
        let changes = vec![post("shop", TIME, 7)];
        assert_eq!(Repair::of(&remains, 0), Repair { changes, ..<_>::default() });
        remains.push(post("shop", TIME + 9, 7));
        assert_eq!(Repair::of(&remains, 0), Repair::default());
    }

    #[test]
    fn any_other_is_reversed_once_however_often_that_is_interrupted() {
        let mut remains = vec![post("shop", TIME, 7), post("fees", TIME, 1)];
        let mut due = vec![post("fees", TIME, -1), post("shop", TIME, -7)];
        loop {
            let expected = Repair { changes: due.clone(), is_reversal: true, gap: None };
            assert_eq!(Repair::of(&remains, 0), expected);
            let Some(made) = due.pop() else { break };
            remains.push(Change { time: TIME + 9, ..made });
        }
    }

    #[test]
    fn a_leg_that_two_attempts_have_made_is_taken_back_once() {
        let remains = [payer(), post("shop", TIME + 1, 7), post("shop", TIME + 2, 7)];
        assert_eq!(
            Repair::of(&remains, 0).changes,
            [post("fees", TIME, 1), post("shop", TIME + 2, -7)]
        );
    }

    #[test]
    fn money_that_comes_from_another_key_counts_only_where_history_shows_that_key() {
        let capture = listing(change("payer", TIME, ("held", Some(-8))), [None, Some(7), Some(1)]);
        assert_eq!(Repair::of(&[capture], 0).changes.len(), 2);
        let reservation = listing(post("payer", TIME, 0), [Some(0), Some(-5), Some(0)]);
        assert_eq!(Repair::of(&[reservation], 0), Repair::left_for(Gap::UnknownLeg));
    }

    /// Bugs 950 and 951.
    #[test]
    fn only_a_transaction_that_is_later_than_all_doubtful_history_is_repaired() {
        for remains in [[payer()], [post("shop", TIME, 7)]] {
            let given = |through| Repair::of(&remains, 0).unless_doubtful(&remains, through);
            for through in [0, TIME - RESENT_WITHIN_NANOS - 1] {
                assert!(!given(through).changes.is_empty());
            }
            for through in [TIME - 1, u64::MAX] {
                assert_eq!(given(through), Repair::left_for(Gap::DoubtfulHistory));
            }
            let grounds = Vec::from_iter(Repair::grounds(&remains));
            assert!(grounds.contains(&&b"payer"[..]) && grounds.contains(&&b"shop"[..]));
        }
    }

    #[test]
    fn nothing_is_guessed() {
        let shop = post("shop", TIME, 7);
        for (remains, after, gap) in [
            (shop.clone(), TIME - 1, Gap::TooEarly),
            (Change { first_account: "".into(), ..shop }, 0, Gap::TooOld),
            (change("shop", TIME, ("balance", None)), 0, Gap::LastingLeg),
            (change("shop", TIME, ("quillmark/held", Some(5))), 0, Gap::LastingLeg),
            (listing(post("payer", TIME, 0), [Some(0), None, None]), 0, Gap::UnknownLeg),
        ] {
            let repair = Repair::of(&[remains], after);
            assert_eq!((repair.changes, repair.gap), (Vec::new(), Some(gap)));
        }
    }
}
