//! Why a node or some of its groups cannot serve, in words that say what to do about it.

use crate::View;
use quillmark_liveness::Health;
use quillmark_model::{Disk, World};
use std::collections::BTreeSet;

/// The most disks that are named one by one.
const MAX_NAMED: usize = 8;

/// `obstructing` are the absent or fenced disks whose floors have lately held up an election.
pub(crate) fn reasons(view: &View, obstructing: BTreeSet<Disk>) -> Vec<String> {
    let mut reasons = Vec::new();
    let (verdict, mut awaited) = (view.verdict(), view.verdict().awaited.clone());
    let is_loading = awaited.remove(&view.disk());
    if !awaited.is_empty() {
        reasons.push(format!(
            "{} groups wait to hear that this disk has not gone back in time, from {}",
            verdict.silent,
            describe(view, &awaited)
        ));
    } else if verdict.stranded > 0 && !is_loading {
        reasons.push(format!(
            "{} groups have lost most of their disks, and wait to hear that this one is no old copy, \
             from the metadata group; if that has lost its majority too, or has one voter, start \
             every node and run `quillmark cluster recover`, even if that was done before",
            verdict.stranded
        ));
    } else if verdict.silent > 0 && !is_loading && !verdict.doubted.is_empty() {
        reasons.push(format!(
            "{} groups wait for the metadata group, or for news of a move from {}",
            verdict.silent,
            describe(view, &verdict.doubted)
        ));
    } else if verdict.silent > 0 {
        let cause = if is_loading { "their replicas to load" } else { "the latest map" };
        reasons.push(format!("{} groups wait for {cause}", verdict.silent));
    }
    if !obstructing.is_empty() {
        let holders = describe(view, &obstructing);
        reasons.push(format!("some groups wait for a write that may be only on {holders}"));
    }
    if view.is_fenced() {
        reasons.push(
            "this node was fenced while it was away, and waits for the metadata group to let it in"
                .into(),
        );
    }
    if view.health(view.node()) == Health::Stalled {
        reasons.push("the log has stalled, so nothing is served; check the disk".into());
    }
    reasons
}

/// What an operator should know of this node's disks, even while every group serves.
pub fn notices(view: &View) -> Vec<String> {
    let (map, own @ Disk { node, .. }) = (view.map(), view.disk());
    let Some(record) = map.node(node) else { return Vec::new() };
    let may_return = |&id: &_| !view.is_destroyed(Disk { node, id });
    let running = |other| if other == node { Some(own.id) } else { view.running_disk(other) };
    let full = "its disk is full, so its groups refuse new data (delete some, or move them away)";
    let mut notices = Vec::from_iter(view.is_disk_full().then(|| full.to_owned()));
    if let Some(earlier) = record.predecessors(own.id).find(may_return) {
        let is_running = |id| map.disk_of(id).is_some_and(|it| running(it.node) == Some(it.id));
        let more = match map.groups_at_risk(own, is_running) {
            0 => String::new(),
            groups => format!(", and {groups} more may have at any moment"),
        };
        notices.push(format!(
            "disk {} is provisional, and {} of its groups have a majority on such disks{more} (start \
             the node on disk {earlier}, or if that is gone for good, run \
             `quillmark cluster destroyed {node} --yes --disk {earlier}`)",
            own.id,
            map.groups_exposed(own)
        ));
    }
    let others: BTreeSet<_> =
        record.disks().filter(|&id| id != own.id).filter(may_return).collect();
    for id in others {
        let groups = map.groups_listing(Disk { node, id });
        if groups > 0 {
            notices.push(format!(
                "{groups} groups still list disk {id}, which the node no longer runs on; keep it"
            ));
        }
        let is_unmounted = |disk: Disk| running(disk.node).is_some_and(|id| id != disk.id);
        let groups = map.groups_unmounted(Disk { node, id }, is_unmounted);
        if groups > 0 {
            notices.push(format!(
                "{groups} groups have a majority on disks that their nodes no longer run on; if they \
                 cannot serve, start those nodes on them again, and this one on disk {id}"
            ));
        }
    }
    notices
}

fn describe(view: &View, disks: &BTreeSet<Disk>) -> String {
    let name = |&Disk { node, id }: &Disk| match view.running_disk(node) {
        Some(running) if running == id => format!("disk {id} of node {node}, which is running"),
        running => format!(
            "disk {id} of node {node} ({}, or if that disk is gone for good, run \
             `quillmark cluster destroyed {node} --yes --disk {id}`)",
            if running.is_some() {
                "the node runs on another; start it on this one"
            } else {
                "bring it back"
            }
        ),
    };
    let mut names: Vec<_> = disks.iter().take(MAX_NAMED).map(name).collect();
    if disks.len() > MAX_NAMED {
        names.push(format!("{} more disks", disks.len() - MAX_NAMED));
    }
    names.join(" and ")
}
