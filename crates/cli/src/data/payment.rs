//! `quillmark payment`

use crate::{
    data::change,
    support::{exit, names::Spelling, output, target::Target, time},
};
use anyhow::{Context, Result};
use bytes::Bytes;
use quillmark_client::{Change, Error, payment_key};
use quillmark_proto::ChangedLeg;

#[derive(clap::Args)]
#[command(
    after_help = r#"It prints one JSON object, or exits with 1 if that key has not paid. For example:
  quillmark payment alice order-17
  {"time":"1769817600000000000","date":"2026-01-31T00:00:00Z","request_id":"5f0c…","memo":"tea",
   "legs":[{"account":"alice","delta":-30},{"account":"shop","delta":30}]}
A leg also has its `currency`, if it named one. With TLS, `caller` says whose certificate paid.
Once the payment's history has expired, its time and its memo are null."#
)]
pub(crate) struct Arguments {
    /// The account that paid
    payer: String,
    /// The idempotency key of the transfer or the capture
    key: String,
    #[command(flatten)]
    spelling: Spelling,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { payer, key, spelling, target }: Arguments) -> Result<()> {
    let unpaid = format!("account `{payer}` has made no payment with the key `{key}`");
    let (payer, key) = (spelling.name(&payer)?, spelling.name(&key)?);
    let stored_key = payment_key(&key).map_err(|error| exit::misused(error.into()))?;
    let client = target.connect().await.map_err(exit::unanswered)?;
    let unanswered = |error: Error| exit::unanswered(error.into());
    let (front, legs) = match client.payment(payer.clone(), key).await {
        Err(Error::TooOld) => (r#""time":null,"memo":null"#.into(), Vec::new()),
        found => describe(found.map_err(unanswered)?.context(unpaid.clone())?),
    };
    // History has no legs for a payment that has expired, or that was made before release 0.4.
    let legs = match legs.is_empty() {
        true => {
            let terms = client.get(payer.clone(), stored_key).await.map_err(unanswered)?;
            legs_of_terms(payer, &terms.context(unpaid)?).unwrap_or_default()
        }
        false => legs,
    };
    Ok(output::line(format!("{{{front},{}}}", change::legs(&legs)))?)
}

/// The fields before the legs, and those.
fn describe(
    Change { time, request_id, memo, caller, legs, .. }: Change,
) -> (String, Vec<ChangedLeg>) {
    let (date, id, memo) =
        (time::date(time), change::hex(&request_id), change::field("memo", &memo));
    let mut front = format!(r#""time":"{time}","date":"{date}","request_id":"{id}",{memo}"#);
    if !caller.is_empty() {
        front.extend([",", &change::field("caller", caller.as_bytes())]);
    }
    (front, legs)
}

/// What the value of an idempotency key says was paid. `None` if no client has written it.
fn legs_of_terms(payer: Bytes, terms: &[u8]) -> Option<Vec<ChangedLeg>> {
    let leg =
        |account: Bytes, delta| ChangedLeg { account, currency: String::new(), delta: Some(delta) };
    let credit = |term: &[u8]| {
        let (amount, rest) = term.split_at(term.iter().position(|&it| it == b' ')?);
        let amount = str::from_utf8(amount).ok()?.parse().ok().filter(|&it: &i64| it > 0)?;
        Some(leg(Bytes::copy_from_slice(rest.strip_prefix(b" to ")?), amount))
    };
    let mut legs = vec![leg(payer, 0)];
    for term in split(terms) {
        if let Some(back) = term.strip_prefix(b"for ") {
            legs.push(credit(back)?);
        } else if let Some(giver) = term.strip_prefix(b"from ") {
            legs.insert(
                legs.len() - 1,
                leg(Bytes::copy_from_slice(giver), legs.last()?.delta?.checked_neg()?),
            );
        } else if !term.starts_with(b"of hold ") {
            legs.push(credit(&term)?);
            legs[0].delta = Some(legs[0].delta?.checked_sub(legs.last()?.delta?)?);
        }
    }
    Some(legs)
}

/// At each comma and space that no backslash escapes.
fn split(mut terms: &[u8]) -> Vec<Vec<u8>> {
    let (mut all, mut last) = (Vec::new(), Vec::new());
    loop {
        terms = match terms {
            [b',', b' ', rest @ ..] => {
                all.push(std::mem::take(&mut last));
                rest
            }
            [b'\\', byte, rest @ ..] | [byte, rest @ ..] => {
                last.push(*byte);
                rest
            }
            [] => return [all, vec![last]].concat(),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_terms_of_a_key_give_its_legs() {
        let legs = |terms: &str| {
            let legs = legs_of_terms("a".into(), terms.as_bytes())?.into_iter();
            Some(Vec::from_iter(
                legs.map(|it| format!("{} {}", str::from_utf8(&it.account).unwrap(), it.delta())),
            ))
        };
        assert_eq!(
            legs(r"30 to shop\, 1 to \\, 2 to tax").unwrap(),
            ["a -32", r"shop, 1 to \ 30", "tax 2"]
        );
        assert_eq!(
            legs(r"3 to b, of hold h\,, for 4 to d, from c").unwrap(),
            ["a -3", "b 3", "c -4", "d 4"]
        );
        assert_eq!([legs(""), legs("paid"), legs("-1 to b")], [None, None, None]);
    }
}
