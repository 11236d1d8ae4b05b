//! Rules and holds, as `quillmark.proto` states them. What is held is worked out from each hold's record, not from a total.

use super::accounts::{Run, number};
use bytes::Bytes;
use quillmark_proto::{
    AccountState, AccountSummary, Hold, OpenAccount, Release, SetRules, aborted::Reason,
};

pub(super) const RULES: &str = "quillmark/rules";
const HOLDS: &str = "quillmark/hold/";
const STATES: [(AccountState, &str); 4] = [
    (AccountState::Open, "open"),
    (AccountState::NoDebits, "no-debits"),
    (AccountState::Frozen, "frozen"),
    (AccountState::Closed, "closed"),
];
/// How many expired holds one write records the end of.
const SWEPT: usize = 4;

/// A reason, and what goes with it as `current`.
pub(super) type Declined = (Reason, Option<Bytes>);

#[derive(PartialEq)]
struct Rules {
    currency: String,
    state: AccountState,
    floor: Option<i64>,
}

struct Record {
    id: String,
    state: String,
    amount: i64,
    captured: i64,
    expires: u64,
}

impl Run<'_> {
    /// Judges a change of the balance. One that is no `Add` has no `delta`.
    pub(super) fn check_balance(&self, delta: Option<i64>) -> Result<(), Declined> {
        let Some(rules) = self.check_currency()? else { return Ok(()) };
        let delta = delta.ok_or_else(|| self.by_rule(Reason::WrongCurrency))?;
        match rules.state {
            AccountState::Closed => Err(self.by_rule(Reason::Closed)),
            AccountState::Frozen => Err(self.by_rule(Reason::Frozen)),
            _ if delta >= 0 => Ok(()),
            AccountState::NoDebits => Err(self.by_rule(Reason::NoDebits)),
            _ if rules.floor.is_some_and(|it| self.balance() - self.held() + delta < it) => {
                Err((Reason::BelowFloor, self.keys.get(&b"balance"[..]).cloned()))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn open(&mut self, asked: &OpenAccount) -> Result<(), Declined> {
        let (currency, floor) = (asked.currency.clone(), asked.floor);
        let new = Rules { currency, state: AccountState::Open, floor };
        if self.rules().is_some_and(|old| old != new) {
            return Err(self.by_rule(Reason::HasRules));
        }
        self.put_rules(new);
        Ok(())
    }

    pub(super) fn set_rules(&mut self, asked: &SetRules) -> Result<(), Declined> {
        let mut rules = self.rules().ok_or((Reason::NoRules, None))?;
        if asked.state() == AccountState::Closed && (self.balance(), self.held()) != (0, 0) {
            return Err(self.by_rule(Reason::NotEmpty));
        }
        if asked.state != 0 {
            rules.state = asked.state();
        }
        if asked.floor.is_some() || asked.no_floor {
            rules.floor = asked.floor;
        }
        self.put_rules(rules);
        Ok(())
    }

    pub(super) fn hold(&mut self, asked: &Hold) -> Result<(), Declined> {
        if self.find(&asked.id).is_some() {
            self.find_open(&asked.id)?;
            return Err(self.by_hold(Reason::HoldExists, &asked.id));
        }
        self.check_balance(Some(-asked.amount))?;
        let (id, amount) = (String::from_utf8_lossy(&asked.id).into(), asked.amount);
        let expires = self.time + asked.lifetime_nanos;
        self.put_hold(Record { id, state: "open".into(), amount, captured: 0, expires }, amount);
        Ok(())
    }

    pub(super) fn release(&mut self, asked: &Release) -> Result<(), Declined> {
        let mut hold = self.find_open(&asked.id)?;
        let left = hold.amount - hold.captured;
        if asked.amount > left {
            return Err(self.by_hold(Reason::ExceedsHold, &asked.id));
        }
        if !self.currency.is_empty() {
            self.check_currency()?;
        }
        hold.captured += asked.amount;
        let stays = asked.keep_rest && asked.amount < left;
        if !stays {
            hold.state = if asked.amount == 0 { "voided" } else { "captured" }.into();
        }
        self.put_hold(hold, if stays { -asked.amount } else { -left });
        Ok(())
    }

    pub(super) fn sweep(&mut self) {
        let is_due = |it: &Record| it.state == "open" && it.expires <= self.time;
        let mut due = Vec::from_iter(self.holds().filter(is_due));
        due.sort_by_key(|it| (it.expires, it.id.clone()));
        for hold in due.into_iter().take(SWEPT) {
            let left = hold.amount - hold.captured;
            self.put_hold(Record { state: "expired".into(), ..hold }, -left);
        }
    }

    pub(super) fn summary(&self) -> Result<AccountSummary, Declined> {
        let Rules { currency, state, floor } = self.rules().ok_or((Reason::NoRules, None))?;
        let (state, balance, held) = (state.into(), self.balance(), self.held());
        Ok(AccountSummary { currency, state, floor, balance, held })
    }

    fn check_currency(&self) -> Result<Option<Rules>, Declined> {
        match self.rules() {
            None if !self.currency.is_empty() => Err((Reason::NoRules, None)),
            Some(it) if it.currency != self.currency => Err(self.by_rule(Reason::WrongCurrency)),
            rules => Ok(rules),
        }
    }

    fn balance(&self) -> i64 {
        number(self.keys.get(&b"balance"[..])).expect("money is a number")
    }

    fn held(&self) -> i64 {
        let live = self.holds().filter(|it| it.state == "open" && it.expires > self.time);
        live.map(|it| it.amount - it.captured).sum()
    }

    fn rules(&self) -> Option<Rules> {
        let [currency, state, floor] = words(self.keys.get(RULES.as_bytes())?);
        let state = STATES.into_iter().find(|it| it.1 == state)?.0;
        Some(Rules { currency: currency.into(), state, floor: floor.parse().ok() })
    }

    fn put_rules(&mut self, Rules { currency, state, floor }: Rules) {
        let state = STATES.into_iter().find(|it| it.0 == state).expect("it is valid").1;
        let floor = floor.map_or("none".into(), |it| it.to_string());
        self.write(RULES.into(), Some(format!("{currency} {state} {floor}").into()), None);
    }

    fn holds(&self) -> impl Iterator<Item = Record> {
        self.keys.iter().filter_map(|(key, value)| {
            let id = str::from_utf8(key).ok()?.strip_prefix(HOLDS)?.into();
            let [state, amount, captured, expires] = words(value);
            let (amount, captured) = (amount.parse().ok()?, captured.parse().ok()?);
            Some(Record {
                id,
                state: state.into(),
                amount,
                captured,
                expires: expires.parse().ok()?,
            })
        })
    }

    fn find(&self, id: &[u8]) -> Option<Record> {
        self.holds().find(|it| it.id.as_bytes() == id)
    }

    /// It is judged at its leg's vote.
    fn find_open(&self, id: &[u8]) -> Result<Record, Declined> {
        let hold = self.find(id).ok_or((Reason::NoHold, None))?;
        match &*hold.state {
            "open" if self.vote < hold.expires => Ok(hold),
            "open" | "expired" => Err(self.by_hold(Reason::HoldExpired, id)),
            _ => Err(self.by_hold(Reason::HoldEnded, id)),
        }
    }

    /// `delta` is what that does to the total of the open ones.
    fn put_hold(&mut self, Record { id, state, amount, captured, expires }: Record, delta: i64) {
        let record = format!("{state} {amount} {captured} {expires}");
        self.write(format!("{HOLDS}{id}").into(), Some(record.into()), None);
        let left = (state == "open").then(|| (amount - captured).to_string().into());
        self.write(format!("quillmark/due/{expires:020}/{id}").into(), left, None);
        let open = self.holds().filter(|it| it.state == "open");
        let total: i64 = open.map(|it| it.amount - it.captured).sum();
        self.write("quillmark/held".into(), Some(total.to_string().into()), Some(delta));
    }

    fn by_rule(&self, reason: Reason) -> Declined {
        (reason, self.keys.get(RULES.as_bytes()).cloned())
    }

    fn by_hold(&self, reason: Reason, id: &[u8]) -> Declined {
        (reason, self.keys.get(&[HOLDS.as_bytes(), id].concat()[..]).cloned())
    }
}

fn words<const N: usize>(value: &[u8]) -> [&str; N] {
    let words = Vec::from_iter(str::from_utf8(value).expect("it is text").split(' '));
    words.try_into().expect("it was written here")
}
