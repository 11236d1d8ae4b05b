//! `quillmark certs`

use anyhow::Result;
use quillmark_config::ClusterFile;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(after_help = "Files that exist are kept, so run it again to add nodes. A machine needs \
                        only authority.crt and its own pair. Keep authority.key off the nodes.")]
pub(crate) struct Arguments {
    /// Receives the authority, and a certificate and key for each role and node
    #[arg(value_name = "CERTDIR")]
    directory: PathBuf,
    /// Cover the nodes from 1 to this
    #[arg(long, required_unless_present = "cluster", conflicts_with = "cluster")]
    nodes: Option<u32>,
    /// Cover the nodes in this cluster.toml
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

pub(crate) fn run(Arguments { directory, nodes, cluster }: Arguments) -> Result<()> {
    let nodes: Vec<u32> = match cluster {
        Some(path) => ClusterFile::load(path)?.nodes.iter().map(|node| node.id).collect(),
        None => (1..=nodes.unwrap_or_default()).collect(),
    };
    quillmark_tls::generate(&directory, nodes.iter().copied())?;
    let directory = directory.display();
    println!("{directory} has certificates for an admin, a client and {} nodes.", nodes.len());
    println!("Pass `--tls {directory}` to the nodes and to every command.");
    Ok(())
}
