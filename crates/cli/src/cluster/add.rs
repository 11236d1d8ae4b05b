//! Listing a new node in `cluster.toml`. It joins by being started with that file.

use crate::target::Target;
use anyhow::{Context, Result};
use quillmark_config::{ClusterFile, NodeEntry};
use std::{fs, path::Path};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// Where the node will serve clients
    #[arg(long, value_name = "HOST:PORT")]
    client: String,
    /// Where the node will serve other nodes
    #[arg(long, value_name = "HOST:PORT")]
    peer: String,
    /// Nodes in one zone may fail together
    #[arg(long)]
    zone: Option<String>,
    /// An id that this cluster has never used [default: one above the highest in the file]
    #[arg(long)]
    id: Option<u32>,
}

/// Returns the node's id. A node that is listed already is left as it is.
pub(super) fn list_node(arguments: Arguments, target: &Target) -> Result<u32> {
    let Arguments { client, peer, zone, id } = arguments;
    let path = &target.cluster_file().context("name the file to add the node to with --cluster")?;
    let file = ClusterFile::load(path)?;
    let listed = file.nodes.iter().find(|node| node.client == client).map(|node| node.id);
    let next = file.nodes.iter().map(|node| node.id + 1).max().unwrap_or(1);
    let id = id.or(listed).unwrap_or(next);
    let entry = NodeEntry { id, client, peer, zone };
    if !file.nodes.contains(&entry) {
        append(path, file, entry)?;
    }
    let tls = target.tls().map(|path| format!(" --tls {}", path.display()));
    println!(
        "Node {id} is listed in {file}. Start it on an empty directory:\n\n    \
         quillmark node --cluster {file} --id {id} --data {data}{tls}\n",
        file = path.display(),
        data = path.with_file_name(format!("node-{id}")).display(),
        tls = tls.unwrap_or_default(),
    );
    Ok(id)
}

/// Adds to the text where it can, which keeps the operator's comments and layout.
fn append(path: &Path, mut file: ClusterFile, entry: NodeEntry) -> Result<()> {
    let table = toml::to_string(&entry)?;
    file.nodes.push(entry);
    file.validate()?;
    let appended = format!("{}\n\n[[nodes]]\n{table}", fs::read_to_string(path)?.trim_end());
    let text = if ClusterFile::parse(&appended).is_ok() { appended } else { file.to_toml() };
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
