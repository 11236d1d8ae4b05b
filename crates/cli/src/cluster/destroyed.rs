//! `quillmark cluster destroyed`

use super::reach::reach_with_starting;
use crate::support::{
    confirm::confirm,
    exit,
    target::{Refused, Target},
};
use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use quillmark_client::{Client, NodeConnection};
use quillmark_proto::{ChangeRequest, DiskName, DiskView, change_request::Change};
use std::collections::BTreeMap;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// The node's id
    node: u32,
    /// Which of its disks, if it has had several
    #[arg(long, value_parser = |text: &str| u64::from_str_radix(text, 16))]
    disk: Option<u64>,
    // Gains use from a script; there is nothing to measure. Off because the disk is shut out for
    // good. Turn it on only where it is known to be lost, and name it with `--disk`:
    // journal/bugs/13-destroyed-hits-a-sound-disk.md.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

pub(crate) async fn run(Arguments { node, disk, yes }: Arguments, target: &Target) -> Result<()> {
    let client = target.connect().await?;
    let (_, disks) = survey(target, &client, node).await;
    for id in choose(node, &disks, disk)? {
        let stakes = format!(
            "Disk {id:016x} of node {node} will never be let in again. If another disk has meanwhile \
             lost a write that only the two of them held, that write is gone."
        );
        confirm(&stakes, yes)?;
        // The disk may have come back while the question was open, or a silent node was awaited.
        let (reachable, disks) = survey(target, &client, node).await;
        let is_back = disks.iter().any(|disk| disk.id == id && disk.running);
        ensure!(!is_back, "that disk of node {node} is running; nothing was changed");
        let change = Some(Change::Destroyed(DiskName { node, id }));
        let request = ChangeRequest { change, is_checked: true, ..Default::default() };
        let tell = async |(node, address): &(u32, String)| {
            let change =
                async |it: NodeConnection| it.only_to(*node).admin().change(request.clone()).await;
            target.ask_at(address, change).await
        };
        // The node that is best placed to hear the disk goes first, and its refusal stops the rest.
        let (first, others) = reachable.split_first().context("no node answers")?;
        tell(first).await.map_err(|it| if it.is::<Refused>() { it } else { exit::unknown(it) })?;
        let answers = join_all(others.iter().map(&tell)).await;
        let told = 1 + answers.iter().flatten().count();
        println!(
            "Disk {id:016x} of node {node} is destroyed. {told} nodes know, and tell the rest."
        );
        for ((other, _), answer) in others.iter().zip(answers) {
            if let Err(error) = answer {
                eprintln!("Node {other} has yet to learn it: {error}");
            }
        }
    }
    Ok(())
}

/// The nodes that answer and their addresses, with `node` itself and then its peers first, and all that they know
/// between them of its disks.
async fn survey(
    target: &Target,
    client: &Client,
    node: u32,
) -> (Vec<(u32, String)>, Vec<DiskView>) {
    let (mut reachable, mut disks) = (Vec::new(), BTreeMap::<u64, DiskView>::new());
    let found = reach_with_starting(target, client).await;
    let newest = found.iter().map(|(_, inspection)| inspection.map_version).max();
    for (address, inspection) in found {
        if inspection.nodes.is_empty() {
            // Its peers may not hear it for some time yet, but it is running all the same.
            if inspection.id == node && !disks.is_empty() {
                let id = inspection.disk;
                disks.entry(id).or_insert(DiskView { id, ..Default::default() }).running = true;
            }
            continue;
        }
        let view = inspection.nodes.into_iter().find(|it| it.id == node);
        let is_peer = view.as_ref().is_some_and(|it| it.health != "unknown");
        reachable.push((inspection.id != node, !is_peer, inspection.id, address));
        for seen in view.into_iter().flat_map(|it| it.disks) {
            let listed = seen.listed && Some(inspection.map_version) == newest;
            let known = disks.entry(seen.id).or_insert(DiskView { listed, ..seen });
            known.running |= seen.running;
            known.listed |= listed;
            known.destroyed |= seen.destroyed;
        }
    }
    reachable.sort_unstable();
    reachable.dedup_by_key(|&mut (_, _, id, _)| id);
    (
        reachable.into_iter().map(|(_, _, id, address)| (id, address)).collect(),
        disks.into_values().collect(),
    )
}

