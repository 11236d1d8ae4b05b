//! What a control plane does after every event, whatever the event was.

use super::{ControlPlane, Phase};
use crate::{
    Action, StopReason,
    joining::identity,
    message::{Body, PendingId},
    outbox::Storing,
};
use quillmark_liveness::{DiskReport, Duty, LivenessSnapshot, ReadTimes};
use quillmark_model::GroupId;
use quillmark_placement::{Map, NodeState, Space};
use std::{sync::Arc, time::Duration};

impl ControlPlane {
    /// Reads count only once neighbours tell of theirs, or disks that are all as slow would all be out.
    pub(super) fn observe_disk(&mut self, mut report: DiskReport) {
        if self.map_store.durable().is_none() {
            report.reads = ReadTimes::default();
        }
        self.monitor.observe_disk(report);
    }

    pub(super) fn upkeep(&mut self) {
        self.bootstrap();
        if self.phase != Phase::Running {
            return;
        }
        self.addresses.review(self.now, &mut self.outbox);
        self.map_check.prove(&mut self.map_store, self.now);
        self.map_store.begin_store(&mut self.outbox);
        self.rejoin.destroyed.begin_store(&mut self.outbox);
        let map = self.map_store.durable();
        let destroyed = map.map(|map| self.rejoin.destroyed.unrecorded(map)).unwrap_or_default();
        let sum = map.map(|map| map.sum()).unwrap_or_default();
        self.judge_clocks();
        self.beat_for_incarnations();

        // The view goes out first, so that no peer acts on a heartbeat that it does not reflect.
        let heartbeats = self.monitor.heartbeats();
        let liveness_snapshot = self.monitor.liveness_snapshot();
        self.seek_map(&liveness_snapshot);
        self.part_if_late();
        self.publish(liveness_snapshot);
        for (to, heartbeat) in heartbeats {
            self.outbox.send_with_time(to, Body::Heartbeat(heartbeat, sum, self.clock.report(to)));
            if !destroyed.is_empty() {
                self.outbox.send(to, Body::Destroyed(destroyed.clone()));
            }
        }
        if self.monitor.take_probe() && !self.outbox.is_storing(&Storing::Probe) {
            self.outbox.store(Storing::Probe, Vec::new());
        }
        if let Some(view) = self.publisher.view() {
            self.rejoin.tend(view, &self.monitor, self.now, &mut self.outbox);
        }
        self.request_early_fence();
        if self.is_retired() {
            self.depart();
        } else if let Some(map) = self.map_store.durable() {
            self.metadata_client.pursue(map, &self.monitor, destroyed, self.now, &mut self.outbox);
        }
        if !self.keeps_metadata() {
            self.placement_driver.step_down(0, &mut self.outbox);
        } else {
            let (placement_driver, context) = self.placement_driver_at_desk();
            placement_driver.pursue(context);
        }
    }

    pub(super) fn observe_space(&mut self, space: Space) {
        let [at_best, at_worst] = self.usage_range.observe(space, self.now);
        self.metadata_client.space = Some(at_best);
        let before = self.monitor.refused_accounts();
        let refused = at_worst.accounts_to_refuse(before);
        if before.is_empty() && !refused.is_empty() {
            tracing::warn!("the disk is nearly full, so its largest accounts may add no data");
        }
        self.monitor.refuse_accounts(refused);
    }

    pub(super) fn observe_hot_work(&mut self, work: Vec<(GroupId, Duration)>) {
        if let Some(heat) = self.heat_gauge.observe(work, self.now) {
            self.metadata_client.set_heat(heat);
        }
    }

