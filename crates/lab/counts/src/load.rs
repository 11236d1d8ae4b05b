//! The writes that are counted. Each is like the benchmark's.

use crate::GROUPS;
use bytes::Bytes;
use quillmark_model::GroupId;
use quillmark_proto::{Leg, Op, Request, group_of};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// In each group.
pub(crate) const ACCOUNTS: u64 = 4;
const FLOOR: i64 = -1_000_000;

/// What each write does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// It adds an entry to one account, and changes its balance.
    Posting,
    /// It moves money between accounts of two groups, neither of which is busy.
    Payment,
    /// The same to one busy account, 2,000 times a second, and so under standing prepares.
    Sale,
    /// A sale between accounts with rules. The first write to each opens it.
    RuledSale,
}

impl Kind {
    pub(crate) fn is_sale(self) -> bool {
        matches!(self, Kind::Sale | Kind::RuledSale)
    }
}

pub(crate) struct Load {
    pub(crate) kind: Kind,
    random: SmallRng,
    sent: u64,
}

impl Load {
    pub(crate) fn new(kind: Kind) -> Load {
        Load { kind, random: SmallRng::seed_from_u64(0), sent: 0 }
    }

    /// The next write, which has no deadline yet, and its group. That is the next group in turn.
    pub(crate) fn next(&mut self) -> (GroupId, Request) {
        let (group, number) = (self.sent % GROUPS, self.sent / GROUPS % ACCOUNTS);
        self.sent += 1;
        let key = Bytes::from(format!("entry/{:024x}", self.random.random::<u128>() >> 32));
        let guarded = |value| [Op::expect_missing(key.clone()), Op::put(key, value)];
        let (account, ops) = match self.kind {
            Kind::Posting => {
                let [guard, put] = guarded(self.random.random::<[u8; 200]>().to_vec());
                let account = format!("{group:08x}{number:08x}").into();
                (account, vec![guard, put, Op::add("balance", 1, None)])
            }
            Kind::RuledSale if self.sent <= ACCOUNTS * GROUPS => {
                let open = |account| Leg::new(account, [Op::open_account("EUR", Some(FLOOR))]);
                let mut legs = vec![open(account_in(group, number))];
                legs.extend((self.sent == 1).then(|| open(account_in(0, ACCOUNTS))));
                (legs[0].account.clone(), vec![Op::transact(legs, "")])
            }
            Kind::Payment | Kind::Sale | Kind::RuledSale => {
                let [guard, put] = guarded(self.random.random::<[u8; 24]>().to_vec());
                // Half a round away, so that its group is as quiet. Mostly another node leads it.
                let far = ((group + GROUPS / 2 + 1) % GROUPS, number);
                let (to, number_there) = if self.kind.is_sale() { (0, ACCOUNTS) } else { far };
                let (payer, payee) = (account_in(group, number), account_in(to, number_there));
                let (currency, floor) = match self.kind {
                    Kind::RuledSale => ("EUR", None),
                    _ => ("", Some(FLOOR)),
                };
                let debit = Op::add("balance", -1, floor);
                let legs = [
                    Leg::new(payer.clone(), [guard, put, debit]),
                    Leg::new(payee, [Op::add("balance", 1, None)]),
                ]
                .map(|leg| leg.in_currency(currency));
                (payer, vec![Op::transact(legs, format!("order {:016x}", self.sent))])
            }
        };
        let request_id = self.random.random::<[u8; 16]>().to_vec().into();
        (group, Request { account, ops, request_id, ..Request::default() })
    }
}

/// A payment's legs are placed by their names, so those must really belong to `group`.
fn account_in(group: GroupId, number: u64) -> Bytes {
    let mut names = (0..u32::MAX).map(|attempt| format!("{number:08x}{attempt:08x}"));
    names.find(|it| group_of(it.as_bytes(), GROUPS) == group).expect("one in 120 does").into()
}
