//! How a restarted node learns the [`Floor`]s of its groups, and how its neighbours tell it.
//!
//! Any answer to this boot's question is safe to go by, however old. But an entry that nobody
//! committed can vanish afterwards, and leave a floor that no log reaches. So a node asks again
//! whenever a floor has stood in the way of an election.

use crate::{
    Action, View,
    note::{Body, Page},
    outbox::Outbox,
    view::name_nodes,
};
use quillmark_model::{
    Assignment, BootId, DIRECTORY, Floor, GroupId, MapVersion, Moment, NodeId, World,
};
use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

/// Keeps a note to about 200 kB, and its decoding to well under a millisecond.
const PAGE_GROUPS: usize = 32_768;
const RETRY: Duration = Duration::from_millis(500);
/// Longer than an idle group leaves between its attempts to elect a leader.
const COMPLAINT: Duration = Duration::from_secs(15);

/// What each neighbour has told this boot, ascending by group.
pub(crate) type Floors = Arc<BTreeMap<NodeId, Arc<Vec<(GroupId, Floor)>>>>;

/// The side that has restarted.
#[derive(Debug)]
pub(crate) struct Asker {
    boot: BootId,
    /// The map that this boot found on its disk.
    version: MapVersion,
    floors: Floors,
    inquiries: BTreeMap<NodeId, Inquiry>,
    /// When each neighbour's floor last held up an election.
    obstructed_at: BTreeMap<NodeId, Moment>,
}

#[derive(Debug, Default)]
struct Inquiry {
    gathered: Vec<(GroupId, Floor)>,
    next: GroupId,
    ask_at: Moment,
}

impl Asker {
    pub(crate) fn new(boot: BootId, version: MapVersion) -> Asker {
        let (floors, inquiries, obstructed_at) = Default::default();
        Asker { boot, version, floors, inquiries, obstructed_at }
    }

    pub(crate) fn floors(&self) -> &Floors {
        &self.floors
    }

    /// Asks `peer` if it still owes an answer. Its heartbeats are the clock for this.
    pub(crate) fn pursue(&mut self, peer: NodeId, now: Moment, outbox: &mut Outbox) {
        if !self.floors.contains_key(&peer) {
            self.inquiries.entry(peer).or_default();
        }
        if let Some(inquiry) = self.inquiries.get_mut(&peer).filter(|it| it.ask_at <= now) {
            inquiry.ask_at = now + RETRY;
            let page = Page { boot: self.boot, first: inquiry.next };
            outbox.send(peer, Body::AskFloors(page, self.version));
        }
    }

    /// Takes in one page of an answer, and asks for the next.
    pub(crate) fn receive(
        &mut self,
        (peer, page): (NodeId, Page),
        (floors, next): (Vec<(GroupId, Floor)>, Option<GroupId>),
        now: Moment,
        outbox: &mut Outbox,
    ) {
        let Entry::Occupied(mut entry) = self.inquiries.entry(peer) else { return };
        let inquiry = entry.get_mut();
        if page != (Page { boot: self.boot, first: inquiry.next }) {
            return;
        }
        inquiry.gathered.extend(floors);
        if let Some(next) = next {
            (inquiry.next, inquiry.ask_at) = (next, now);
            return self.pursue(peer, now, outbox);
        }
        let mut gathered = entry.remove().gathered;
        // Views are compared after every event, which is cheap only while equal floors are shared.
        if self.floors.get(&peer).is_none_or(|known| **known != gathered) {
            gathered.shrink_to_fit();
            Arc::make_mut(&mut self.floors).insert(peer, Arc::new(gathered));
        }
    }

    /// Does without the floors of `peer`, unless it comes back and sets them again.
    pub(crate) fn waive(&mut self, peer: NodeId) {
        if self.floors.contains_key(&peer) {
            Arc::make_mut(&mut self.floors).remove(&peer);
        }
        self.obstructed_at.remove(&peer);
    }

    /// The floor of `group` has held up an election, so whoever set it is asked again.
    pub(crate) fn note_obstruction(&mut self, group: GroupId, view: &View, now: Moment) {
        let highest = view.floor(group).last;
        for (peer, _) in view.floors(group).filter(|(_, floor)| floor.last == highest) {
            self.obstructed_at.insert(peer, now);
            // Most often the holder wins its election first, and the question is needless. So it
            // is not put at once.
            let later = || Inquiry { ask_at: now + RETRY, ..Inquiry::default() };
            self.inquiries.entry(peer).or_insert_with(later);
        }
    }

    /// Whether a floor that `peer` set has lately held up an election.
    pub(crate) fn is_obstructed_by(&self, peer: NodeId, now: Moment) -> bool {
        self.obstructed_at.get(&peer).is_some_and(|&at| now - at < COMPLAINT)
    }

    /// Why some groups cannot elect a leader, if that is for want of a node.
    pub(crate) fn waiting(&self, view: &View, now: Moment) -> Option<String> {
        let is_awaited =
            |&peer: &NodeId| self.is_obstructed_by(peer, now) && !view.is_present(peer);
        let awaited: BTreeSet<_> = self.obstructed_at.keys().copied().filter(is_awaited).collect();
        (!awaited.is_empty()).then(|| {
            format!(
                "some groups wait for {}, which may hold a write that this disk has lost, and is \
                 not replaced meanwhile; bring that back, or, if this disk certainly lost nothing, run `quillmark cluster \
                 release {}`",
                name_nodes(&awaited),
                view.node()
            )
        })
    }
}

/// The side that answers.
#[derive(Debug, Default)]
pub(crate) struct Teller {
    /// The page that is being measured for each asker, and where the next one begins.
    measuring: BTreeMap<NodeId, (Page, Option<GroupId>)>,
}

impl Teller {
    /// Has the replicas on `page` measured. An older map than the asker's `version` might not list
    /// every group that they share, so then the question is left to be repeated.
    pub(crate) fn hear(
        &mut self,
        (asker, page, version): (NodeId, Page, MapVersion),
        view: Option<&View>,
        outbox: &mut Outbox,
    ) {
        if view.is_some_and(|view| view.map().version() < version)
            || self.measuring.contains_key(&asker)
        {
            return;
        }
        // A disk that no map admits has no replicas.
        let mut shared = view.into_iter().flat_map(|view| shared_groups(view, asker, page.first));
        let groups: Vec<_> = shared.by_ref().take(PAGE_GROUPS).collect();
        if groups.is_empty() {
            outbox.send(asker, Body::Floors(page, Vec::new(), None));
        } else {
            self.measuring.insert(asker, (page, shared.next()));
            outbox.push(Action::Measure { asker, groups });
        }
    }

    pub(crate) fn tell(
        &mut self,
        asker: NodeId,
        floors: Vec<(GroupId, Floor)>,
        outbox: &mut Outbox,
    ) {
        let (page, next) = self.measuring.remove(&asker).expect("it was asked for");
        outbox.send(asker, Body::Floors(page, floors, next));
    }
}

/// The groups from `first` on, ascending, in which both this disk and `peer` have a replica.
fn shared_groups(view: &View, peer: NodeId, first: GroupId) -> impl Iterator<Item = GroupId> {
    let is_shared = move |assignment: &Assignment| {
        view.own_in(assignment).is_some() && assignment.replicas().any(|id| id.node() == peer)
    };
    let spans = view.map().spans().filter(move |span| is_shared(&span.assignment));
    let groups = spans.flat_map(move |span| span.groups.start.max(first)..span.groups.end);
    groups.chain(is_shared(view.map().directory()).then_some(DIRECTORY))
}
