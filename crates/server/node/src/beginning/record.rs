//! The beginning as nodes send and store it.

use crate::Node;
use bytes::Bytes;
use prost::Message;
use quillmark_control::Event;
use quillmark_ledger::Beginning;
use quillmark_proto::HistoryBeginning;
use std::collections::BTreeMap;

const KEY: &str = "history-beginning";

pub(super) fn message(beginning: Beginning, recoveries: u32) -> HistoryBeginning {
    let Beginning { has_older_data, has_changes, last_old_write, last_write, recorded_after } =
        beginning;
    HistoryBeginning {
        has_older_data,
        has_changes,
        last_old_write,
        last_write,
        recorded_after,
        recoveries,
    }
}

pub(super) fn beginning(message: HistoryBeginning) -> Beginning {
    let HistoryBeginning {
        has_older_data,
        has_changes,
        last_old_write,
        last_write,
        recorded_after,
        ..
    } = message;
    Beginning { has_older_data, has_changes, last_old_write, last_write, recorded_after }
}

/// What an earlier incarnation has stored.
pub(crate) fn recover(values: &BTreeMap<String, Bytes>) -> Beginning {
    beginning(values.get(KEY).and_then(|it| Message::decode(&it[..]).ok()).unwrap_or_default())
}

/// Stores the beginning whenever it changes, since writes and expiry wear away what it was derived from.
pub(super) async fn keep(node: &Node, mut stored: Beginning) {
    let mut news = node.beginning.found.subscribe();
    loop {
        let found = news.borrow_and_update().map_or(stored, |it| it.beginning);
        if found.has_older_data && found != stored {
            node.control.tell(Event::Remember(KEY, message(found, 0).encode_to_vec().into()));
            stored = found;
        }
        _ = news.changed().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stored_value_of_cluster_version_10_can_be_read() {
        let sample =
            b"\x08\x01\x10\x01\x19\x07\0\0\0\0\0\0\0\x21\x07\0\0\0\0\0\0\0\x29\x07\0\0\0\0\0\0\0";
        let values = [("history-beginning".into(), Bytes::from_static(sample))].into();
        assert_eq!(recover(&values), Beginning::at(7));
    }
}
