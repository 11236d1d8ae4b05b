//! All the spans of a map.

use crate::{
    Span, Sum,
    map::{
        totals::Totals,
        tree::{Marks, Tree},
    },
};
use quillmark_model::{GroupId, NodeId};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{ops::Range, sync::Arc};

// An edit copies a whole leaf of spans, and a derived clone would push each element singly.

/// Spans that cover the groups from 0 without a gap, with equal neighbours merged.
#[derive(Debug, Clone)]
pub(crate) struct Spans {
    tree: Tree,
    count: u64,
    totals: Arc<Totals>,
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
        let mut totals = Totals::default();
        merged.iter().for_each(|span| totals.count(&span.assignment, span.count() as i64));
        Some(Spans {
            count: merged.len() as u64,
            tree: Tree::new(merged),
            totals: Arc::new(totals),
        })
    }

    /// One past the last group.
    pub(crate) fn end(&self) -> GroupId {
        self.tree.end()
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    pub(crate) fn sum(&self) -> Sum {
        self.tree.sum()
    }

    pub(crate) fn are_sound(&self, groups: Range<GroupId>) -> bool {
        self.tree.is_sound(&groups)
    }

    pub(crate) fn garble(&mut self, group: GroupId, change: &mut dyn FnMut(&mut Span)) {
        self.tree.garble(group, change);
    }

    pub(crate) fn totals(&self) -> &Totals {
        &self.totals
    }

    pub(crate) fn get(&self, group: GroupId) -> Option<&Span> {
        self.tree.get(group)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Span> {
        self.overlapping(0..self.end())
    }

    /// The spans that overlap `groups`, uncut.
    pub(crate) fn overlapping(&self, groups: Range<GroupId>) -> impl Iterator<Item = &Span> {
        self.tree.search(groups, Marks::ANY)
    }

    /// The same, cut to fit.
    pub(crate) fn within(&self, groups: Range<GroupId>) -> impl Iterator<Item = Span> {
        self.overlapping(groups.clone()).map(move |span| span.cut_to(&groups))
    }

    pub(crate) fn listing(&self, node: NodeId) -> impl Iterator<Item = &Span> {
        let spans = self.tree.search(0..self.end(), Marks::node(node));
        spans.filter(move |span| span.assignment.replicas().any(|id| id.node() == node))
    }

    pub(crate) fn moving(&self) -> impl Iterator<Item = &Span> {
        let spans = self.tree.search(0..self.end(), Marks::MOVING);
        spans.filter(|span| span.assignment.moving.is_some())
    }

    /// Lays `edits` over the spans. They must be ascending, disjoint and within bounds.
    pub(crate) fn overwrite(&mut self, edits: Vec<Span>) {
        if edits.is_empty() {
            return;
        }
        // An edit may have to merge with the span on either side, so those are rewritten too.
        let mut touched: Vec<&Span> = Vec::new();
        for Span { groups, .. } in &edits {
            let seen = touched.last().map_or(0, |span| span.groups.end);
            if seen <= groups.end {
                let around = seen.max(groups.start.saturating_sub(1))..groups.end + 1;
                touched.extend(self.tree.search(around, Marks::ANY));
            }
        }
        let totals = Arc::make_mut(&mut self.totals);
        let (mut edits, mut new) = (edits.into_iter().peekable(), Vec::<Span>::new());
        for span in &touched {
            let mut kept = 0;
            let mut keep_until = |new: &mut Vec<Span>, end: GroupId| {
                let start = new.last().map_or(0, |last| last.groups.end).max(span.groups.start);
                if start < end {
                    kept += end - start;
                    push_merging(new, span.over(start..end));
                }
            };
            while let Some(edit) = edits.next_if(|edit| edit.groups.start < span.groups.end) {
                keep_until(&mut new, edit.groups.start);
                totals.count(&edit.assignment, edit.count() as i64);
                push_merging(&mut new, edit);
            }
            keep_until(&mut new, span.groups.end);
            if kept < span.count() {
                totals.count(&span.assignment, -((span.count() - kept) as i64));
            }
        }
        let old: Vec<_> = touched.iter().map(|span| span.groups.start).collect();
        self.count = self.count + new.len() as u64 - old.len() as u64;
        self.tree.replace(&old, new);
    }

    /// The parts of these spans that differ from `earlier`, ascending. What they share costs nothing.
    pub(crate) fn changed_since(&self, earlier: &Spans) -> Vec<Span> {
        let mut changed = Vec::new();
        let mut compare = |spans| earlier.find_differences(spans, &mut changed);
        self.tree.visit_unshared(&earlier.tree, &mut compare);
        changed
    }

    /// Adds to `differing` the parts of `others`, which have no gaps, that are placed otherwise here.
    pub(crate) fn find_differences(&self, others: &[Span], differing: &mut Vec<Span>) {
        let Some(first) = others.first() else { return };
        let mut own = self.overlapping(first.groups.start..self.end()).peekable();
        for other in others {
            while let Some(span) = own.peek().copied() {
                if !span.placed_like(other) {
                    push_merging(differing, other.cut_to(&span.groups));
                }
                own.next_if(|_| span.groups.end <= other.groups.end);
                if span.groups.end >= other.groups.end {
                    break;
                }
            }
        }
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

// The shape of the tree depends on history, so neither equality nor the encoding shows it.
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
