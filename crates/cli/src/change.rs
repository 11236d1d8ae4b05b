//! A change, as a line of JSON.

use crate::time;
use base64::{Engine, prelude::BASE64_STANDARD};
use quillmark_proto::{Change, KeyChange};
use serde_json::Value;

/// For the help of a command that prints changes.
pub(crate) const HELP: &str = r#"A line says what one write did to one account:
  {"account":"shop","time":"1769817600000000000","date":"2026-01-31T00:00:00Z","request_id":"5f0c…",
   "accounts":2,"memo":"tea","keys":[{"key":"balance","value":"130","delta":30}]}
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
    format!(
        r#"{{{account},"time":"{time}","date":"{date}","request_id":"{id}","accounts":{accounts},{memo},"keys":[{keys}]}}"#
    )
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

fn field(name: &str, bytes: &[u8]) -> String {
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
        let line = line(&Change { account, time: 1, request_id, accounts: 2, memo, keys });
        let expected = json!({
            "account": "a", "time": "1", "date": "1970-01-01T00:00:00.000000001Z",
            "request_id": "01ab", "accounts": 2, "memo": "\"}\n",
            "keys": [{"key": "balance", "value": "7", "delta": -3}, {"key_base64": "/w=="}],
        });
        assert_eq!(line.parse::<Value>().unwrap(), expected);
        assert!(!line.contains('\n'));
    }
}
