//! Damage to what a node sends, done before any checksum of the link is made.

use crate::{
    simulation::Simulation,
    world::{Cargo, Contents, Damage, Packet, Transfer},
};
use quillmark_integrity::compat::adoption::is_adopted;
use quillmark_model::{Applied, Body, Envelope, GroupId, NodeId, ReportedHash};
use std::mem;

impl Simulation {
    pub(crate) fn damage_in_transit(&mut self, from: NodeId, packet: &mut Packet) {
        match packet {
            Packet::Message(_, envelope) | Packet::Spooled(_, envelope) => {
                self.damage_message(from, envelope);
            }
            Packet::Snapshot(transfer)
                if (is_adopted(&transfer.header.applied) || transfer.header.surplus.is_some())
                    && self.strikes(from, Cargo::Snapshot) =>
            {
                let Transfer { header, contents } = &mut **transfer;
                self.damage_reading(from, header.group, &mut header.applied, contents);
            }
            _ => {}
        }
    }

    pub(super) fn damage_spool(&mut self, node: NodeId, group: GroupId) {
        let mut spool = mem::take(&mut self.process(node).spool);
        let excerpts = spool.0.iter_mut().filter(|it| it.0 == group);
        let mut entries = Vec::from_iter(excerpts.flat_map(|it| &mut it.1.entries));
        if let Some(place) = self.rng.pick_from(0..entries.len()) {
            entries[place].data = self.garbled(&entries[place].data);
        }
        self.process(node).spool = spool;
    }

    fn damage_message(&mut self, from: NodeId, envelope: &mut Envelope) {
        if let Body::Append { entries, .. } = &mut envelope.body
            && !entries.is_empty()
            && self.strikes(from, Cargo::Entry)
        {
            let place = self.rng.within(0..entries.len() as u64) as usize;
            entries[place].data = self.garbled(&entries[place].data);
        }
        if let Some(ReportedHash { state_hash, is_agreed }) = &mut envelope.reported_hash
            && self.strikes(from, Cargo::StateHash)
        {
            match self.rng.within(0..6) {
                0 => *is_agreed = !*is_agreed,
                1 => state_hash.position.index ^= 1 << self.rng.within(0..8),
                _ => state_hash.hash ^= 1 << self.rng.within(0..64),
            }
        }
        match &mut envelope.body {
            Body::Read { requests, .. } if self.strikes(from, Cargo::StateHash) => {
                *requests = self.garbled(requests)
            }
            Body::ReadChecksums { checksums, .. } if self.strikes(from, Cargo::StateHash) => {
                checksums.iter_mut().flatten().for_each(|it| *it ^= 1 << self.rng.within(0..64));
            }
            _ => {}
        }
    }

    pub(crate) fn damage_reading(
        &mut self,
        node: NodeId,
        group: GroupId,
        applied: &mut Applied,
        contents: &mut Contents,
    ) {
        if self.rng.percent(30) {
            return self.garble_head(applied);
        }
        match self.draw_change(node, group, contents) {
            (key, Some(value)) => contents.insert(key, value),
            (key, None) => contents.remove(&key),
        };
    }

    pub(crate) fn strikes(&mut self, from: NodeId, cargo: Cargo) -> bool {
        let until = self.damages.in_transit.get(&(from, cargo));
        let strikes = until.is_some_and(|&it| it > self.event_queue.now()) && self.rng.percent(40);
        if strikes {
            trace!(self, "  {cargo:?} is damaged on its way");
            self.counts.note(Damage::Transit(cargo).name());
        }
        strikes
    }
}
