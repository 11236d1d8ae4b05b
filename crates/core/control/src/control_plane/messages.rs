//! Dispatches each control message that arrives.

use super::ControlPlane;
use crate::{
    Action, StopReason, codec,
    joining::identity,
    message::{Body, ControlMessage},
};
use quillmark_model::{ClusterId, Disk, MapVersion, NodeId};
use quillmark_placement::Map;
use std::sync::Arc;

impl ControlPlane {
    /// Reads a control message from `from`. If it was relayed, `way` leads back there.
    pub(super) fn read_message(&mut self, from: NodeId, way: &[NodeId], bytes: &[u8]) {
        let message =
            codec::decode_with_time::<ControlMessage>(bytes).filter(|_| from != self.disk.node);
        let Some(((header, body, table, Some(disk)), time)) = message else {
            self.outbox.counts.notes_ignored += 1;
            return;
        };
        // A relayed control message shows neither that its author can be reached, nor what it has
        // read.
        let is_direct = way.is_empty();
        if is_direct {
            self.outbox.tables.hear_acknowledgement(from, &table);
        }
        let own_cluster = self.map_store.latest().map(|map| map.cluster());
        match header.cluster {
            Some(other) if own_cluster.is_some_and(|own| own != other) => {
                return self.meet_stranger(from, other, &body);
            }
            Some(cluster) => {
                self.unbootstrapped.iter_mut().for_each(|it| it.hear_of_cluster(cluster, self.now))
            }
            None if matches!(body, Body::Fetch(_) | Body::FetchPages { .. }) => {}
            None if matches!(body, Body::Survey(..) | Body::Blank(_) | Body::LastWord) => {}
            None => return,
        }
        if self.turns_away(Disk { node: from, id: disk }, &body) {
            return;
        }
        self.strangers.remove(&from);
        if let Some(address) = header.address.filter(|_| is_direct) {
            let sender = (from, table.stamp.incarnation);
            self.addresses.welcome(sender, (address, header.moved), self.now, &mut self.outbox);
        }
        let is_believed = !self.has_departed(from);
        if is_direct
            && is_believed
            && header.version > self.map_store.version()
            && self.addresses.knows(from)
        {
            self.gossip.hear_of(from, header.version);
        }
        // A node without a map cannot tell whose incarnations these are until it has taken one.
        let (is_member, had_map) = (header.cluster.is_some(), own_cluster.is_some());
        if is_member && !self.outbox.tables.is_complete(from, &table) {
            // It was meant for an earlier incarnation. The answer tells its sender to leave nothing
            // out.
            if !matches!(body, Body::Announce) {
                self.announce(from);
            }
            return;
        }
        if is_member && had_map && is_believed && !self.read_table(from, &table) {
            return;
        }
        if self.answers_as_retired(Disk { node: from, id: disk }, header.version, &body) {
            return;
        }
        if let Some(time) = time.filter(|_| self.monitor.watches(from)) {
            self.outbox.push(Action::ObserveFrom(from, table.stamp.incarnation, time.into()));
        }
        self.act_on(Disk { node: from, id: disk }, way, header.version, body);
        if is_member && !had_map && self.map_store.latest().is_some() {
            self.read_table(from, &table);
        }
    }

