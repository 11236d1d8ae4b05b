//! How a cluster is created: only on an operator's command, and only once.
//!
//! Empty disks prove nothing, since every mount may have failed. So the lowest id in the file bootstraps
//! the cluster only when told to, and when every other node has told this very incarnation that it
//! has no cluster. A node that says so also promises to ignore all maps that it had asked for until
//! then, since those may come from an initial node whose disk has since been wiped.

use crate::{
    Settings,
    joining::offers::Offers,
    message::{Blank, Body, PendingId, Terms},
    outbox::Actions,
};
use quillmark_config::ClusterFile;
use quillmark_model::{ClusterId, ClusterVersion, DiskId, IncarnationId, Moment, NodeId, Versions};
use quillmark_placement::{Head, InitialNode, Invalid, Location, Map};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// How long an operator's word lasts, so that an abandoned `init` bootstraps nothing later.
const INIT_TIMEOUT: Duration = Duration::from_secs(5);
const SURVEY_INTERVAL: Duration = Duration::from_millis(500);
/// Dialing thousands at once makes every dial time out.
const MAX_SURVEYED_AT_ONCE: usize = 32;
/// For how long a control message shows that a cluster exists.
const MEMORY: Duration = Duration::from_secs(2);
/// How long a node whose id is in use keeps quiet, since its control messages draw the holder's
/// traffic to it.
const RETREAT: Duration = Duration::from_secs(2);

/// The state of a node that has no map.
#[derive(Debug)]
pub(crate) struct Unbootstrapped {
    own: InitialNode,
    versions: Versions,
    terms: Terms,
    roster: BTreeSet<NodeId>,
    /// Only a map that answers this pending request may be adopted.
    pending_id: PendingId,
    /// The incarnation that last asked whether this node has a cluster.
    surveyed_by: Option<IncarnationId>,
    heard_of_cluster: Option<Moment>,
    offers: Offers,
    /// Who last offered a map, if that did not seem to be the right cluster's.
    doubted: Option<NodeId>,
    survey: Option<Survey>,
    /// The peer address at which the cluster had this id running, and when it last said so.
    holder: Option<(String, Moment)>,
}

/// A bootstrap in progress.
#[derive(Debug)]
struct Survey {
    cluster: ClusterId,
    /// The newest that all who have answered can run.
    version: ClusterVersion,
    deadline: Moment,
    /// Who has yet to answer, and who has.
    missing: BTreeSet<NodeId>,
    present: BTreeMap<NodeId, InitialNode>,
    /// The nodes are asked in order, round and round. This one was the last.
    asked: NodeId,
    next_round: Moment,
}

impl Survey {
    fn ask_more(&mut self, count: usize, question: &Body, outbox: &mut Actions) {
        for &node in self.missing.range(self.asked + 1..).take(count) {
            self.asked = node;
            outbox.send(node, question.clone());
        }
    }
}

impl Unbootstrapped {
    pub(crate) fn new(settings: &Settings, location: Location, disk: DiskId) -> Unbootstrapped {
        let roster: BTreeSet<_> = settings.file.nodes.iter().map(|entry| entry.id).collect();
        let ids: Vec<u8> = roster
            .iter()
            .chain(&settings.file.witnesses())
            .flat_map(|node| node.to_be_bytes())
            .collect();
        Unbootstrapped {
            own: InitialNode {
                node: settings.node,
                location,
                disk,
                incarnation: settings.incarnation,
            },
            versions: settings.versions,
            terms: Terms {
                groups: settings.file.groups,
                replicas: settings.file.replicas,
                roster: xxhash_rust::xxh3::xxh3_64(&ids),
            },
            roster,
            pending_id: PendingId { incarnation: settings.incarnation, number: 0 },
            surveyed_by: None,
            heard_of_cluster: None,
            offers: Offers::default(),
            doubted: None,
            survey: None,
            holder: None,
        }
    }

    pub(crate) fn pending_id(&self) -> PendingId {
        self.pending_id
    }

    pub(crate) fn hear_of_cluster(&mut self, cluster: ClusterId, now: Moment) {
        self.offers.hear(cluster, now);
        (self.heard_of_cluster, self.survey) = (Some(now), None);
    }

    /// Whether this empty disk may take the map of `head`, and so its node's place. Not while that node
    /// runs at another address: this may be a second one with its id, and would end it.
    pub(crate) fn may_take(
        &mut self,
        (from, head): (NodeId, &Head),
        file: &ClusterFile,
        now: Moment,
    ) -> bool {
        let is_meant = self.offers.is_meant((self.own.node, file), (from, head), now);
        self.doubted = (!is_meant).then_some(from);
        if !is_meant {
            return false;
        }
        let running = head.node(self.own.node).filter(|it| !it.is_missing() && !it.is_gone());
        let other = running.filter(|it| it.state(self.own.disk).is_none());
        let elsewhere = other.filter(|it| it.location.peer != self.own.location.peer);
        self.holder = elsewhere.map(|it| (it.location.peer.clone(), now));
        self.holder.is_none()
    }

