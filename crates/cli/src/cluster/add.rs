//! Listing a new node in `cluster.toml`. It joins by being started with that file.

use crate::support::{output::warn, target::Target};
use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use quillmark_client::NodeConnection;
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_proto::{
    ChangeRequest, InspectRequest, NodeView, Reservation, change_request::Change,
};
use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::{MetadataExt, fchown},
    path::Path,
};
use tonic::{Code, Response};

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// Where the node will serve clients
    #[arg(long, value_name = "HOST:PORT", value_parser = quillmark_config::parse_address)]
    client: String,
    /// Where the node will serve other nodes
    #[arg(long, value_name = "HOST:PORT", value_parser = quillmark_config::parse_address)]
    peer: String,
    /// Nodes in one zone may fail together
    #[arg(long)]
    zone: Option<String>,
    // Gains restarts of three data nodes while one is down. Off because a witness holds no accounts.
    // Turn it on for the fourth machine of such a cluster: journal/311-witness-nodes.md.
    /// The node holds no accounts, and only helps to keep the map
    #[arg(long)]
    witness: bool,
    /// An id that this cluster has never used [default: the next above those that it or the file has]
    #[arg(long)]
    id: Option<u32>,
}

/// A node that is listed already is left as it is.
pub(super) async fn list_node(arguments: Arguments, target: &Target) -> Result<NodeEntry> {
    let Arguments { client, peer, zone, witness, id } = arguments;
    let path = &target.cluster_file().context("name the file to add the node to with --cluster")?;
    let file = ClusterFile::load(path)?;
    // The file may be an old copy, and a node that starts under a running one's id takes its place.
    let known = match known_nodes(target).await {
        Err(_) if id.is_some() => Vec::new(),
        known => known.context("only the cluster knows which ids are free; or else pass --id")?,
    };
    let is_named = id.is_some();
    let mut entry =
        NodeEntry { id: choose_id(id, &client, &file, &known)?, client, peer, zone, witness };
    let is_listed = file.nodes.contains(&entry);
    if !is_listed {
        with_node(&file, entry.clone())?;
    }
    // Another copy of the file may list a node that has yet to start.
    while !known.iter().any(|it| it.id == entry.id) {
        match reserve(target, &entry).await {
            Ok(true) => break,
            Ok(false) if !is_named && !is_listed => entry.id += 1,
            Ok(false) => bail!("id {} has been given to a node at another address", entry.id),
            Err(error) if is_named => {
                eprintln!("Id {} could not be reserved: {error}", entry.id);
                break;
            }
            Err(error) => return Err(error.context("no id could be reserved; or else pass --id")),
        }
    }
    if !is_listed {
        append(path, &file, entry.clone())?;
    }
    warn(ClusterFile::load(path)?.zone_warnings());
    let id = entry.id;
    let tls = target.tls().map(|path| format!(" --tls {}", path.display()));
    println!(
        "Node {id} is listed in {file}. Start it on an empty directory:\n\n    \
         quillmark node --cluster {file} --id {id} --data {data}{tls}\n",
        file = path.display(),
        data = path.with_file_name(format!("node-{id}")).display(),
        tls = tls.unwrap_or_default(),
    );
    Ok(entry)
}

/// Every node that was ever admitted, once for each node that answers, since any may be behind.
async fn known_nodes(target: &Target) -> Result<Vec<NodeView>> {
    let client = target.connect().await?;
    let inspect =
        |id| target.ask(&client, id, async |it| it.admin().inspect(InspectRequest {}).await);
    let inspections = join_all(client.map().nodes().iter().map(|it| inspect(it.id))).await;
    let known: Vec<_> = inspections.into_iter().flatten().flat_map(|it| it.nodes).collect();
    ensure!(!known.is_empty(), "no node answers");
    Ok(known)
}

/// Returns whether the id of `entry` is now set aside for its address, as it may have been before.
async fn reserve(target: &Target, entry: &NodeEntry) -> Result<bool> {
    let (client_address, peer_address) = (entry.client.clone(), entry.peer.clone());
    let reservation = Reservation { node: entry.id, client_address, peer_address };
    let request =
        ChangeRequest { change: Some(Change::Reserve(reservation)), ..Default::default() };
    let call = async |node: NodeConnection| match node.admin().change(request.clone()).await {
        Err(status) if status.code() == Code::AlreadyExists => Ok(Response::new(false)),
        reply => reply.map(|it| it.map(|_| true)),
    };
    target.ask_any(&target.connect().await?, call).await
}

fn choose_id(
    named: Option<u32>,
    client: &str,
    file: &ClusterFile,
    known: &[NodeView],
) -> Result<u32> {
    let is_retired = |id| known.iter().any(|it| it.id == id && it.standing == "retired");
    let listed = file.nodes.iter().find(|node| node.client == client).map(|node| node.id);
    let joined = known.iter().find(|it| it.client_address == client && !is_retired(it.id));
    let ids = file.nodes.iter().map(|node| node.id).chain(known.iter().map(|it| it.id));
    let next = ids.max().unwrap_or(0).saturating_add(1);
    let id = named.or(listed).or(joined.map(|it| it.id)).unwrap_or(next);
    ensure!(!is_retired(id), "node {id} is retired; take it out of the file, and use another id");
    if let Some(holder) = known.iter().find(|it| it.id == id) {
        let is_same = known.iter().any(|it| it.id == id && it.client_address == client);
        ensure!(is_same, "the cluster has a node {id} already, at {}", holder.client_address);
    }
    Ok(id)
}

fn with_node(file: &ClusterFile, entry: NodeEntry) -> Result<ClusterFile> {
    let mut file = file.clone();
    file.nodes.push(entry);
    file.validate()?;
    Ok(file)
}

/// Adds to the text where it can, which keeps the operator's comments and layout.
fn append(path: &Path, file: &ClusterFile, entry: NodeEntry) -> Result<()> {
    let table = toml::to_string(&entry)?;
    let file = with_node(file, entry)?;
    let appended = format!("{}\n\n[[nodes]]\n{table}", fs::read_to_string(path)?.trim_end());
    let text = if ClusterFile::parse(&appended).is_ok() { appended } else { file.to_toml() };
    replace(path, &text).with_context(|| format!("cannot write {}", path.display()))
}

/// Leaves the old text or the new, whatever fails. No node can start without this file.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    // A rename would pay no heed to a file that may not be written.
    let old = File::options().write(true).open(&path)?.metadata()?;
    let draft = path.with_added_extension(format!("{:08x}.new", rand::random::<u32>()));
    let mut file = File::create_new(&draft)?;
    let mut write = || {
        // Only root may give a file away.
        fchown(&file, Some(old.uid()), Some(old.gid()))
            .or_else(|_| fchown(&file, None, Some(old.gid())))?;
        file.set_permissions(old.permissions())?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, &path)
    };
    write().inspect_err(|_| _ = fs::remove_file(&draft))?;
    File::open(path.parent().expect("a file is in a directory"))?.sync_all()
}
