//! Rule 4: the feed shows exactly the writes of the replay, and no watermark passes one that was not sent.

use super::{Books, replay::Replay, statements::change};
use bytes::Bytes;
use quillmark_proto::{Change, account_hash};
use std::ops::RangeInclusive;

/// What one stream has sent.
pub(crate) struct Feed {
    hashes: RangeInclusive<u64>,
    after: u64,
    /// Each with its watermark.
    pub(crate) batches: Vec<(Vec<Change>, u64)>,
}

impl Books {
    pub(crate) fn begin_feed(&mut self, hashes: RangeInclusive<u64>, after: u64) -> usize {
        self.feeds.push(Feed { hashes, after, batches: Vec::new() });
        self.feeds.len() - 1
    }

    /// Any changes up to the first time may be lost from now on, and plain ones up to the second.
    pub(crate) fn allow_expiry(&mut self, all: u64, plain: u64) {
        self.expired = (self.expired.0.max(all), self.expired.1.max(plain).max(all));
    }

    /// Someone was told that changes `after` a time are gone. Returns the time from which all are kept.
    pub(crate) fn check_expired(&self, after: u64) -> u64 {
        assert!(after < self.expired.1, "changes after {after} are said to have expired");
        self.expired.1
    }
}

impl Replay<'_> {
    pub(super) fn check_feed(&self, feed: &Feed, account: &Bytes) {
        let is_shared = feed.hashes.contains(&account_hash(account));
        let later = self.versions(account).iter().filter(|it| is_shared && it.time > feed.after);
        let due: Vec<_> = later.map(|it| change(account, it)).collect();
        let (mut sent, mut last) = (0, feed.after);
        for (changes, watermark) in &feed.batches {
            for change in changes.iter().filter(|it| it.account == account) {
                let is_next = due.get(sent) == Some(change);
                assert!(
                    is_next || due[..sent].contains(change),
                    "the feed has {change:?}, not {:?}",
                    due.get(sent)
                );
                sent += usize::from(is_next);
            }
            assert!(*watermark >= last, "a watermark has fallen");
            let missed = due.get(sent).filter(|it| it.time <= *watermark);
            assert!(missed.is_none(), "the watermark {watermark} has passed {missed:?}");
            last = *watermark;
        }
    }
}