    pub(crate) fn is_retreating(&self, now: Moment) -> bool {
        self.holder.as_ref().is_some_and(|(_, at)| now - *at < RETREAT)
    }

    fn knows_of_cluster(&self, now: Moment) -> bool {
        self.heard_of_cluster.is_some_and(|at| now - at < MEMORY)
    }

    /// Begins or prolongs the bootstrap, if it is this node's place to.
    pub(crate) fn init(&mut self, cluster: ClusterId, now: Moment) {
        if self.roster.first() != Some(&self.own.node) || self.knows_of_cluster(now) {
            return;
        }
        let deadline = now + INIT_TIMEOUT;
        let survey = self.survey.get_or_insert_with(|| Survey {
            cluster,
            version: self.versions.newest,
            deadline,
            missing: self.roster.iter().copied().skip(1).collect(),
            present: BTreeMap::from([(self.own.node, self.own.clone())]),
            asked: 0,
            next_round: now,
        });
        (survey.cluster, survey.deadline) = (cluster, deadline);
    }

    /// Tells the bootstrapping node that this node has no cluster, if their files agree.
    pub(crate) fn answer(
        &mut self,
        from: NodeId,
        (asked_by, terms): (IncarnationId, Terms),
        now: Moment,
        outbox: &mut Actions,
    ) {
        if terms != self.terms || self.knows_of_cluster(now) {
            return;
        }
        if self.surveyed_by.replace(asked_by) != Some(asked_by) {
            self.pending_id.number += 1;
        }
        let InitialNode { location, disk, incarnation, .. } = self.own.clone();
        let blank = Blank { asked_by, location, disk, incarnation, versions: self.versions };
        outbox.send(from, Body::Blank(blank));
    }

    pub(crate) fn count(&mut self, node: NodeId, blank: Blank, outbox: &mut Actions) {
        let Blank { asked_by, location, disk, incarnation, versions } = blank;
        if let Some(survey) = &mut self.survey
            && asked_by == self.own.incarnation
            && self.roster.contains(&node)
        {
            survey.version = survey.version.min(versions.newest);
            survey.present.insert(node, InitialNode { node, location, disk, incarnation });
            if survey.missing.remove(&node) {
                survey.ask_more(1, &Body::Survey(asked_by, self.terms), outbox);
            }
        }
    }

    /// Goes on with the survey, and returns the first map once everyone has answered.
    pub(crate) fn pursue(
        &mut self,
        now: Moment,
        outbox: &mut Actions,
    ) -> Option<Result<Map, Invalid>> {
        self.survey.take_if(|survey| survey.deadline <= now);
        let survey = self.survey.as_mut()?;
        let Some(&last) = survey.missing.last() else {
            let initial_nodes: Vec<_> = survey.present.values().cloned().collect();
            let Terms { groups, replicas, .. } = self.terms;
            let map = Map::initial_with_replicas(survey.cluster, groups, &initial_nodes, replicas);
            return Some(map.map(|map| map.founded_at(survey.version)));
        };
        if now >= survey.next_round {
            survey.next_round = now + SURVEY_INTERVAL;
            if survey.asked >= last {
                survey.asked = 0;
            }
            survey.ask_more(
                MAX_SURVEYED_AT_ONCE,
                &Body::Survey(self.own.incarnation, self.terms),
                outbox,
            );
        }
        None
    }

    pub(crate) fn waiting(&self, now: Moment) -> String {
        if let Some((address, _)) = &self.holder {
            format!(
                "the cluster has a node {} already, at {address}; if this one is new, give it \
                 another id with `quillmark cluster add`; if it is to replace that one, stop that one",
                self.own.node
            )
        } else if let Some(node) = self.doubted.filter(|_| self.knows_of_cluster(now)) {
            format!(
                "the cluster of node {node} does not match this node's file, and may be another; if \
                 this lasts, bring the file's addresses up to date, and restart this node"
            )
        } else if self.knows_of_cluster(now) {
            "fetching the map of the cluster that already exists".into()
        } else if let Some(survey) = &self.survey {
            let missing = name_nodes(&survey.missing);
            format!("bootstrapping the cluster, with no answer yet from the peer port of {missing}")
        } else {
            "this node belongs to no cluster, and has heard of none; if the cluster is new, run \
             `quillmark init`; if not, check that the data directories are mounted"
                .into()
        }
    }
}

/// "node 4", or "nodes 1, 2, 3 and 70 more".
pub(super) fn name_nodes(nodes: &BTreeSet<NodeId>) -> String {
    const NAMED: usize = 8;
    let names = nodes.iter().take(NAMED).map(NodeId::to_string).collect::<Vec<_>>().join(", ");
    match nodes.len() {
        1 => format!("node {names}"),
        ..=NAMED => format!("nodes {names}"),
        count => format!("nodes {names} and {} more", count - NAMED),
    }
}
