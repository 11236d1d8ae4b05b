//! Reads the history of many groups at once, and wakes none of them.
//!
//! Changes up to a final time are the same in every copy that has got there, so no leader is
//! needed. As in Cassandra's digest reads, one node sends the changes, and a second sends only
//! their hash.

use crate::{Answer, Question};
use quillmark_ledger::{Excerpt, TimeRange};
use quillmark_model::{GroupId, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use xxhash_rust::xxh3::xxh3_64;

/// The most groups in a question.
pub(crate) const GROUPS: u64 = 128;
const AT_ONCE: usize = 16;
/// An answer takes no further group once it has this much.
const ANSWER_BYTES: usize = 128 << 10;

/// The node that sends the changes, and the node that sends their digest.
pub(crate) type Pair = [NodeId; 2];

#[derive(Default)]
pub(crate) struct BulkReads {
    groups: BTreeSet<GroupId>,
    waiting: VecDeque<RequestBatch>,
    asked: BTreeMap<u64, RequestBatch>,
    last_number: u64,
}

/// What one question asks for.
struct RequestBatch {
    pair: Pair,
    parts: Vec<Part>,
    answers: [Option<Vec<Option<Excerpt>>>; 2],
}

struct Part {
    group: GroupId,
    time_range: TimeRange,
    /// By the pages so far.
    quiet_through: u64,
}

impl BulkReads {
    /// Roughly what the answers on their way take.
    pub(crate) const BYTES: usize = AT_ONCE * ANSWER_BYTES;

    pub(crate) fn has_room(&self) -> bool {
        self.groups.len() < AT_ONCE * GROUPS as usize
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub(crate) fn has(&self, group: GroupId) -> bool {
        self.groups.contains(&group)
    }

    pub(crate) fn begin(&mut self, pair: Pair, group: GroupId, time_range: TimeRange) {
        self.groups.insert(group);
        self.queue(pair, Part { group, time_range, quiet_through: u64::MAX });
    }

    /// The next batch's number, and the question for each of its nodes.
    pub(crate) fn next_questions(&mut self) -> Option<(u64, [(NodeId, Question); 2])> {
        let batch = self.waiting.pop_front_if(|_| self.asked.len() < AT_ONCE)?;
        let questions = batch.pair.map(|node| {
            let time_ranges =
                batch.parts.iter().map(|it| (it.group, it.time_range.clone())).collect();
            (node, Question::Read { time_ranges, wants_digest: node == batch.pair[1] })
        });
        self.last_number += 1;
        self.asked.insert(self.last_number, batch);
        Some((self.last_number, questions))
    }

    /// Once both have answered, returns each group's page, whose `quiet_through` covers the earlier pages too.
    /// A group on which they do not agree has none, and is given up.
    pub(crate) fn hear(
        &mut self,
        number: u64,
        node: NodeId,
        answer: Answer,
    ) -> Vec<(GroupId, Option<Excerpt>)> {
        let mut batch = self.asked.remove(&number).expect("each call gets one answer");
        let excerpts = if let Answer::Excerpts(excerpts) = answer {
            excerpts
        } else {
            vec![None; batch.parts.len()]
        };
        batch.answers[usize::from(node == batch.pair[1])] = Some(excerpts);
        let RequestBatch { pair, parts, answers: [Some(sent), Some(digest)] } = batch else {
            self.asked.insert(number, batch);
            return Vec::new();
        };
        let (mut answers, mut pages) = (sent.into_iter().zip(digest), Vec::new());
        for part in parts {
            let Some((sent, digest)) = answers.next() else {
                self.queue(pair, part);
                continue;
            };
            let Part { group, time_range, quiet_through } = part;
            let page = sent.zip(digest).and_then(|both| agreed(both, quiet_through));
            if let Some(Excerpt { rest: Some(ref from), through, quiet_through, .. }) = page {
                let time_range = TimeRange { through, from: from.clone(), ..time_range };
                self.queue(pair, Part { group, time_range, quiet_through });
            } else {
                self.groups.remove(&group);
            }
            pages.push((group, page));
        }
        pages
    }

    /// It must have no call in flight.
    pub(crate) fn end(&mut self, group: GroupId) {
        if self.groups.remove(&group) {
            self.waiting.retain_mut(|batch| {
                batch.parts.retain(|it| it.group != group);
                !batch.parts.is_empty()
            });
        }
    }

    fn queue(&mut self, pair: Pair, part: Part) {
        let has_room = |it: &&mut RequestBatch| it.pair == pair && it.parts.len() < GROUPS as usize;
        match self.waiting.iter_mut().find(has_room) {
            Some(batch) => batch.parts.push(part),
            None => self.waiting.push_back(RequestBatch {
                pair,
                parts: vec![part],
                answers: [None, None],
            }),
        }
    }
}

/// Answers a [`Question::Read`]. Also returns the size of the changes that it has read.
pub fn read_in_bulk(
    time_ranges: &[(GroupId, TimeRange)],
    wants_digest: bool,
    read: impl Fn(GroupId, &TimeRange) -> Option<Excerpt>,
) -> (Vec<Option<Excerpt>>, usize) {
    let (mut excerpts, mut bytes) = (Vec::new(), 0);
    for (group, time_range) in time_ranges {
        let excerpt = read(*group, time_range).inspect(|it| bytes += it.changes.len());
        excerpts.push(excerpt.map(|it| match wants_digest {
            true => Excerpt { changes: hash_of(&it).to_vec().into(), ..it },
            false => it,
        }));
        if bytes >= ANSWER_BYTES {
            break;
        }
    }
    (excerpts, bytes)
}

/// What both copies bear out. One may have got further than the other.
fn agreed((sent, digest): (Excerpt, Excerpt), quiet_through: u64) -> Option<Excerpt> {
    let is_alike = digest.changes == hash_of(&sent)[..];
    (is_alike && (sent.through, &sent.rest) == (digest.through, &digest.rest)).then(|| Excerpt {
        quiet_through: quiet_through.min(sent.quiet_through).min(digest.quiet_through),
        last_change: sent.last_change.min(digest.last_change),
        ..sent
    })
}

fn hash_of(excerpt: &Excerpt) -> [u8; 8] {
    xxh3_64(&excerpt.changes).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_are_taken_only_as_far_as_a_second_copy_bears_them_out() {
        let mut bulk = BulkReads::default();
        let time_range = TimeRange { after: 0, through: 5, hashes: 0..=1, from: <_>::default() };
        (0..4).for_each(|group| bulk.begin([1, 2], group, time_range.clone()));
        let usual = Excerpt {
            changes: "a".into(),
            through: 5,
            quiet_through: 9,
            last_change: 5,
            rest: None,
        };
        let lagging = Excerpt { quiet_through: 7, ..usual.clone() };
        let (number, questions) = bulk.next_questions().unwrap();
        let [early, pages] = questions.map(|(node, question)| {
            let Question::Read { time_ranges, wants_digest } = question else { unreachable!() };
            let (excerpts, _) =
                read_in_bulk(&time_ranges, wants_digest, |group, _| match (node, group) {
                    (1, _) => Some(usual.clone()),
                    (_, 0) => Some(lagging.clone()),
                    (_, 1) => Some(Excerpt { changes: "b".into(), ..usual.clone() }),
                    (_, 2) => Some(Excerpt { through: 4, ..usual.clone() }),
                    _ => None,
                });
            bulk.hear(number, node, Answer::Excerpts(excerpts))
        });
        assert_eq!(
            (early, pages),
            (vec![], vec![(0, Some(lagging)), (1, None), (2, None), (3, None)])
        );
        assert!(bulk.groups.is_empty());
    }
}
