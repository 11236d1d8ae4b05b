//! Runs of groups that are placed alike, in chunks that successive versions of the map share.

use quillmark_model::{Assignment, GroupId, NodeId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use smallvec::SmallVec;
use std::{ops::Range, sync::Arc};

/// An edit copies only the chunks that it touches, and a clone copies one pointer per chunk.
const LARGEST_CHUNK: usize = 256;
const SMALLEST_CHUNK: usize = LARGEST_CHUNK / 4;

/// The nodes that an operator has moved a group off or onto, oldest first.
pub(crate) type Pins = SmallVec<[NodeId; 4]>;

/// Consecutive groups that are placed alike.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Never empty.
    pub groups: Range<GroupId>,
    /// Where they belong.
    pub assignment: Assignment,
    /// Evening out moves these groups neither off nor onto these nodes, as an operator has decided.
    pub pins: Pins,
}

impl Span {
    /// How many groups it covers.
    pub fn count(&self) -> u64 {
        self.groups.end - self.groups.start
    }

    /// The same placement for other groups.
    pub(crate) fn over(&self, groups: Range<GroupId>) -> Span {
        Span { groups, ..self.clone() }
    }

    /// Splits off the first `most` groups, which may leave this span empty.
    pub(crate) fn take_front(&mut self, most: u64) -> Span {
        let start = self.groups.start;
        self.groups.start += most.min(self.count());
        self.over(start..self.groups.start)
    }

    fn placed_like(&self, other: &Span) -> bool {
        self.assignment == other.assignment && self.pins == other.pins
    }
}

/// Spans that cover the groups from 0 without a gap, with equal neighbours merged.
#[derive(Debug, Clone)]
pub(crate) struct Spans {
    chunks: Vec<Chunk>,
}

#[derive(Debug, Clone)]
struct Chunk {
    end: GroupId,
    spans: Arc<[Span]>,
}

impl Spans {
    /// `None` unless `spans` cover the groups from 0, in order and without a gap.
    pub(crate) fn new(spans: Vec<Span>) -> Option<Spans> {
        let (mut merged, mut end) = (Vec::new(), 0);
        for span in spans {
            if span.groups.start != end || span.groups.is_empty() {
                return None;
            }
            end = span.groups.end;
            push_merging(&mut merged, span);
        }
        Some(Spans { chunks: into_chunks(&merged).collect() })
    }

    /// One past the last group.
    pub(crate) fn end(&self) -> GroupId {
        self.chunks.last().map_or(0, |chunk| chunk.end)
    }

    pub(crate) fn get(&self, group: GroupId) -> Option<&Span> {
        let spans = &self.chunks.get(self.chunk_index(group))?.spans;
        spans.get(spans.partition_point(|span| span.groups.end <= group))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Span> {
        self.chunks.iter().flat_map(|chunk| chunk.spans.iter())
    }

    /// The spans that overlap `groups`, uncut.
    pub(crate) fn overlapping(&self, groups: Range<GroupId>) -> impl Iterator<Item = &Span> {
        let Range { start, end } = groups;
        self.chunks[self.chunk_index(start)..]
            .iter()
            .flat_map(move |chunk| {
                &chunk.spans[chunk.spans.partition_point(|span| span.groups.end <= start)..]
            })
            .take_while(move |span| span.groups.start < end)
    }

    /// Lays `edits` over the spans. They must be ascending, disjoint and within bounds.
    pub(crate) fn overwrite(&mut self, edits: Vec<Span>) {
        let mut edits = edits.into_iter().peekable();
        let mut pending: Vec<Span> = Vec::new();
        for chunk in std::mem::take(&mut self.chunks) {
            let start = chunk.spans[0].groups.start;
            // An edit that merely adjoins the chunk may still have to merge with its edge.
            let touched = edits.peek().is_some_and(|edit| edit.groups.start <= chunk.end);
            let spills = pending
                .last()
                .is_some_and(|last| last.groups.end > start || last.placed_like(&chunk.spans[0]));
            if !touched && !spills && !(1..SMALLEST_CHUNK).contains(&pending.len()) {
                self.chunks.extend(into_chunks(&std::mem::take(&mut pending)));
                self.chunks.push(chunk);
                continue;
            }
            for span in chunk.spans.iter() {
                let keep_until = |pending: &mut Vec<Span>, end| {
                    let start = pending.last().map_or(start, |last| last.groups.end);
                    if start < end {
                        push_merging(pending, span.over(start..end));
                    }
                };
                while let Some(edit) = edits.next_if(|edit| edit.groups.start < span.groups.end) {
                    keep_until(&mut pending, edit.groups.start);
                    push_merging(&mut pending, edit);
                }
                keep_until(&mut pending, span.groups.end);
            }
        }
        self.chunks.extend(into_chunks(&pending));
    }

    /// The parts of these spans that differ from `earlier`, ascending. Shared chunks cost nothing.
    pub(crate) fn changed_since(&self, earlier: &Spans) -> Vec<Span> {
        let mut changed = Vec::new();
        for chunk in &self.chunks {
            let counterpart = earlier.chunks.get(earlier.chunk_index(chunk.end - 1));
            if counterpart.is_some_and(|other| Arc::ptr_eq(&other.spans, &chunk.spans)) {
                continue;
            }
            for span in chunk.spans.iter() {
                for old in earlier.overlapping(span.groups.clone()) {
                    if !old.placed_like(span) {
                        let start = old.groups.start.max(span.groups.start);
                        let end = old.groups.end.min(span.groups.end);
                        push_merging(&mut changed, span.over(start..end));
                    }
                }
            }
        }
        changed
    }

    fn chunk_index(&self, group: GroupId) -> usize {
        self.chunks.partition_point(|chunk| chunk.end <= group)
    }
}

fn push_merging(spans: &mut Vec<Span>, next: Span) {
    match spans.last_mut() {
        Some(last) if last.groups.end == next.groups.start && last.placed_like(&next) => {
            last.groups.end = next.groups.end;
        }
        _ => spans.push(next),
    }
}

fn into_chunks(spans: &[Span]) -> impl Iterator<Item = Chunk> {
    let size = spans.len().div_ceil(spans.len().div_ceil(LARGEST_CHUNK).max(1)).max(1);
    spans
        .chunks(size)
        .map(|spans| Chunk { end: spans[spans.len() - 1].groups.end, spans: spans.into() })
}

// Where the chunks are cut depends on history, so neither equality nor the encoding shows it.
impl PartialEq for Spans {
    fn eq(&self, other: &Spans) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Spans {}

impl Serialize for Spans {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Spans {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Spans, D::Error> {
        Spans::new(Vec::deserialize(deserializer)?)
            .ok_or_else(|| D::Error::custom("spans must cover the groups in order"))
    }
}
