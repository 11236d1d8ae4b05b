//! The figures that are read only when somebody asks.

use crate::{Node, admin::status::groups_moving};
use quillmark_control::Health;
use quillmark_scheduler::BusyTime;
use std::sync::Arc;

pub(crate) fn register(node: &Arc<Node>, busy: BusyTime) {
    let telemetry = &node.metrics.telemetry;
    crate::cpu_limit::report(telemetry);
    let watch = |name: &str, help: &str, read: fn(&Node) -> u64| {
        let node = node.clone();
        telemetry.gauge_with(name, help, move || read(&node));
    };
    watch("workers", "Threads that run consensus", |node| node.settings.workers as u64);
    watch("memory_limit_bytes", "What --memory allows", |node| node.settings.memory.bytes());
    watch(
        "last_backup_age_micros",
        "Age of the latest backup that this node was told of, or the time since 1970. Take the least over all nodes",
        crate::admin::figures::backup_age_micros,
    );
    watch("disk_bytes", "Size of the data's file system", |node| {
        node.state.disk_space().total_bytes
    });
    watch("disk_free_bytes", "Free space on the data's file system", |node| {
        node.state.disk_space().free_bytes
    });
    watch("disk_spare_bytes", "Free space until writes are refused", |node| {
        node.state.disk_space().spare_bytes()
    });
    watch("disk_reserved_bytes", "What undecided transactions may yet store", |node| {
        node.budget.reserved_disk_bytes()
    });
    watch("disk_full", "Whether writes that add data are refused", |node| {
        node.state.disk_space().is_full.into()
    });
    watch("accounts_refused", "Large accounts that this disk has no more room for", |node| {
        node.view.load().as_ref().map_or(0, |view| view.refused_accounts().len() as u64)
    });
    watch("spool_bytes", "Disk used for members that lag", |node| node.spool.disk_bytes());
    watch("spool_limit_bytes", "The most disk that may be used for members that lag", |node| {
        node.spool.limit_bytes()
    });
    watch(
        "spool_lost_bytes_total",
        "Spooled entries dropped before a lagging member got them",
        |node| node.spool.lost_bytes(),
    );
    watch("cleanups_pending", "Removed replicas that await cleanup", |node| {
        node.state.cleanup().cleanups_pending() as u64
    });
    watch("unadopted_copies", "Copies from version 0.2 that have no sums yet", |node| {
        node.copies.adoptions.count() as u64
    });
    watch("entry_bytes", "Memory held by log entries", |node| node.budget.entry_bytes() as u64);
    watch("groups_moving", "Groups being moved, in the whole cluster", |node| {
        node.view.load().as_ref().map_or(0, |view| groups_moving(view.map()))
    });
    watch("peers_down", "Peers that this node does not hear", |node| {
        let Some(view) = node.view.load_full() else { return 0 };
        view.map().nodes().keys().filter(|&&peer| view.health(peer) == Health::Down).count() as u64
    });
    watch("limping", "Whether its peers have found this node late, or flapping", |node| {
        node.view.load().as_ref().is_some_and(|view| view.symptom().is_some()).into()
    });
    watch("clock_wrong", "Whether this node's clock disagrees with most others", |node| {
        node.time_of_day().trouble().is_some().into()
    });
    watch("waiting", "Reasons why some groups here cannot serve", |node| {
        node.control.report().waiting.len() as u64
    });
    watch("notes_sent_total", "Heartbeats and other control messages", |node| {
        node.control.report().counts.notes_sent
    });
    watch("map_repairs_total", "Times that the map in memory was damaged, and replaced", |node| {
        node.control.report().counts.maps_repaired
    });
    watch("metadata_writes_total", "Attempts to edit the map", |node| {
        node.control.report().counts.metadata_writes
    });
    watch("reviews_total", "Groups visited by sweeps", |node| node.control.report().counts.reviews);
    telemetry.gauge_with(
        "worker_busy_micros_total",
        "Time that workers spent on turns",
        move || busy.total().as_micros() as u64,
    );
}
