//! A node with an empty disk fetches a fragmented map that is being edited, and then follows it.
//!
//! To time this on the map that placement's `year` example saved:
//!
//!     AGED_MAP=FILE cargo test --release -p quillmark-control --lib aged_map -- --nocapture

use crate::{
    Action, ControlPlane, Event, Settings,
    codec::{self, Recovered},
    map::gossip::Gossip,
    map::store::MapStore,
    message::{Body, ControlMessage, Header},
    outbox::Actions,
};
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_model::{ClusterId, DiskId, IncarnationId, Moment, NodeId};
use quillmark_placement::{Command, Conditions, InitialNode, Location, Map, plan};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const NODES: NodeId = 60;
const SOURCE: NodeId = 1;
const FETCHER: NodeId = 30;

#[test]
fn an_aged_map_travels_and_is_stored_in_small_pieces() {
    let mut pair = Pair::new(aged_map());
    let start = Instant::now();
    for step in 0.. {
        pair.step();
        if pair.fetcher.view().is_some() {
            break;
        }
        assert!(step < 10_000, "the transfer never ends");
        if step % 100 == 3 {
            pair.move_some(step);
        }
    }
    pair.report(&format!("fetched in {:.1?}", start.elapsed()));
    for wave in 0..12 {
        pair.move_some(wave);
        (0..10).for_each(|_| pair.step());
    }
    pair.report("then edited");

    let start = Instant::now();
    let restored = MapStore::recover(&pair.disk).unwrap();
    println!("read back in {:.1?}", start.elapsed());
    assert!(restored.durable() == pair.map_store.durable());
}

fn bootstrap_map() -> Map {
    let initial_node = |node| {
        let NodeEntry { client, peer, zone, .. } = entry(node);
        let location = Location { client, peer, zone, witness: false };
        InitialNode { node, location, disk: DiskId(node.into()), incarnation: IncarnationId(1) }
    };
    let initial_nodes: Vec<_> = (1..=NODES).map(initial_node).collect();
    Map::initial(ClusterId(1), 100_000, &initial_nodes).unwrap()
}

fn aged_map() -> Map {
    if let Ok(file) = std::env::var("AGED_MAP") {
        return postcard::from_bytes(&std::fs::read(file).unwrap()).unwrap();
    }
    let mut map = bootstrap_map();
    let groups: Vec<_> = (0..map.groups()).step_by(2).collect();
    map.apply(&plan(&map, &moves(&map, &groups), &Conditions::default()).0.unwrap()).unwrap();
    map.apply(&plan(&map, &done(&map, &groups), &Conditions::default()).0.unwrap()).unwrap();
    map
}

fn entry(id: NodeId) -> NodeEntry {
    NodeEntry {
        id,
        client: format!("n{id}:1"),
        peer: format!("n{id}:2"),
        zone: None,
        witness: false,
    }
}

fn moves(map: &Map, groups: &[u64]) -> Vec<Command> {
    let command = |from| {
        let is_led = |group: &u64| map.assignment(*group).unwrap().wanted[0].node() == from;
        let groups = groups.iter().copied().filter(is_led).collect();
        Command::Move { groups, from, to: 0, move_id: None }
    };
    (1..=NODES).map(command).collect()
}

fn done(map: &Map, groups: &[u64]) -> Vec<Command> {
    vec![Command::Done(groups.iter().map(|&group| (group, map.version())).collect())]
}

/// The parts of a node that serve the map, and a whole control plane that fetches it.
struct Pair {
    map_store: MapStore,
    gossip: Gossip,
    outbox: Actions,
    fetcher: ControlPlane,
    disk: Recovered,
    now: Moment,
    largest_bytes: usize,
    slowest_event: Duration,
}

impl Pair {
    fn new(map: Map) -> Pair {
        let settings = Settings {
            node: FETCHER,
            file: ClusterFile {
                groups: map.groups(),
                replicas: 3,
                nodes: (1..=NODES).map(entry).collect(),
            },
            repair_after: Duration::MAX,
            incarnation: IncarnationId(1),
            disk: DiskId(FETCHER.into()),
            versions: quillmark_model::Versions::BUILD,
        };
        let (now, mut map_store) = (Moment(1), MapStore::default());
        map_store.replace(Arc::new(map));
        let mut pair = Pair {
            map_store,
            gossip: Gossip::new(SOURCE, IncarnationId(1), 1, now),
            outbox: outbox_of(SOURCE),
            fetcher: ControlPlane::start(settings, Recovered::new(), now).unwrap(),
            disk: Recovered::new(),
            now,
            largest_bytes: 0,
            slowest_event: Duration::ZERO,
        };
        pair.store();
        pair
    }