    /// Acts on a control message from a node of no other cluster, whose map is at `version`.
    pub(super) fn act_on(&mut self, author: Disk, way: &[NodeId], version: MapVersion, body: Body) {
        let (from, now, outbox) = (author.node, self.now, &mut self.outbox);
        match (body, &mut self.unbootstrapped) {
            (Body::Head(pending_id, head, sum), unbootstrapped) => {
                if unbootstrapped.as_mut().is_none_or(|it| {
                    it.pending_id() == pending_id
                        && it.may_take((from, &head), &self.settings.file, now)
                }) {
                    self.gossip.begin_transfer(
                        (from, pending_id),
                        (head, sum),
                        &self.map_store,
                        now,
                    );
                    self.adopt();
                }
            }
            (Body::Pages(deltas, pages, sum), _) => {
                self.gossip.receive_pages(&deltas, (pages, sum), now);
                self.adopt();
            }
            (Body::Survey(incarnation, terms), Some(unbootstrapped)) => {
                unbootstrapped.answer(from, (incarnation, terms), now, outbox);
            }
            (Body::Blank(blank), Some(unbootstrapped)) => unbootstrapped.count(from, blank, outbox),
            (Body::Destroyed(disks), _) if disks.contains(&self.disk) => self.banish(),
            (Body::Retired(retirement), _) => self.hear_of_retirement(from, retirement),
            (_, Some(_)) | (Body::Announce | Body::Blank(_) | Body::LastWord, _) => {}

            (Body::Heartbeat(heartbeat, sum, report), _) if self.monitor.watches(from) => {
                self.clock.observe(from, &report);
                self.map_check.hear((from, version, sum), &mut self.map_store, now);
                self.hear(from, heartbeat);
            }
            // A former neighbour gets no heartbeats, and must learn in another way that it is behind.
            (Body::Heartbeat(..), _) if version < outbox.header.version => self.announce(from),
            (Body::Heartbeat(..), _) => {}
            (Body::Superseded(incarnation), _) => {
                self.hear_of_incarnation(self.disk.node, incarnation)
            }
            (Body::Moved(claims), _) => self.addresses.hear(claims, now, outbox),
            (Body::AskClock(report), _) => {
                self.clock.observe(from, &report);
                outbox.send(from, Body::Clock(self.clock.report(from)));
            }
            (Body::Clock(report), _) => self.clock.observe(from, &report),
            (Body::Unreached, _) => self.hear_complaint(from),
            (Body::RequestEarlyFence, _) => self.metadata_client.urge(now),
            (Body::Ping, _) => drop(outbox.send(from, Body::Pong)),
            (Body::Pong, _) => self.metadata_client.reach.hear(from),
            (Body::AskSpace, _) => {
                if let Some(space) = self.metadata_client.space.clone() {
                    outbox.send(from, Body::Space(space));
                }
            }
            (Body::Space(space), _) => self.placement_driver.spaces.record(from, space, now),
            (Body::AskHeat, _) => {
                if let Some(heat) = self.metadata_client.heat.clone() {
                    outbox.send(from, Body::Heat(heat));
                }
            }
            (Body::Heat(heat), _) => self.placement_driver.load_reports.record(from, heat, now),
            (Body::AskRemovalAck, _) => self.give_removal_ack(from),
            (Body::RemovalAck(ack), _) => outbox.push(Action::RemovalAck(from, ack)),
            (Body::Survey(..), _) => self.announce(from),
            (Body::Fetch(pending_id), _) => {
                self.gossip.serve((from, version, pending_id), &self.map_store, now, outbox);
            }
            (Body::FetchWhole(pending_id), _) => {
                self.gossip.serve_head((from, version, pending_id), &self.map_store, now, outbox);
            }
            (Body::FetchPages { version, first }, _) => {
                self.gossip.serve_pages((from, version, first), &self.map_store, now, outbox);
            }
            (Body::Deltas(deltas), _) => {
                for delta in deltas {
                    let (known, version) = (self.map_store.version(), delta.version());
                    if !self.map_store.extend(delta) && version == known + 1 {
                        self.gossip.stuck_at = known;
                    }
                }
            }
            (Body::MetadataRequest(pending_id, metadata_request), _) => {
                if self.keeps_metadata() {
                    let (placement_driver, context) = self.placement_driver_at_desk();
                    placement_driver.receive((from, way), pending_id, metadata_request, context);
                } else {
                    self.outbox.send(from, Body::Redirect(pending_id, 0));
                }
            }
            (Body::Relayed(relayed), _) => self.relay(from, relayed),
            (Body::RelayedReport(reporter, pending_id, report), _) => {
                if self.keeps_metadata() {
                    let (placement_driver, context) = self.placement_driver_at_desk();
                    placement_driver.take_report((reporter, pending_id), &report, &context);
                }
            }
            (Body::Verdict(pending_id, verdict), _) => {
                self.metadata_client.settle((from, way, pending_id), verdict, now, outbox);
            }
            (Body::Redirect(pending_id, hint), _) => {
                self.metadata_client.pending_requests.redirect(pending_id, from, hint, now);
            }
            (Body::AskPeerLogPositions(page), _) => {
                // An older map than the requester's might not list every group that they share.
                let (requester, version) = match from == self.disk.node {
                    true => (Some(self.disk), 0),
                    false if way.is_empty() => {
                        (self.monitor.disk_in(from, page.incarnation), version)
                    }
                    false => (self.meet_from_afar(author, page.incarnation), version),
                };
                let view = self.publisher.view().filter(|view| view.map().version() >= version);
                if let Some((requester, view)) = requester.zip(view) {
                    self.responder.hear((requester, way), page, view, &mut self.outbox);
                }
            }
            (Body::PeerLogPositions(page, answer, next, latest_observed), _)
                if answer.disk.node == from =>
            {
                outbox.push(Action::Observe(latest_observed));
                self.rejoin.requester.receive((page, answer, next), (version, way), now, outbox);
            }
            (Body::AskConfirmation(incarnations), _) => {
                if self.responder.can_confirm(from, incarnations) {
                    outbox.send(from, Body::Confirmation(self.disk, incarnations));
                }
            }
            (Body::Confirmation(disk, incarnations), _) if disk.node == from => {
                self.rejoin.hear_confirmation(disk, incarnations);
            }
            (Body::PeerLogPositions(..) | Body::Confirmation(..), _) => {
                outbox.counts.notes_ignored += 1
            }
            (Body::Destroyed(disks), _) => self.rejoin.destroyed.declare(disks, None),
        }
    }

