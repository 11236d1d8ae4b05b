//! The driver of the Rust client.

use super::driver::{Failure, Outcome};
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use quillmark_client::{
    Change, Client, Error, FeedError, Leg, Op, Options, Paid, Period, Transfer,
};
use quillmark_proto::{
    AccountState, Entry, FollowRequest, KeyChange, OpResult, SetRules, SumRequest,
    follow_request::Start,
};
use quillmark_tls::{Identity, Role};
use serde_json::{Value, json};
use std::{path::Path, str::FromStr, time::Duration};

#[derive(Default)]
pub(super) struct Calls(Mutex<Option<Client>>);

impl Calls {
    pub(super) async fn obey(&self, call: &Value, is_brief: bool) -> Outcome {
        let (name, given) = (call[0].as_str().unwrap(), &items(call)[1..]);
        if name == "connect" {
            let failure = |why| Failure { error: json!(["NotRun"]), message: format!("{why:#}") };
            *self.0.lock() = Some(connect(given).await.map_err(failure)?);
            return Ok(Value::Null);
        }
        let client = self.0.lock().clone().unwrap();
        let outcome = run(&client, name, given, if is_brief { 0 } else { usize::MAX }).await;
        outcome.map_err(|error| Failure { message: error.to_string(), error: kind(error) })
    }
}

async fn connect(it: &[Value]) -> anyhow::Result<Client> {
    let identity = it[2].as_str().map(|certs| Identity::load(Path::new(certs), Role::Client));
    let tls = identity.transpose()?.map(|it| it.credentials());
    let timeout = Duration::from_millis(it[1].as_u64().unwrap());
    let addresses = items(&it[0]).iter().map(|it| it.as_str().unwrap());
    Ok(Client::connect(addresses, Options { timeout, tls, ..Options::default() }).await?)
}

/// Of a scan or a statement, only so many items are `shown`.
async fn run(client: &Client, name: &str, it: &[Value], shown: usize) -> Result<Value, Error> {
    let at = |place: usize| data(&it[place]);
    Ok(match name {
        "get" => value(&client.get(at(0), at(1)).await?),
        "get_at" => value(&client.get_at(at(0), at(1), number(&it[2]).unwrap()).await?),
        "put" => client.put(at(0), at(1), at(2)).await.map(|_| Value::Null)?,
        "add" => client.add(at(0), at(1), number(&it[2]).unwrap(), None).await?.to_string().into(),
        "execute" => results(&client.execute(at(0), ops(&it[1])).await?.results),
        "transact" => {
            let legs = items(&it[0])
                .iter()
                .map(|leg| Leg::new(data(&leg[0]), ops(&leg[1])).in_currency(text(&leg[2])));
            client.transact(legs, at(1)).await?.legs.iter().map(|it| results(&it.results)).collect()
        }
        "transfer" => match client.transfer(at(0), &transfer(it)).await? {
            Paid::Now(time) => time.to_string().into(),
            Paid::Earlier(_) => Value::Null,
        },
        "repeat" => match client
            .transfer(at(0), &Transfer::new(at(1), at(2), number(&it[3]).unwrap()))
            .await?
        {
            Paid::Now(time) | Paid::Earlier(Some(time)) => time.to_string().into(),
            Paid::Earlier(None) => Value::Null,
        },
        "payment" => client.payment(at(0), at(1)).await?.map_or(Value::Null, |it| {
            let legs = it.legs.iter().map(|it| {
                json!([plain(&it.account), it.currency, it.delta.map(|it| it.to_string())])
            });
            json!([
                it.time.to_string(),
                plain(&it.memo),
                plain(&it.first_account),
                it.caller,
                Value::from_iter(legs)
            ])
        }),
        "open_account" => client.open_account(at(0), text(&it[1]), number(&it[2])).await?.into(),
        "set_state" => {
            let state = AccountState::named(&at(1)).unwrap().into();
            client.set_rules(at(0), SetRules { state, ..SetRules::default() }).await?.into()
        }
        "set_floor" => {
            let (floor, no_floor) = (number(&it[1]), it[1].is_null());
            client.set_rules(at(0), SetRules { state: 0, floor, no_floor }).await?.into()
        }
        "account" => client.account(at(0)).await?.map_or(Value::Null, |it| {
            let floor = it.floor.map(|it| it.to_string());
            json!([
                it.currency,
                it.state().name(),
                floor,
                it.balance.to_string(),
                it.held.to_string()
            ])
        }),
        "hold" => {
            let (amount, lifetime) =
                (number(&it[2]).unwrap(), Duration::from_millis(it[4].as_u64().unwrap()));
            client.hold(at(0), at(1), amount, text(&it[3]), lifetime).await?.into()
        }
        "void" => client.void(at(0), at(1)).await?.into(),
        "sum" => {
            let (prefix, key, time) = (at(0), at(1), number(&it[2]).unwrap_or(0));
            let reply = client.sum(SumRequest { prefix, key, time, ..<_>::default() }).await?;
            let sums = reply.sums.iter().map(|it| json!([it.currency, it.sum, it.accounts]));
            json!([reply.time.to_string(), Value::from_iter(sums)])
        }
        "now" => client.now().await?.time.to_string().into(),
        "accounts" => {
            let (mut names, mut token) = (Vec::new(), Bytes::new());
            loop {
                let page = client.list_accounts(token, 0).await?;
                names.extend(page.accounts.iter().map(|it| plain(it)));
                token = page.next_page_token;
                if token.is_empty() {
                    break names.into();
                }
            }
        }
        "follow" => follow(client, it).await?,
        "scan" => scan(client, it).await?.iter().take(shown).map(entry).collect(),
        _ => {
            let period =
                Period { after: number(&it[1]), through: number(&it[2]), reverse: it[3] == true };
            let changes: Vec<_> = client.statement(at(0), period).try_collect().await?;
            changes.iter().take(shown).map(change).collect()
        }
    })
}