/// The disks that the operator means. It never guesses where a wrong guess would cost a sound disk:
/// the replacement of the one that was meant, while it restarts or is unmounted with replicas on it.
fn choose(node: u32, disks: &[DiskView], named: Option<u64>) -> Result<Vec<u64>> {
    ensure!(!disks.is_empty(), "there is no node {node}, or no node answers");
    let absent = disks.iter().filter(|disk| !disk.running && named.is_none_or(|id| id == disk.id));
    let (done, open): (Vec<&DiskView>, Vec<_>) = absent.partition(|disk| disk.destroyed);
    let ids = |disks: &[&DiskView]| disks.iter().map(|disk| disk.id).collect::<Vec<_>>();
    // A second loss looks just like a replacement that is restarting or unmounted. So the command
    // chooses only once the node runs on yet another disk, and no group needs the absent ones.
    let is_down = !disks.iter().any(|disk| disk.running && !disk.destroyed);
    let may_be_needed = is_down || open.iter().any(|disk| disk.listed);
    let may_be_repeat = named.is_none() && disks.iter().any(|disk| disk.destroyed);
    if open.is_empty() {
        let refusal = "has no such absent disk; one that is running cannot be destroyed";
        ensure!(!done.is_empty(), "node {node} {refusal}");
        return Ok(ids(&done));
    }
    if may_be_needed && (may_be_repeat || open.len() > 1) {
        let why =
            if may_be_repeat { "a disk that is destroyed already" } else { "several absent disks" };
        let names: String = open.iter().map(|disk| format!(" {:016x}", disk.id)).collect();
        bail!(
            "node {node} has {why}; if one of these is gone for good, name it with --disk:{names}"
        );
    }
    Ok(ids(&open))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn disk(id: u64, running: bool, listed: bool) -> DiskView {
        DiskView { id, running, listed, destroyed: false }
    }

    #[test]
    fn it_never_takes_a_running_disk_nor_guesses_between_two_that_hold_replicas() {
        assert!(choose(4, &[disk(1, true, true)], None).is_err());
        assert!(choose(4, &[disk(1, true, true), disk(2, false, true)], Some(1)).is_err());
        assert_eq!(choose(4, &[disk(1, false, true), disk(2, true, true)], None).unwrap(), [1]);
        assert_eq!(choose(4, &[disk(1, false, false), disk(2, true, true)], None).unwrap(), [1]);
        let both = [disk(1, false, true), disk(2, false, true)];
        assert!(choose(4, &both, None).is_err());
        assert_eq!(choose(4, &both, Some(2)).unwrap(), [2]);
    }

    #[test]
    fn a_replacement_is_never_taken_for_the_disk_before_it() {
        let (gone, restarting) = (disk(1, false, false), disk(2, false, true));
        let destroyed = DiskView { destroyed: true, ..gone };
        for disks in [[gone, restarting], [destroyed, restarting]] {
            assert!(choose(4, &disks, None).is_err());
            assert_eq!(choose(4, &disks, Some(1)).unwrap(), [1]);
            assert_eq!(choose(4, &disks, Some(2)).unwrap(), [2]);
        }
        assert!(choose(4, &[destroyed, restarting, disk(3, true, true)], None).is_err());
        assert!(choose(4, &[gone, restarting, disk(3, true, true)], None).is_err());
        let replaced = disk(2, false, false);
        assert_eq!(choose(4, &[destroyed, replaced, disk(3, true, true)], None).unwrap(), [2]);
        assert!(choose(4, &[DiskView { running: true, ..destroyed }, restarting], None).is_err());
        assert_eq!(choose(4, &[destroyed, disk(2, true, true)], None).unwrap(), [1]);
    }
}
