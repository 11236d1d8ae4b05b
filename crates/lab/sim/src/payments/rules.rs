//! What the clients of a seed with account rules ask for. Debits, freezes, captures and expiries race on a few accounts.

use super::{Trade, whole};
use crate::{oracle::Books, rng::Rng};
use bytes::Bytes;
use quillmark_proto::{AccountState, GetAccount, Leg, Op, SetRules, op::Kind};
use std::time::Duration;

const BALANCE: &str = "balance";

impl Trade {
    /// A request that opens the account at `place`. Small floors make the debits compete.
    pub(crate) fn opening(&self, place: usize) -> Leg {
        let floor = [Some(0), Some(-20), Some(-40), None][place % 4];
        let account = self.accounts[place].clone();
        let open = Op::open_account(self.currency_of(&account), floor);
        whole(vec![Leg::new(account, [open])], "")
    }

    pub(crate) fn ruled_request(&self, books: &Books, time: u64, rng: &mut Rng) -> Leg {
        let (account, amount) = (rng.pick(&self.accounts), rng.within(1..16) as i64);
        let leg = |account: &Bytes, ops: &[Op]| {
            Leg::new(account.clone(), ops).in_currency(self.currency_of(account))
        };
        let add = |delta| Op::add(BALANCE, delta, None);
        // The payee is often the hot account, and seldom of another currency.
        let pay = |payer: &Bytes, first: &[Op], amount: i64, rng: &mut Rng| {
            let is_careless = rng.percent(5);
            let mut payees = self.accounts.iter().filter(|&it| {
                it != payer && (is_careless || self.currency_of(it) == self.currency_of(payer))
            });
            let payee = if rng.percent(60) { payees.next() } else { rng.pick_from(payees) };
            let Some(payee) = payee else { return vec![leg(payer, &[first, &[add(0)]].concat())] };
            let debit = Op::add(BALANCE, -amount, rng.percent(10).then_some(-10));
            let credit = leg(payee, &[add(amount)]).in_currency(self.currency_of(payer));
            let mut legs = vec![leg(payer, &[first, &[debit]].concat()), credit];
            legs.rotate_left(rng.pick(&[0, 0, 1]));
            legs
        };
        let legs = match (rng.within(0..20), books.some_hold(rng.pick(&[0, 0, 1, 2, 5]))) {
            (0, _) => return self.opening(rng.within(0..self.accounts.len() as u64) as usize),
            (1, _) => return Leg::new(account, [Kind::GetAccount(GetAccount { time }).into()]),
            (2, _) => {
                let reads = [Op::get("quillmark/rules"), Op::scan("quillmark/due/", "r", 3)];
                let rogue = [Op::add(BALANCE, 0, None), Op::get("quillmark/held")];
                return Leg::new(account, [rng.pick(&[reads, rogue].concat())]);
            }
            (3 | 4, _) => vec![Leg::new(account, [any_change(rng).into()])],
            (5..=7, earlier) => {
                let lifetime = Duration::from_millis(rng.pick(&[5, 100, 500, 2_000, 60_000]));
                let fresh = (account, rng.within(0..1_000).to_string().into());
                let (account, id) = earlier.filter(|_| rng.percent(10)).unwrap_or(fresh);
                vec![leg(&account, &[Op::hold(id, amount, lifetime)])]
            }
            (8, Some((account, id))) => vec![Leg::new(account, [Op::release(id, 0, false)])],
            (9..=11, Some((account, id))) => {
                let part = amount / 3 + 1;
                pay(&account, &[Op::release(id, part, rng.percent(60))], part, rng)
            }
            (12, _) if let [one, other, .., third, fourth] = &self.accounts[..] => {
                let posts = [(other, -amount), (one, amount), (third, -3), (fourth, 3)];
                posts.map(|(account, delta)| leg(account, &[add(delta)])).into()
            }
            _ => pay(&account, &[], amount, rng),
        };
        whole(legs, "")
    }

    /// Of four accounts or more, the last two have another.
    fn currency_of(&self, account: &Bytes) -> &'static str {
        match &self.accounts[..] {
            [_, _, .., third, fourth] if [third, fourth].contains(&account) => "USD",
            _ => "EUR",
        }
    }
}

fn any_change(rng: &mut Rng) -> SetRules {
    use AccountState::*;
    if rng.percent(70) {
        let state = rng.pick(&[Open, Open, Open, Open, Open, NoDebits, Frozen, Closed]).into();
        return SetRules { state, ..SetRules::default() };
    }
    let floor = rng.pick(&[None, Some(0), Some(-15), Some(-30), Some(-60)]);
    SetRules { floor, no_floor: floor.is_none(), ..SetRules::default() }
}