async fn follow(client: &Client, it: &[Value]) -> Result<Value, Error> {
    let start = if it[0].is_string() {
        Start::After(number(&it[0]).unwrap())
    } else {
        Start::Cursor(data(&it[0]))
    };
    let [share, shares] = [2, 3].map(|place| u128::from(it[place].as_u64().unwrap()));
    let place = (share + shares - 1) % shares;
    let [first, end] = [place, place + 1].map(|it| (it << 64).div_ceil(shares));
    let mut feed = client.follow(FollowRequest {
        start: Some(start),
        first_hash: first as u64,
        last_hash: Some((end - 1) as u64),
        through: number(&it[1]).unwrap(),
    });
    let failed = |error| match error {
        FeedError::Invalid(why) => Error::Invalid(why),
        other => panic!("{other}"),
    };
    let (mut names, mut cursor) = (Vec::new(), Vec::new());
    while let Some(batch) = feed.next().await.map_err(failed)? {
        names.extend(batch.changes.iter().map(|it| plain(&it.account)));
        cursor = batch.cursor.to_vec();
    }
    Ok(json!([names, cursor]))
}

async fn scan(client: &Client, it: &[Value]) -> Result<Vec<Entry>, Error> {
    let (is_reverse, mut entries) = (it[3] == true, Vec::new());
    let mut next = Some(data(&it[1 + usize::from(is_reverse)]));
    while let Some(from) = next {
        let page = match is_reverse {
            true => client.scan_reverse(data(&it[0]), data(&it[1]), from, 1000).await?,
            false => client.scan(data(&it[0]), from, data(&it[2]), 1000).await?,
        };
        entries.extend(page.entries);
        next = page.next;
    }
    Ok(entries)
}

fn transfer(it: &[Value]) -> Transfer {
    let (more, amount) = (&it[4], number(&it[3]).unwrap());
    let mut transfer = Transfer::new(data(&it[1]), data(&it[2]), amount).memo(data(&more["memo"]));
    if let Some(floor) = more.get("floor") {
        transfer = transfer.floor(number(floor));
    }
    transfer = transfer.currency(text(&more["currency"]));
    if let Some(id) = more.get("hold") {
        transfer = transfer.of_hold(data(id), more["keep_rest"] == true);
    }
    if let [payer, payee, amount, currency] = items(&more["in_return"]) {
        transfer =
            transfer.in_return(data(payer), data(payee), number(amount).unwrap(), text(currency));
    }
    for fee in items(&more["fees"]) {
        transfer = transfer.fee(data(&fee[0]), number(&fee[1]).unwrap());
    }
    items(&more["also"]).iter().fold(transfer, |it, leg| it.also(data(&leg[0]), ops(&leg[1])))
}

fn ops(list: &Value) -> Vec<Op> {
    let op = |it: &Value| {
        let (key, limit) = (data(&it[1]), it[3].as_u64().unwrap_or(0) as u32);
        match it[0].as_str().unwrap() {
            "get" => Op::get(key),
            "put" => Op::put(key, data(&it[2])),
            "delete" => Op::delete(key),
            "add" => Op::add(key, number(&it[2]).unwrap(), number(&it[3])),
            "expect" if it[2].is_null() => Op::expect_missing(key),
            "expect" => Op::expect(key, data(&it[2])),
            _ if it[4] == true => Op::scan_reverse(key, data(&it[2]), limit),
            _ => Op::scan(key, data(&it[2]), limit),
        }
    };
    items(list).iter().map(op).collect()
}

fn kind(error: Error) -> Value {
    match error {
        Error::Aborted { reason, leg, op, current, .. } => {
            json!(["Aborted", reason.as_str_name(), leg, op, value(&current)])
        }
        Error::InsufficientFunds { balance } => json!(["InsufficientFunds", balance.to_string()]),
        Error::KeyReused { terms } => json!(["KeyReused", plain(&terms)]),
        Error::Expired | Error::Unavailable => json!(["NotRun"]),
        Error::Invalid(_) => json!(["Invalid"]),
        Error::Denied(_) => json!(["Denied"]),
        other => json!([format!("{other:?}")]),
    }
}

fn results(found: &[OpResult]) -> Value {
    let entries = |it: &OpResult| Value::from_iter(it.entries.iter().map(entry));
    found.iter().map(|it| json!([value(&it.value), entries(it), it.more])).collect()
}

fn entry(it: &Entry) -> Value {
    json!([plain(&it.key), plain(&it.value)])
}

fn change(it: &Change) -> Value {
    let key = |it: &KeyChange| {
        json!([plain(&it.key), value(&it.value), it.added().map(|it| it.to_string())])
    };
    json!([
        it.time.to_string(),
        it.accounts,
        plain(&it.memo),
        Value::from_iter(it.keys.iter().map(key))
    ])
}

fn value(it: &Option<Bytes>) -> Value {
    it.as_deref().map(plain).into()
}

fn plain(it: &[u8]) -> Value {
    str::from_utf8(it).map_or_else(|_| it.into(), Value::from)
}

fn data(it: &Value) -> Bytes {
    let bytes = || items(it).iter().map(|it| it.as_u64().unwrap() as u8).collect();
    it.as_str().map_or_else(bytes, |text| text.to_owned().into())
}

fn text(it: &Value) -> &str {
    it.as_str().unwrap_or_default()
}

pub(super) fn number<T: FromStr>(it: &Value) -> Option<T> {
    it.as_str()?.parse().ok()
}

pub(super) fn items(it: &Value) -> &[Value] {
    it.as_array().map_or(&[], Vec::as_slice)
}
