//! The advice that an operator is given about missing disks. It offers no command that could lose a
//! write.

use crate::{View, waiting::MAX_NAMED};
use quillmark_model::{Disk, DiskId};
use quillmark_placement::Mounts;
use std::{cell::RefCell, collections::BTreeSet};

/// One thing that an operator should know. A node hears only its peers, so it leaves it to whoever asks
/// all nodes to say whether the others run.
#[derive(Debug)]
pub struct Notice {
    /// What holds if every `presumed` disk runs.
    pub text: String,
    /// The disks of nodes that are no peers, if it depends on any.
    pub presumed: BTreeSet<Disk>,
    /// What holds even if they do not.
    pub otherwise: String,
}

impl From<String> for Notice {
    fn from(text: String) -> Notice {
        Notice { otherwise: text.clone(), text, presumed: BTreeSet::new() }
    }
}

/// What an operator should know of this node's disks, even while every group serves, and of those
/// that it waits for.
pub fn notices(view: &View) -> Vec<Notice> {
    let full = "its disk is full, so its groups refuse new data (delete some, or move them away)";
    let mut notices = Vec::from_iter(view.is_disk_full().then(|| full.to_owned().into()));
    notices.extend(provisional(view));
    let others = with_mounts(view, &|_| false, |mounts| other_disks(view, mounts));
    notices.extend(others.into_iter().map(Notice::from));
    notices.extend(awaited_disks(view));
    notices
}

/// Why `disk` must not be declared destroyed, if it is an interim directory that may hold a group's last
/// writes. The disks that its node is on now and was on before have older copies, which would hide the loss.
pub fn objection_to_destroying(view: &View, disk @ Disk { node, id }: Disk) -> Option<String> {
    let running = running_disk(view, disk).filter(|_| !view.is_destroyed(disk))?;
    view.map().node(node)?.predecessors(id).find(|&earlier| earlier == running)?;
    let groups = with_mounts(view, &|_| false, |mounts| mounts.groups_shelved_with(disk));
    (groups > 0).then(|| {
        format!(
            "disk {id} may hold the last writes of {groups} groups, and node {node} has gone back to \
             an earlier one; start it on disk {id} again, or if that is gone for good and those \
             writes must be given up, stop the node and name the disk with --disk"
        )
    })
}

fn provisional(view: &View) -> Option<Notice> {
    let (map, own @ Disk { node, .. }) = (view.map(), view.disk());
    let mut earlier = map.node(node)?.predecessors(own.id).map(|id| Disk { node, id });
    let earlier = earlier.find(|&disk| !view.is_destroyed(disk))?;
    let is_heard = |id| map.disk_of(id).is_some_and(|it| running_disk(view, it) == Some(it.id));
    let more = match map.groups_at_risk(own, is_heard) {
        0 => String::new(),
        groups => format!(", and {groups} more may have at any moment"),
    };
    let mount = |mounts: &Mounts| match mounts.groups_resting_on(own) {
        0 => format!("start the node on disk {}", earlier.id),
        groups => format!(
            "leave the node on this disk for now, as {groups} groups would stop or stay stopped \
             without it, and start it on disk {} later",
            earlier.id
        ),
    };
    let destroy = |mounts: &Mounts| match mounts.groups_short_without(earlier) {
        0 => format!(", or if that is gone for good, run {}", command(earlier)),
        _ => String::new(),
    };
    let (id, exposed) = (own.id, map.groups_exposed(own));
    Some(presuming(view, |mounts| {
        let (mount, destroy) = (mount(mounts), destroy(mounts));
        format!(
            "disk {id} is provisional, and {exposed} of its groups have a majority on such \
             disks{more} ({mount}{destroy})"
        )
    }))
}

fn other_disks(view: &View, mounts: &Mounts) -> Vec<String> {
    let (map, own @ Disk { node, .. }) = (view.map(), view.disk());
    let disks = map.node(node).into_iter().flat_map(|it| it.disks()).map(|id| Disk { node, id });
    let others: BTreeSet<_> = disks.filter(|&it| it != own && !view.is_destroyed(it)).collect();
    let mut notices = Vec::new();
    for disk @ Disk { id, .. } in others {
        if let groups @ 1.. = map.groups_listing(disk) {
            notices.push(format!(
                "{groups} groups still list disk {id}, which the node no longer runs on; keep it"
            ));
        }
        if let Some((groups, Disk { node, id })) = mounts.next_to_mount(disk) {
            notices.push(format!(
                "{groups} groups have a majority on disks that their nodes no longer run on; if they \
                 cannot serve, start node {node} on disk {id}, and leave the other nodes running"
            ));
        }
    }
    notices
}

fn awaited_disks(view: &View) -> Vec<Notice> {
    let verdict = view.verdict();
    let doubted = verdict.doubted.iter().filter(|_| verdict.silent > 0);
    let awaited: BTreeSet<Disk> = verdict.awaited.iter().chain(doubted).copied().collect();
    let absent = awaited.iter().copied().filter(|&it| running_disk(view, it) != Some(it.id));
    let advise = |disk @ Disk { node, id }, mounts: &Mounts| match mounts.groups_short_without(disk)
    {
        0 => format!("if disk {id} of node {node} is gone for good, run {}", command(disk)),
        groups => format!(
            "keep disk {id} of node {node}, which may hold the last writes of {groups} groups; if it \
             is gone for good, bring back the other disks of those first, or failing that, see \
             \"A lost majority\" in the manual"
        ),
    };
    let trust = "if no running disk has gone back in time, run `quillmark cluster trust-disks` to \
                 serve without the absent ones, which may still return";
    let trust = absent.clone().any(|disk| verdict.could_waive(disk)).then(|| trust.to_owned());
    let each = absent.take(MAX_NAMED).map(|disk| presuming(view, |mounts| advise(disk, mounts)));
    trust.map(Notice::from).into_iter().chain(each).collect()
}

fn command(Disk { node, id }: Disk) -> String {
    format!("`quillmark cluster destroyed {node} --yes --disk {id}`")
}

/// The disk that the node of `disk` runs on.
fn running_disk(view: &View, Disk { node, .. }: Disk) -> Option<DiskId> {
    if node == view.disk().node { Some(view.disk().id) } else { view.running_disk(node) }
}

fn presuming(view: &View, say: impl Fn(&Mounts) -> String) -> Notice {
    let presumed = RefCell::new(BTreeSet::new());
    let presume = |disk| {
        presumed.borrow_mut().insert(disk);
        true
    };
    let (text, otherwise) =
        (with_mounts(view, &presume, &say), with_mounts(view, &|_| false, &say));
    match text == otherwise {
        true => text.into(),
        false => Notice { text, presumed: presumed.into_inner(), otherwise },
    }
}

/// `presume` says whether a disk runs that cannot be heard here, and that the map does not miss.
fn with_mounts<T>(
    view: &View,
    presume: &dyn Fn(Disk) -> bool,
    ask: impl FnOnce(&Mounts) -> T,
) -> T {
    let seems_present = |Disk { node, id }| {
        view.map().node(node).is_some_and(|record| record.disk() == id && !record.is_missing())
    };
    ask(&Mounts {
        map: view.map(),
        is_running: &|disk| match running_disk(view, disk) {
            Some(running) => running == disk.id,
            None => !view.can_judge(disk) && seems_present(disk) && presume(disk),
        },
        is_unmounted: &|disk| running_disk(view, disk).is_some_and(|running| running != disk.id),
        is_destroyed: &|disk| view.is_destroyed(disk),
    })
}
