//! `quillmark init`

use crate::support::{
    output::warn,
    target::{TLS_VARIABLE, credentials, inherited_path},
};
use anyhow::{Result, anyhow};
use quillmark_client::{Init, InitError};
use quillmark_config::ClusterFile;
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
#[command(after_help = "Give it once, for a new cluster. If it is interrupted, give it again.")]
pub(crate) struct Arguments {
    /// The file that the nodes were started with
    #[arg(long, env = "QUILLMARK_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    // Gains the way into a cluster that uses TLS. Off because nodes are plain by default. Turn it
    // on when they have `--tls`. Its cost here was not measured; journal/27-peer-links.md has it
    // between nodes.
    /// Use mutual TLS, with certificates from `quillmark certs` [env: QUILLMARK_TLS]
    #[arg(long, value_name = "CERTDIR")]
    tls: Option<PathBuf>,
    /// How long to wait for every node in the file to be up
    #[arg(long, default_value = "60s", value_parser = crate::duration::parse)]
    timeout: Duration,
}

pub(crate) async fn run(Arguments { cluster, tls, timeout }: Arguments) -> Result<()> {
    let file = ClusterFile::load(cluster)?;
    warn(file.zone_warnings());
    let witnesses = file.witnesses();
    let ClusterFile { groups, replicas, nodes } = file;
    let tls = tls.or_else(|| inherited_path(TLS_VARIABLE));
    let count = nodes.len();
    let init = Init {
        groups,
        replicas: replicas as u32,
        witnesses,
        nodes: nodes.into_iter().map(|node| (node.id, node.client)).collect(),
        tls: tls.as_deref().map(credentials).transpose()?,
        timeout,
    };
    eprintln!("Waiting for {count} nodes.");
    let all_ready = init.run().await.map_err(|error| match error {
        InitError::AlreadyMember(_) => anyhow!(
            "{error}\nIf an earlier `init` was interrupted, it got far enough. Nodes that are \
             started on empty directories join by themselves; see `quillmark status`."
        ),
        InitError::TimedOut { .. } if init.tls.is_none() => {
            anyhow!("{error}\nEvery node in the file must be up. Nodes that use TLS need --tls.")
        }
        error => error.into(),
    })?;
    println!("Bootstrapped a cluster of {count} nodes and {groups} groups.");
    if !all_ready {
        eprintln!("Some nodes are not ready yet; see `quillmark status`.");
    }
    Ok(())
}
