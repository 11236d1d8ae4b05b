//! A stand-in for a cluster: it commits every delta, and completes moves when told to.

use quillmark_model::{
    Assignment, ClusterId, DiskId, GroupId, IncarnationId, METADATA_GROUP, MapVersion, NodeId,
};
use quillmark_placement::{
    Command, Conditions, Delta, InitialNode, Load, Location, MAX_ARRIVING, MAX_GROUPS_PER_COMMAND,
    Map, Outcome, Refused, plan, rebalance,
};
use std::collections::BTreeSet;

pub(crate) struct Cluster {
    pub(crate) map: Map,
    pub(crate) conditions: Conditions,
    /// How many replicas the rebalancer has made.
    pub(crate) moved: u64,
    zones: u32,
}

/// With 0 `zones`, nodes name none.
fn location(node: NodeId, zones: u32) -> Location {
    let zone = node.checked_rem(zones).map(|zone| format!("zone-{zone}"));
    Location {
        client: format!("node-{node}:1"),
        peer: format!("node-{node}:2"),
        zone,
        witness: false,
    }
}

pub(crate) fn initial_nodes(nodes: u32, zones: u32) -> Vec<InitialNode> {
    let initial_node = |node| InitialNode {
        node,
        location: location(node, zones),
        disk: DiskId(1),
        incarnation: IncarnationId(node.into()),
    };
    (1..=nodes).map(initial_node).collect()
}

pub(crate) fn nodes_of(assignment: &Assignment) -> Vec<NodeId> {
    assignment.wanted.iter().map(|id| id.node()).collect()
}

impl Cluster {
    pub(crate) fn new(nodes: u32, groups: u64, zones: u32) -> Cluster {
        Cluster::with_replicas(3, nodes, groups, zones)
    }

    pub(crate) fn with_replicas(replicas: usize, nodes: u32, groups: u64, zones: u32) -> Cluster {
        let nodes = initial_nodes(nodes, zones);
        let map = Map::initial_with_replicas(ClusterId(7), groups, &nodes, replicas).unwrap();
        Cluster { map, conditions: Conditions::default(), moved: 0, zones }
    }

    /// Applies `delta` as another node would receive it.
    pub(crate) fn commit(&mut self, delta: &Delta) {
        let received = postcard::from_bytes(&postcard::to_stdvec(delta).unwrap()).unwrap();
        self.map.apply(&received).unwrap();
    }

    pub(crate) fn run_all(&mut self, commands: &[Command]) -> Vec<Result<Outcome, Refused>> {
        let (delta, answers) = plan(&self.map, commands, &self.conditions);
        assert!(delta.is_none() || answers.iter().any(Result::is_ok), "a refusal changed the map");
        delta.inspect(|delta| self.commit(delta));
        answers
    }

    pub(crate) fn run(&mut self, command: Command) -> Result<Outcome, Refused> {
        self.run_all(&[command]).remove(0)
    }

    /// The request of `node` to join with a disk that the map has not seen.
    pub(crate) fn joining(&self, node: NodeId) -> Command {
        self.joining_on(node, DiskId(self.map.version() + 1))
    }

    pub(crate) fn joining_on(&self, node: NodeId, disk: DiskId) -> Command {
        let replaces = self.map.node(node).map(|record| record.since());
        Command::Join { node, location: location(node, self.zones), disk, replaces }
    }

    pub(crate) fn join(&mut self, node: NodeId) {
        self.run(self.joining(node)).unwrap();
    }

    /// Every move in flight.
    pub(crate) fn moves(&self) -> Vec<(GroupId, MapVersion)> {
        let moving = self
            .map
            .spans()
            .filter_map(|span| Some((span.groups.clone(), span.assignment.moving?)));
        let data = moving.flat_map(|(groups, version)| groups.map(move |group| (group, version)));
        data.chain(self.map.metadata().moving.map(|version| (METADATA_GROUP, version))).collect()
    }

    pub(crate) fn complete_moves(&mut self) {
        for reports in self.moves().chunks(MAX_GROUPS_PER_COMMAND) {
            self.run(Command::Done(reports.to_vec())).unwrap();
        }
    }

    /// Takes one step of the rebalancer, if it has one, and checks its pace.
    pub(crate) fn step(&mut self) -> bool {
        let Some(delta) = rebalance(&self.map, &self.conditions) else { return false };
        let before = self.map.loads();
        self.commit(&delta);
        for (node, load) in self.map.loads() {
            assert!(load.arriving <= MAX_ARRIVING.max(before[&node].arriving));
            self.moved += load.arriving.saturating_sub(before[&node].arriving);
        }
        true
    }

    /// Steps and completes moves until nothing more happens.
    pub(crate) fn settle(&mut self) {
        for _ in 0..10_000 {
            self.complete_moves();
            if !self.step() && self.moves().is_empty() {
                return;
            }
        }
        panic!("the rebalancer never finishes");
    }

    /// The furthest that a staying node is from the mean, as a fraction of it.
    pub(crate) fn imbalance(&self, measure: fn(&Load) -> u64) -> f64 {
        let loads = self.map.loads();
        let staying = loads.iter().filter(|(node, _)| self.map.nodes()[node].stays());
        let counts: Vec<f64> = staying.map(|(_, load)| measure(load) as f64).collect();
        let mean = counts.iter().sum::<f64>() / counts.len() as f64;
        counts.iter().map(|count| (count / mean - 1.0).abs()).fold(0.0, f64::max)
    }

    pub(crate) fn assert_even(&self, within: f64) {
        let (replicas, leaders) =
            (self.imbalance(|load| load.replicas), self.imbalance(|load| load.leaders));
        assert!(replicas <= within && leaders <= within, "replicas {replicas}, leaders {leaders}");
    }

    /// The most nodes that any one shares data groups with.
    pub(crate) fn most_peers(&self) -> usize {
        let peers = |&node: &NodeId| {
            let members = self.map.spans_of(node).flat_map(|span| nodes_of(&span.assignment));
            members.filter(|&other| other != node).collect::<BTreeSet<_>>().len()
        };
        self.map.nodes().keys().map(peers).max().unwrap()
    }

    /// The fewest zones that any data group is in.
    pub(crate) fn least_spread(&self) -> usize {
        let spread = |assignment| {
            let zones =
                nodes_of(assignment).into_iter().map(|node| &self.map.nodes()[&node].location.zone);
            zones.collect::<BTreeSet<_>>().len()
        };
        self.map.spans().map(|span| spread(&span.assignment)).min().unwrap()
    }
}