    fn store(&mut self) {
        while self.map_store.durable().map(|map| map.version()) != Some(self.map_store.version()) {
            self.map_store.begin_store(&mut outbox_of(SOURCE));
            self.map_store.finish_store();
        }
        self.outbox.disk = Some(DiskId(SOURCE.into()));
        self.outbox.header.version = self.map_store.version();
        self.outbox.header.cluster = Some(ClusterId(1));
    }

    /// Starts 2,000 scattered moves, and finishes them.
    fn move_some(&mut self, offset: u64) {
        let count = self.map_store.latest().unwrap().groups();
        let groups: Vec<_> =
            (0..2000).map(|index| (index * count / 2000 + offset) % count).collect();
        for commands in [moves, done] {
            let map = self.map_store.latest().unwrap();
            let (delta, _) = plan(map, &commands(map, &groups), &Conditions::default());
            assert!(self.map_store.extend(Arc::new(delta.unwrap())));
            self.store();
        }
    }

    /// One round trip.
    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(1);
        self.outbox.send(FETCHER, Body::Announce);
        let actions = self.outbox.actions.drain(..);
        let mut events: Vec<_> = actions
            .filter_map(|action| match action {
                Action::Send { bytes, .. } => Some(bytes),
                _ => None,
            })
            .inspect(|bytes| self.largest_bytes = self.largest_bytes.max(bytes.len()))
            .map(|bytes| Event::ControlMessage { from: SOURCE, bytes })
            .collect();
        while let Some(event) = events.pop() {
            let start = Instant::now();
            self.fetcher.handle(event, self.now, 0);
            self.slowest_event = self.slowest_event.max(start.elapsed());
            while let Some(action) = self.fetcher.poll() {
                events.extend(self.carry_out(action));
            }
        }
        assert!(self.largest_bytes < 512 << 10, "a piece has {} bytes", self.largest_bytes);
    }

    fn carry_out(&mut self, action: Action) -> Option<Event> {
        let (map_store, outbox) = (&self.map_store, &mut self.outbox);
        match action {
            Action::Send { to: SOURCE, bytes } => match codec::decode::<ControlMessage>(&bytes)
                .unwrap()
            {
                (Header { version, .. }, Body::Fetch(pending_id), ..) => {
                    self.gossip.serve((FETCHER, version, pending_id), map_store, self.now, outbox);
                }
                (_, Body::FetchPages { version, first }, ..) => {
                    self.gossip.serve_pages((FETCHER, version, first), map_store, self.now, outbox);
                }
                _ => {}
            },
            Action::Store { token, values, .. } => {
                let bytes = values.iter().flat_map(|(_, value)| value).map(|it| it.len()).sum();
                self.largest_bytes = self.largest_bytes.max(bytes);
                for (key, value) in values {
                    _ = match value {
                        Some(value) => self.disk.insert(key, value),
                        None => self.disk.remove(&key),
                    };
                }
                return Some(Event::Stored(token));
            }
            _ => {}
        }
        None
    }

    fn report(&mut self, title: &str) {
        let (bytes, slowest) = (self.largest_bytes, self.slowest_event);
        println!("{title}: largest note or store {bytes} B, slowest event {slowest:.1?}");
        (self.largest_bytes, self.slowest_event) = Default::default();
    }
}

#[test]
fn pages_that_a_crash_left_without_a_head_do_not_spoil_the_bootstrap_map() {
    let store_once = |disk: &mut Recovered, map: &Map| {
        let (mut map_store, mut outbox) = (MapStore::recover(disk).unwrap(), outbox_of(FETCHER));
        map_store.replace(Arc::new(map.clone()));
        map_store.begin_store(&mut outbox);
        let Some(Action::Store { values, .. }) = outbox.actions.pop_front() else { panic!() };
        for (key, value) in values {
            match value {
                Some(value) => disk.insert(key, value),
                None => disk.remove(&key),
            };
        }
        map_store.finish_store() == crate::map::store::Stored::Newer
    };
    let (mut disk, bootstrap) = (Recovered::new(), bootstrap_map());
    assert!(!store_once(&mut disk, &aged_map()), "it takes several batches");
    assert!(store_once(&mut disk, &bootstrap));
    assert!(**MapStore::recover(&disk).unwrap().durable().unwrap() == bootstrap);
}

fn outbox_of(node: NodeId) -> Actions {
    Actions::new(
        node,
        crate::joining::incarnation_tables::IncarnationTables::new(quillmark_model::IncarnationId(
            1,
        )),
    )
}
