//! Starts the flight recorder's thread, and tells it what it needs to know of the node.

use crate::Node;
use bytes::Bytes;
use quillmark_model::{ReplicaId, World};
use quillmark_recorder::{Analyst, Members, Recorder, Surroundings};
use std::{io, sync::Arc, thread, time::Duration};

pub(crate) fn start(node: Arc<Node>) -> io::Result<()> {
    let analyse = move || Analyst::new(node.recorder(), Own(&node)).run();
    thread::Builder::new().name("recorder".into()).spawn(analyse).map(drop)
}

impl Node {
    pub(crate) fn recorder(&self) -> &Recorder {
        &self.metrics.telemetry.recorder
    }
}

struct Own<'a>(&'a Node);

impl Surroundings for Own<'_> {
    fn node(&self) -> u32 {
        self.0.settings.id
    }

    fn members(&self, group: u64) -> Option<Members> {
        let view = self.0.view.load_full()?;
        let assignment = view.assignment(group)?;
        // A newcomer has no vote until its move is nearly done.
        let voters = assignment.replicas().filter(|it| Some(it.version()) != assignment.moving);
        let leader = view.likely_leaders(group).next()?;
        Some(Members { leader, voters: voters.map(ReplicaId::node).collect() })
    }

    fn neighbour(&self) -> Option<u32> {
        self.0.payments.holder.neighbour()
    }

    fn oldest_unsynced(&self) -> Duration {
        self.0.log.health().oldest_unsynced
    }

    fn send(&self, to: u32, note: Bytes) {
        // Only to nodes that it hears, so that it never dials one which the rest of the node leaves alone.
        let view = self.0.view.load();
        if view.as_ref().is_some_and(|view| view.health(to) != quillmark_control::Health::Down) {
            self.0.transport.send_bulk_control(to, note);
        }
    }
}