    /// Draws the consequences of a newly durable map.
    pub(super) fn follow_map(&mut self) {
        let Some(map) = self.map_store.durable().cloned() else { return };
        if let Err(reason) = identity::check(&self.settings, self.disk, &map) {
            return self.stop(reason);
        }
        self.observe_commands();
        self.outbox.header.cluster = Some(map.cluster());
        self.outbox.header.version = map.version();
        self.addresses.follow_map(&map, &mut self.outbox);
        self.follow_neighbours(&map);
        self.monitor.set_zones(|node| map.node(node)?.location.zone());
        self.monitor.set_duty(match map.node(self.disk.node).map(|own| own.standing) {
            _ if self.leaving_since.is_some() => Duty::Leaving,
            Some(NodeState::Drained | NodeState::Retiring) => Duty::Drained,
            _ => Duty::Serving,
        });
        if !self.rebuilt && map.has_replaced_other_disks(self.disk) {
            self.rebuilt = true;
            self.outbox.push(Action::Rebuilt);
        }
    }

    pub(super) fn follow_neighbours(&mut self, map: &Map) {
        let neighbours =
            if self.is_retired() { Default::default() } else { map.watched(self.disk.node) };
        self.monitor.follow_map(map.version(), &neighbours);
    }

    fn bootstrap(&mut self) {
        match self.unbootstrapped.as_mut().and_then(|it| it.pursue(self.now, &mut self.outbox)) {
            Some(Ok(map)) => {
                tracing::info!(nodes = map.nodes().len(), "bootstrapping the cluster");
                self.unbootstrapped = None;
                self.map_store.replace(Arc::new(map));
            }
            Some(Err(invalid)) => self.stop(StopReason::CannotBootstrap(invalid)),
            None => {}
        }
    }

    fn seek_map(&mut self, liveness_snapshot: &LivenessSnapshot) {
        let (now, outbox) = (self.now, &mut self.outbox);
        let is_storing = self.map_store.version() != outbox.header.version;
        let oldest = self.map_store.oldest_successor();
        if self.gossip.pursue_transfer(oldest, now, outbox) {
            return;
        }
        let any_ticket = PendingId { incarnation: self.settings.incarnation, number: 0 };
        if self.map_store.is_quarantined() {
            return self.map_check.seek((oldest, any_ticket), &self.addresses, now, outbox);
        }
        if is_storing || self.unbootstrapped.as_ref().is_some_and(|it| it.is_retreating(now)) {
            return;
        }
        let pending_id = self
            .unbootstrapped
            .as_ref()
            .map_or(any_ticket, |unbootstrapped| unbootstrapped.pending_id());
        self.gossip.fetch(self.map_store.version(), pending_id, now, outbox);

        let alone =
            liveness_snapshot.iter().all(|it| it.node == self.disk.node || it.presence.is_none());
        if self.gossip.should_poll(alone, now) {
            self.gossip.poll(&self.addresses, pending_id, outbox);
        }
    }

    fn publish(&mut self, liveness_snapshot: LivenessSnapshot) {
        if self.map_store.is_void() {
            return;
        }
        let Some(map) = self.map_store.durable().filter(|map| map.state_of(self.disk).is_some())
        else {
            return;
        };
        let verdict = self.rejoin.judge(map, self.metadata_client.confirmed);
        let absent = verdict.awaited.iter().copied().filter(|&it| !self.monitor.is_present(it));
        self.metadata_client.awaited =
            absent.chain(self.rejoin.obstructing(&self.monitor, self.now)).collect();
        self.monitor.set_waiting(verdict.awaited.iter().any(|&disk| disk != self.disk));
        if verdict.silent > 0 {
            // A leader that handed over to a silent replica would wait for it in vain.
            self.monitor.unsettle();
        }
        match (self.publisher.view().and_then(|it| it.symptom()), liveness_snapshot.symptom()) {
            (None, Some(symptom)) => tracing::warn!("{}", symptom.complaint()),
            (Some(_), None) => tracing::info!("it is no longer limping"),
            _ => {}
        }
        let has_met_damage = self.placement_driver.has_met_damage();
        let current_as_of = self.metadata_client.map_freshness.judge(map, self.now);
        self.publisher.is_retired = self.is_retired();
        self.publisher.update(
            (map.clone(), liveness_snapshot, verdict, self.has_edit_under_way(), has_met_damage),
            (current_as_of, self.clock.current()),
            self.now,
            &mut self.outbox,
        );
    }
}
