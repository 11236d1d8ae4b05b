//! A B-tree of spans, whose unchanged subtrees are shared between versions of the map.

use crate::{Span, Sum, map::checksum::weight};
use quillmark_model::{GroupId, NodeId};
use std::{ops::Range, sync::Arc};

/// The most spans in a leaf, and the most children of a branch.
const FANOUT: usize = 32;

/// Ascending spans. A clone copies one pointer, and an edit copies only the paths that it touches.
#[derive(Debug, Clone)]
pub(crate) struct Tree {
    /// One past the last group.
    end: GroupId,
    /// The marks of all its spans together.
    marks: Marks,
    /// The running sum of its spans.
    sum: Sum,
    node: Node,
}

#[derive(Debug, Clone)]
enum Node {
    Leaf(Arc<[Span]>),
    Branch(Arc<[Tree]>),
}

/// A bit for being in mid-move, and bits for nodes, so that a search can skip whole subtrees.
/// Several nodes share each bit.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Marks(u64);

impl Marks {
    pub(crate) const ANY: Marks = Marks(u64::MAX);
    pub(crate) const MOVING: Marks = Marks(1 << 63);

    pub(crate) fn node(node: NodeId) -> Marks {
        Marks(1 << (node % 63))
    }

    fn of(span: &Span) -> Marks {
        let nodes = span.assignment.replicas().map(|replica| Marks::node(replica.node()));
        Marks::union(nodes.chain(span.assignment.moving.map(|_| Marks::MOVING)))
    }

    fn union(marks: impl Iterator<Item = Marks>) -> Marks {
        Marks(marks.fold(0, |all, each| all | each.0))
    }
}

impl Tree {
    pub(crate) fn new(spans: Vec<Span>) -> Tree {
        let sum = spans.iter().map(weight).sum();
        Tree::rooted(leaves(spans, sum))
    }

    fn rooted(mut level: Vec<Tree>) -> Tree {
        while level.len() > 1 {
            level = branches(level).collect();
        }
        level.pop().unwrap_or_else(|| leaf(Arc::new([]), Sum::default()))
    }

    pub(crate) fn end(&self) -> GroupId {
        self.end
    }

    pub(crate) fn sum(&self) -> Sum {
        self.sum
    }

    /// Whether the leaves that overlap `groups` add up, and so do the branches that lead to them.
    pub(crate) fn is_sound(&self, groups: &Range<GroupId>) -> bool {
        let (anew, are_children_sound) = match &self.node {
            Node::Leaf(spans) => (leaf(spans.clone(), spans.iter().map(weight).sum()), true),
            Node::Branch(children) => {
                let onwards = children_from(children, groups.start);
                let count = onwards.partition_point(|child| child.end < groups.end) + 1;
                let are_sound = children.is_sorted_by(|one, next| one.end < next.end)
                    && onwards.iter().take(count).all(|child| child.is_sound(groups));
                (branch(children.clone()), are_sound)
            }
        };
        are_children_sound && (anew.end, anew.marks, anew.sum) == (self.end, self.marks, self.sum)
    }

    /// Changes the span of `group` as bad memory would, and updates no sum.
    pub(crate) fn garble(&mut self, group: GroupId, change: &mut dyn FnMut(&mut Span)) {
        match &mut self.node {
            Node::Leaf(spans) => {
                let found = Arc::make_mut(spans).iter_mut().find(|it| it.groups.end > group);
                found.into_iter().for_each(change);
            }
            Node::Branch(children) => {
                let found = Arc::make_mut(children).iter_mut().find(|it| it.end > group);
                found.into_iter().for_each(|child| child.garble(group, change));
            }
        }
    }

    /// Every write asks this a score of times, and a wave cuts the map into thousands of spans. Halving a
    /// node would wait for five lines of memory, one after another, where a guess needs one or two.
    pub(crate) fn get(&self, group: GroupId) -> Option<&Span> {
        let (mut tree, mut start) = (self, 0);
        loop {
            let groups = start..tree.end;
            match &tree.node {
                Node::Leaf(spans) => {
                    return spans.get(place_of(group, groups, spans, |it| it.groups.end));
                }
                Node::Branch(children) => {
                    let place = place_of(group, groups, children, |it| it.end);
                    start = children[..place].last().map_or(start, |before| before.end);
                    tree = children.get(place)?;
                }
            }
        }
    }

    /// The spans that overlap `groups`, less some of those that have none of `marks`.
    pub(crate) fn search(
        &self,
        Range { start, end }: Range<GroupId>,
        marks: Marks,
    ) -> impl Iterator<Item = &Span> {
        let mut path = smallvec::SmallVec::<[_; 8]>::new();
        path.push(std::slice::from_ref(self).iter());
        let leaves = std::iter::from_fn(move || {
            loop {
                match path.last_mut()?.find(|tree| tree.marks.0 & marks.0 != 0).map(|it| &it.node) {
                    Some(Node::Leaf(spans)) => return Some(spans_from(spans, start)),
                    Some(Node::Branch(children)) => {
                        path.push(children_from(children, start).iter())
                    }
                    None => _ = path.pop(),
                }
            }
        });
        leaves.flatten().take_while(move |span| span.groups.start < end)
    }

    /// Puts `new` spans in the place of the `old` ones, which are named by their first groups.
    /// Both must be ascending, and cover the same groups.
    pub(crate) fn replace(&mut self, old: &[GroupId], new: Vec<Span>) {
        let mut level = Vec::new();
        self.rewrite(&mut &*old, &mut new.into_iter().peekable(), &mut level);
        *self = Tree::rooted(level);
    }

