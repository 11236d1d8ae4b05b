//! How a cluster comes to exist, exactly once.
//!
//! The lowest id in the file founds it when every other node has told this very boot that it has no
//! cluster. A node that says so also promises to ignore all maps that it had asked for until then,
//! since those may come from a founder whose disk has since been wiped.

use crate::{
    Settings,
    note::{Blank, Body, ErrandId, Terms},
    outbox::Outbox,
};
use quillmark_model::{BootId, ClusterId, DiskId, Moment, NodeId};
use quillmark_placement::{Founder, Invalid, Location, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// Dialing thousands at once makes every dial time out. The rest are surveyed when they ask for a map.
const SURVEYED_AT_ONCE: usize = 32;
/// For how long a survey shows that the founder is at work, or a note that a cluster exists.
const MEMORY: Duration = Duration::from_secs(2);

/// The state of a node that has no map.
#[derive(Debug)]
pub(crate) struct Unfounded {
    own: Founder,
    cluster: ClusterId,
    terms: Terms,
    founder: NodeId,
    /// Only a map that answers this errand may be adopted.
    errand_id: ErrandId,
    /// The boot that last asked, and when.
    surveyed: Option<(BootId, Moment)>,
    heard_of_cluster: Option<Moment>,
    /// Nodes whose files differ from this one's.
    dissenters: BTreeSet<NodeId>,
    /// On the founder: who has yet to answer, and who has.
    missing: BTreeSet<NodeId>,
    present: BTreeMap<NodeId, Founder>,
    next_survey: Moment,
}

impl Unfounded {
    pub(crate) fn new(settings: &Settings, location: Location, disk: DiskId) -> Unfounded {
        let mut missing: BTreeSet<_> = settings.file.nodes.iter().map(|entry| entry.id).collect();
        let roster: Vec<u8> = missing.iter().flat_map(|node| node.to_be_bytes()).collect();
        let roster = xxhash_rust::xxh3::xxh3_64(&roster);
        let founder = *missing.first().expect("the file lists this node");
        missing.remove(&settings.node);
        Unfounded {
            own: Founder { node: settings.node, location, disk, boot: settings.boot },
            cluster: settings.cluster,
            terms: Terms { groups: settings.file.groups, roster },
            founder,
            errand_id: ErrandId { boot: settings.boot, number: 0 },
            surveyed: None,
            heard_of_cluster: None,
            dissenters: BTreeSet::new(),
            missing,
            present: BTreeMap::new(),
            next_survey: Moment(0),
        }
    }

    pub(crate) fn errand_id(&self) -> ErrandId {
        self.errand_id
    }

    pub(crate) fn hear_of_cluster(&mut self, now: Moment) {
        self.heard_of_cluster = Some(now);
    }

    fn may_found(&self) -> bool {
        self.own.node == self.founder && self.heard_of_cluster.is_none()
    }

    /// The founder, if that is another node.
    pub(crate) fn founder(&self) -> Option<NodeId> {
        (self.founder != self.own.node).then_some(self.founder)
    }

    /// Whether a founding is under way, so that there is no map to look for elsewhere.
    pub(crate) fn is_under_way(&self, now: Moment) -> bool {
        self.may_found() || self.surveyed.is_some_and(|(_, at)| now - at < MEMORY)
    }

    /// Asks `node` whether it has a cluster, if it is this node's place to ask.
    pub(crate) fn survey(&self, node: NodeId, outbox: &mut Outbox) {
        if self.may_found() {
            outbox.send(node, Body::Survey(self.own.boot, self.terms));
        }
    }

    pub(crate) fn answer(
        &mut self,
        from: NodeId,
        (asked_by, terms): (BootId, Terms),
        now: Moment,
        outbox: &mut Outbox,
    ) {
        if self.heard_of_cluster.is_some_and(|at| now - at < MEMORY) {
            return;
        }
        if self.compare(from, terms)
            && self.surveyed.replace((asked_by, now)).is_none_or(|(boot, _)| boot != asked_by)
        {
            self.errand_id.number += 1;
        }
        let Founder { location, disk, boot, .. } = self.own.clone();
        let blank = Blank { asked_by, terms: self.terms, location, disk, boot };
        outbox.send(from, Body::Blank(blank));
    }

    pub(crate) fn count(&mut self, node: NodeId, blank: Blank) {
        let Blank { asked_by, terms, location, disk, boot } = blank;
        if asked_by == self.own.boot
            && self.compare(node, terms)
            && (self.missing.remove(&node) || self.present.contains_key(&node))
        {
            self.present.insert(node, Founder { node, location, disk, boot });
        }
    }

    /// Whether `node` has the same terms, which is noted if the file lists it.
    fn compare(&mut self, node: NodeId, terms: Terms) -> bool {
        if terms == self.terms {
            self.dissenters.remove(&node);
        } else if self.missing.contains(&node) {
            self.dissenters.insert(node);
        }
        terms == self.terms
    }

    /// Goes on with the survey, and returns the first map once everyone has answered.
    pub(crate) fn pursue(
        &mut self,
        now: Moment,
        outbox: &mut Outbox,
    ) -> Option<Result<Map, Invalid>> {
        if !self.may_found() {
            return None;
        }
        if self.missing.is_empty() {
            let founders: Vec<_> = self.present.values().chain([&self.own]).cloned().collect();
            return Some(Map::found(self.cluster, self.terms.groups, &founders));
        }
        if now >= self.next_survey {
            self.next_survey = now + SURVEY_INTERVAL;
            for &node in self.missing.iter().take(SURVEYED_AT_ONCE) {
                self.survey(node, outbox);
            }
        }
        None
    }

    pub(crate) fn waiting(&self) -> String {
        let list = crate::view::name_nodes;
        if self.heard_of_cluster.is_some() {
            "fetching the map of the cluster that already exists".into()
        } else if !self.dissenters.is_empty() {
            format!(
                "cluster.toml has other groups or nodes on {}; make the files agree, and restart",
                list(&self.dissenters)
            )
        } else if self.may_found() {
            format!("founding needs every node in cluster.toml; start {}", list(&self.missing))
        } else {
            format!("waiting for node {} to found the cluster, or for any member", self.founder)
        }
    }
}