    fn hear_complaint(&mut self, from: NodeId) {
        let was_known = self.monitor.is_unreachable();
        self.monitor.hear_complaint(from);
        if self.monitor.is_unreachable() && !was_known {
            tracing::warn!(from, "the client port cannot be reached: handing over until it can");
        }
    }

    /// Takes the map that was being fetched, if it is complete.
    fn adopt(&mut self) {
        let Some((pending_id, map)) = self.gossip.finish_transfer() else { return };
        if let Some(unbootstrapped) = &self.unbootstrapped {
            if pending_id != unbootstrapped.pending_id() {
                return;
            }
            // Stopping before the map is stored leaves the disk as empty as it was.
            if let Err(reason) = identity::check(&self.settings, self.disk, &map) {
                return self.stop(reason);
            }
            self.unbootstrapped = None;
        }
        // One history never forgets a disk. This map would have every replica here deleted.
        let knows_disk = |map: &Map| map.state_of(self.disk).is_some();
        let is_forgotten = |old: &Arc<Map>| old.version() < map.version() && knows_disk(old);
        if !knows_disk(&map) && self.map_store.latest().is_some_and(is_forgotten) {
            return self.stop(StopReason::Forsaken);
        }
        self.map_store.replace(Arc::new(map));
    }

    fn meet_stranger(&mut self, from: NodeId, cluster: ClusterId, body: &Body) {
        self.outbox.counts.notes_ignored += 1;
        if !matches!(body, Body::Announce) {
            // It may only be calling an address that a node of its own once had. This node's file
            // leads to another cluster only if that one answers, which it does as this one does here.
            return self.announce(from);
        }
        self.addresses.note_stranger(from);
        if self.strangers.get(&from) == Some(&cluster) || self.settings.file.node(from).is_none() {
            return;
        }
        tracing::warn!(node = from, "ignoring a node that belongs to another cluster");
        self.strangers.insert(from, cluster);
        let members = self.strangers.values().filter(|&&other| other == cluster).count();
        if members * 2 > self.settings.file.nodes.len() {
            self.stop(StopReason::OtherCluster);
        }
    }

    fn announce(&mut self, to: NodeId) {
        if self.addresses.knows(to) {
            self.outbox.send(to, Body::Announce);
        }
    }
}