    /// Adds to `level` the trees, of this one's height, that take its place.
    fn rewrite(
        &self,
        old: &mut &[GroupId],
        new: &mut std::iter::Peekable<impl Iterator<Item = Span>>,
        level: &mut Vec<Tree>,
    ) {
        match &self.node {
            _ if old.first().is_none_or(|&start| start >= self.end) => level.push(self.clone()),
            Node::Leaf(spans) => {
                let (mut rewritten, mut sum) = (Vec::with_capacity(spans.len() + 2), self.sum);
                for span in spans.iter() {
                    if old.first() != Some(&span.groups.start) {
                        rewritten.push(span.clone());
                        continue;
                    }
                    *old = &old[1..];
                    let begins_here = |next: &Span| next.groups.start < span.groups.end;
                    let added = std::iter::from_fn(|| new.next_if(begins_here));
                    rewritten.extend(added.inspect(|added| sum += weight(added)));
                    sum -= weight(span);
                }
                level.extend(leaves(rewritten, sum));
            }
            Node::Branch(children) => {
                let mut rewritten = Vec::with_capacity(children.len() + 1);
                children.iter().for_each(|child| child.rewrite(old, new, &mut rewritten));
                level.extend(branches(rewritten));
            }
        }
    }

    /// Visits, in ascending order, the leaves that `other` does not share.
    pub(crate) fn visit_unshared<'a>(&'a self, other: &Tree, visit: &mut impl FnMut(&'a [Span])) {
        match &self.node {
            _ if other.contains(self) => {}
            Node::Leaf(spans) => visit(spans),
            Node::Branch(children) => {
                children.iter().for_each(|child| child.visit_unshared(other, visit));
            }
        }
    }

    fn contains(&self, subtree: &Tree) -> bool {
        match (&self.node, &subtree.node) {
            (Node::Leaf(one), Node::Leaf(other)) => Arc::ptr_eq(one, other),
            (Node::Leaf(_), Node::Branch(_)) => false,
            (Node::Branch(one), Node::Branch(other)) if Arc::ptr_eq(one, other) => true,
            (Node::Branch(children), _) => children_from(children, subtree.end - 1)
                .first()
                .is_some_and(|child| child.contains(subtree)),
        }
    }
}

/// The first of `items` that ends after `group`. It begins where that would be if they shared `groups` evenly.
fn place_of<T>(
    group: GroupId,
    groups: Range<GroupId>,
    items: &[T],
    end: impl Fn(&T) -> GroupId,
) -> usize {
    let [offset, count] = [group, groups.end].map(|it| it.wrapping_sub(groups.start));
    let guess = offset.wrapping_mul(items.len() as u64) / count.max(1);
    let mut place = guess.min(items.len() as u64) as usize;
    while items[..place].last().is_some_and(|it| end(it) > group) {
        place -= 1;
    }
    while items.get(place).is_some_and(|it| end(it) <= group) {
        place += 1;
    }
    place
}

fn spans_from(spans: &[Span], group: GroupId) -> &[Span] {
    match spans.first() {
        Some(first) if first.groups.end > group => spans,
        _ => &spans[spans.partition_point(|span| span.groups.end <= group)..],
    }
}

fn children_from(children: &[Tree], group: GroupId) -> &[Tree] {
    &children[children.partition_point(|child| child.end <= group)..]
}

/// Leaves for `spans`, which should add up to `sum`. If they do not, no leaf will.
fn leaves(spans: Vec<Span>, sum: Sum) -> Vec<Tree> {
    if spans.len() <= FANOUT {
        return divide(spans).map(|spans| leaf(spans, sum)).collect();
    }
    let weighed = |spans: Arc<[Span]>| leaf(spans.clone(), spans.iter().map(weight).sum());
    let mut leaves: Vec<_> = divide(spans).map(weighed).collect();
    let discrepancy = sum - leaves.iter().map(|leaf| leaf.sum).sum::<Sum>();
    leaves.iter_mut().for_each(|leaf| leaf.sum += discrepancy);
    leaves
}

fn leaf(spans: Arc<[Span]>, sum: Sum) -> Tree {
    Tree {
        end: spans.last().map_or(0, |span| span.groups.end),
        marks: Marks::union(spans.iter().map(Marks::of)),
        sum,
        node: Node::Leaf(spans),
    }
}

fn branches(children: Vec<Tree>) -> impl Iterator<Item = Tree> {
    divide(children).map(branch)
}

fn branch(children: Arc<[Tree]>) -> Tree {
    Tree {
        end: children[children.len() - 1].end,
        marks: Marks::union(children.iter().map(|child| child.marks)),
        sum: children.iter().map(|child| child.sum).sum(),
        node: Node::Branch(children),
    }
}

/// As few parts of at most [`FANOUT`] as possible, of about equal length, and none empty.
fn divide<T>(items: Vec<T>) -> impl Iterator<Item = Arc<[T]>> {
    let (parts, mut items) = (items.len().div_ceil(FANOUT), items.into_iter());
    (1..=parts).rev().map(move |left| {
        (0..items.len().div_ceil(left)).map(|_| items.next().expect("they were counted")).collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::btree_set, prelude::*};

    proptest! {
        #[test]
        fn a_guess_leads_to_the_same_place_as_halving_however_wrong_its_range(
            ends in btree_set(0..200_u64, 0..=FANOUT),
            group in prop_oneof![0..210_u64, any::<u64>()],
            (start, end) in prop_oneof![(0..200_u64, 0..200_u64), any::<(u64, u64)>()],
        ) {
            let ends = Vec::from_iter(ends);
            let place = place_of(group, start..end, &ends, |&it| it);
            prop_assert_eq!(place, ends.partition_point(|&it| it <= group));
        }
    }
}
