//! A change, as a line of JSON.

use crate::support::time;
use base64::{Engine, prelude::BASE64_STANDARD};
use quillmark_proto::{Change, ChangedLeg, KeyChange};
use serde_json::Value;

/// For the help of a command that prints changes.
pub(crate) const HELP: &str = r#"A line says what one write did to one account:
  {"account":"shop","time":"1769817600000000000","date":"2026-01-31T00:00:00Z","request_id":"5f0c…",
   "accounts":2,"memo":"tea","keys":[{"key":"balance","value":"130","delta":30}],"first_account":"alice","caller":"till"}
`first_account` is that of a transaction's first leg, such as the payer. That account's own line also lists all the `legs`,
as in [{"account":"alice","delta":-30},{"account":"shop","delta":30}]. With TLS, `caller` says whose certificate made the write.
`time` is a string, since many readers would round it. A key that was deleted has no `value`.
`delta` is the sum of the write's adds to a key, and is missing if it also put or deleted that key.
A field that is not UTF-8 is given in base64 instead, with _base64 added to its name."#;

/// It has no line break.
pub(crate) fn line(change: &Change) -> String {
    let Change { time, accounts, .. } = change;
    let (account, memo) = (field("account", &change.account), field("memo", &change.memo));
    let id = hex(&change.request_id);
    let keys: Vec<_> = change.keys.iter().map(key).collect();
    let (date, keys) = (time::date(*time), keys.join(","));
    let mut line = format!(
        r#"{{{account},"time":"{time}","date":"{date}","request_id":"{id}","accounts":{accounts},{memo},"keys":[{keys}]"#
    );
    for (name, text) in
        [("first_account", &change.first_account[..]), ("caller", change.caller.as_bytes())]
    {
        if !text.is_empty() {
            line.extend([",", &field(name, text)]);
        }
    }
    if !change.legs.is_empty() {
        line.extend([",", &legs(&change.legs)]);
    }
    line + "}"
}

/// The field `legs`.
pub(crate) fn legs(legs: &[ChangedLeg]) -> String {
    let leg = |ChangedLeg { account, currency, delta }: &ChangedLeg| {
        let mut fields = vec![field("account", account)];
        fields.extend((!currency.is_empty()).then(|| field("currency", currency.as_bytes())));
        fields.extend(delta.map(|delta| format!(r#""delta":{delta}"#)));
        format!("{{{}}}", fields.join(","))
    };
    format!(r#""legs":[{}]"#, Vec::from_iter(legs.iter().map(leg)).join(","))
}

/// A request id.
pub(crate) fn hex(id: &[u8]) -> String {
    id.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn key(change @ KeyChange { key, value, .. }: &KeyChange) -> String {
    let mut fields = vec![field("key", key)];
    fields.extend(value.as_ref().map(|value| field("value", value)));
    fields.extend(change.added().map(|delta| format!(r#""delta":{delta}"#)));
    format!("{{{}}}", fields.join(","))
}

/// A name and its value, which is in base64 unless it is UTF-8.
pub(crate) fn field(name: &str, bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) => format!(r#""{name}":{}"#, Value::from(text)),
        Err(_) => format!(r#""{name}_base64":"{}""#, BASE64_STANDARD.encode(bytes)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn any_bytes_stay_within_their_field() {
        let keys = vec![
            KeyChange {
                key: "balance".into(),
                value: Some("7".into()),
                delta: None,
                delta_sum: Some(-3),
            },
            KeyChange { key: vec![0xff].into(), ..KeyChange::default() },
        ];
        let (account, memo, request_id) = ("a".into(), "\"}\n".into(), vec![1, 0xab].into());
        let (first_account, caller) = ("a".into(), "alice (admin)".into());
        let legs = vec![
            ChangedLeg { account: "a".into(), currency: "EUR".into(), delta: Some(-3) },
            ChangedLeg { account: vec![0xff].into(), ..ChangedLeg::default() },
        ];
        let line = line(&Change {
            account,
            time: 1,
            request_id,
            accounts: 2,
            memo,
            keys,
            first_account,
            caller,
            legs,
        });
        let expected = json!({
            "account": "a", "time": "1", "date": "1970-01-01T00:00:00.000000001Z",
            "request_id": "01ab", "accounts": 2, "memo": "\"}\n",
            "keys": [{"key": "balance", "value": "7", "delta": -3}, {"key_base64": "/w=="}],
            "first_account": "a", "caller": "alice (admin)",
            "legs": [{"account": "a", "currency": "EUR", "delta": -3}, {"account_base64": "/w=="}],
        });
        assert_eq!(line.parse::<Value>().unwrap(), expected);
        assert!(!line.contains('\n'));
        assert_eq!(
            super::line(&crate::backup::change_files::parse(line.as_bytes()).unwrap()),
            line
        );
    }
}
