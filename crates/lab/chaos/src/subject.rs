//! Starting the cluster under test, or finding it.

use crate::clients::nodes::{Node, Nodes};
use crate::{Fault, Subject};
use anyhow::{Context, Result, bail};
use quillmark_launcher::{LocalCluster, PowerSwitch};
use quillmark_proto::ClusterMap;
use std::{path::Path, time::Duration};

const BOOTSTRAP_LIMIT: Duration = Duration::from_secs(120);
/// A short absence is served from the spool's files, and a long one falls back to snapshots.
const SPOOL_SIZE: &str = "--spool-size=512KiB";
/// Long enough that groups often come back to a node that has not yet deleted their old copy.
const DELETE_DELAY: &str = "--inject-delete-delay=400ms";

/// Longer than the faults that are not meant to outlast it.
pub(crate) const REPAIR_AFTER: Duration = Duration::from_secs(15);

/// The faults of a run, given what this machine allows.
#[derive(Default)]
pub(crate) struct Arsenal {
    pub(crate) faults: Vec<Fault>,
    /// Whether the user chose them.
    pub(crate) are_named: bool,
    /// What had to be left out, and why.
    pub(crate) left_out: Vec<String>,
    power: Option<PowerSwitch>,
}

impl Arsenal {
    /// Fails if a fault that was asked for by name is impossible. Call it before starting threads.
    pub(crate) fn gather(subject: &Subject, directory: &Path) -> Result<Arsenal> {
        let Subject::Local { nodes, replicas, faults, .. } = subject else {
            return Ok(Arsenal::default());
        };
        let are_named = !faults.is_empty();
        let faults = if are_named { faults.clone() } else { Fault::ALL.into() };
        let mut arsenal = Arsenal { faults, are_named, ..Arsenal::default() };
        if arsenal.faults.iter().any(|fault| fault.cuts_power()) {
            match PowerSwitch::claim(directory) {
                Ok(switch) => arsenal.power = Some(switch),
                Err(error) => arsenal.leave_out(Fault::cuts_power, &error.to_string())?,
            }
        }
        if *nodes as usize <= *replicas {
            let least = if *replicas == 3 { "four" } else { "six" };
            arsenal.leave_out(
                Fault::needs_spare_node,
                &format!("there must be {least} nodes or more"),
            )?;
        }
        if *replicas == 3 && are_named {
            arsenal.leave_out(Fault::needs_five_replicas, "there must be five replicas")?;
        } else if *replicas == 3 {
            arsenal.faults.retain(|fault| !fault.needs_five_replicas());
        }
        Ok(arsenal)
    }

    fn leave_out(&mut self, is_impossible: fn(Fault) -> bool, reason: &str) -> Result<()> {
        let faults: Vec<_> = self.faults.extract_if(.., |fault| is_impossible(*fault)).collect();
        let note = format!("cannot do {}: {reason}", Fault::list(&faults));
        match faults.len() {
            0 => {}
            _ if self.are_named => bail!(note),
            _ => self.left_out.push(note),
        }
        Ok(())
    }
}

/// Returns the cluster's processes, if they are ours, connections to its nodes, and its map.
pub(crate) async fn reach(
    subject: &Subject,
    arsenal: &Arsenal,
    directory: &Path,
) -> Result<(Option<LocalCluster>, Nodes, ClusterMap)> {
    let (cluster, addresses) = match subject {
        Subject::Local { binary, nodes, replicas, groups, .. } => {
            let repair_after = format!("--repair-after={}s", REPAIR_AFTER.as_secs());
            let options = quillmark_launcher::Options {
                power: arsenal.power,
                replicas: *replicas,
                proxied: true,
                node_arguments: vec![
                    "--allow-fault-injection".into(),
                    DELETE_DELAY.into(),
                    SPOOL_SIZE.into(),
                    repair_after,
                ],
                ..quillmark_launcher::Options::new(binary, directory, *nodes, *groups)
            };
            let mut cluster = LocalCluster::start(options).await?;
            cluster.wait_ready(BOOTSTRAP_LIMIT).await?;
            let addresses = cluster.client_addresses();
            (Some(cluster), addresses)
        }
        Subject::Remote { addresses } => (None, addresses.clone()),
    };
    let (nodes, mut map) = (Nodes::default(), None);
    for address in &addresses {
        let node = Node::at(address)?;
        let silent = || format!("no node answers at {address}");
        map = Some(node.map().await.with_context(silent)?);
        nodes.insert(node.status(Vec::new()).await.with_context(silent)?.id, node);
    }
    let map = map.filter(|map| map.groups > 0).context("the cluster has no map yet")?;
    nodes.learn(&map);
    Ok((cluster, nodes, map))
}
