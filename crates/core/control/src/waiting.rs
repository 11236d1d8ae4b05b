//! Why a node or some of its groups cannot serve, in words that say what to do about it.
//!
//! The control plane's own thread asks, so whatever takes a look at the spans is left to the
//! [notices](crate::notices()).

use crate::View;
use quillmark_liveness::Health;
use quillmark_model::{Disk, World};
use std::collections::BTreeSet;

/// The most disks that are named one by one.
pub(crate) const MAX_NAMED: usize = 8;

/// `obstructing` are the absent or fenced disks whose peer log positions have lately held up an
/// election.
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
        reasons.push(format!(
            "some groups wait for a write that may be only on {holders}; to declare such a disk \
             destroyed gives that write up"
        ));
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

fn describe(view: &View, disks: &BTreeSet<Disk>) -> String {
    let name = |&Disk { node, id }: &Disk| match view.running_disk(node) {
        Some(running) if running == id => format!("disk {id} of node {node}, which is running"),
        Some(_) => format!(
            "disk {id} of node {node} (the node runs on another; start it on this one, and leave \
             the other nodes running)"
        ),
        None => format!("disk {id} of node {node} (bring it back)"),
    };
    let mut names: Vec<_> = disks.iter().take(MAX_NAMED).map(name).collect();
    if disks.len() > MAX_NAMED {
        names.push(format!("{} more disks", disks.len() - MAX_NAMED));
    }
    names.join(" and ")
}
