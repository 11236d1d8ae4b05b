//! `quillmark cluster mend`
//!
//! Each node mends its own copy, and makes its own checks. This finds the copies, and says what came of them.

use crate::support::{confirm::confirm, exit, target::Target};
use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::join_all;
use quillmark_client::{Client, NodeConnection};
use quillmark_model::{METADATA_GROUP, ReplicaId};
use quillmark_proto::{
    CopyReport, InspectCopyRequest, InspectRequest, Inspection, MendReply, MendRequest,
    copy_report::{Finding, Standing},
    mend_request::Step,
};
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep};
use tonic::{Response, Status};

/// Long enough to read a copy that fills a disk. A node gives up a reading that stands still.
pub(super) const PATIENCE: Duration = Duration::from_secs(7 * 86_400);
const GRACE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Its number, or `metadata`
    #[arg(value_parser = parse_group)]
    group: u64,
    // Gains a group that can be moved and backed up again; there is nothing to measure. Off because the
    // copy's damage then passes for the truth. Turn it on only once a person has looked at that copy:
    // journal/50-mending.md.
    /// If no copy can be mended, take one as it is, with its damage
    #[arg(long)]
    accept: bool,
    /// The node whose copy is accepted [default: the leader, or the one that has come furthest]
    #[arg(long, requires = "accept")]
    node: Option<u32>,
    // Gains use from a script; there is nothing to measure. Off for the same reason.
    /// Do not ask first
    #[arg(long)]
    yes: bool,
}

fn parse_group(text: &str) -> Result<u64, &'static str> {
    match text {
        "metadata" => Ok(METADATA_GROUP),
        _ => text.parse().map_err(|_| "name a group by its number, or as `metadata`"),
    }
}

/// As the command takes it.
pub(super) fn name_of(group: u64) -> String {
    if group == METADATA_GROUP { "metadata".into() } else { group.to_string() }
}

struct Group<'a> {
    target: &'a Target,
    client: Client,
    group: u64,
}

/// By node. One that does not answer, or is out of touch with the group, has an empty report.
type Copies = BTreeMap<u32, CopyReport>;

pub(crate) async fn run(arguments: Arguments, target: &Target) -> Result<()> {
    let Arguments { group, accept, node, yes } = arguments;
    let client = target.connect_to_nodes().await?;
    let last = client.map().groups() - 1;
    ensure!(
        group <= last || group == METADATA_GROUP,
        "there is no group {group}: the last is {last}"
    );
    let group = Group { target, client, group };
    let copies = group.find().await?;
    match (accept, node) {
        (false, _) => group.borrow(&copies).await,
        (true, Some(node)) => group.accept(node, yes).await,
        (true, None) => group.accept(choose(&copies)?, yes).await,
    }
}

fn choose(copies: &Copies) -> Result<u32> {
    let shown = || copies.iter().filter(|(_, it)| it.index > 0);
    let leads = |it: &CopyReport| {
        it.leads && matches!(it.standing(), Standing::Serving | Standing::Damaged)
    };
    let best = shown().max_by_key(|(_, it)| (leads(it), it.index));
    let (&node, _) =
        best.context("no node is in touch with this group, so name one with --node")?;
    ensure!(
        shown().all(|(_, it)| it.is_adopted || it.standing() == Standing::Condemned),
        "this group has no sums yet, so nothing shows which copy is right: compare them \
         (`quillmark export --group --node`), and name one with --node"
    );
    Ok(node)
}

impl Group<'_> {
    /// The nodes that the map wants it on, and those of its voters, which may be leaving.
    async fn find(&self) -> Result<Copies> {
        let Group { target, client, group } = self;
        let mut next = match *group {
            METADATA_GROUP => target.ask_any(client, inspect).await?.metadata,
            _ => client.map().nodes_of(*group).to_vec(),
        };
        let mut copies = Copies::new();
        while !next.is_empty() {
            let request = InspectCopyRequest { group: *group, ..InspectCopyRequest::default() };
            let describe = async |node| {
                let report =
                    target.ask(client, node, async |it| it.admin().inspect_copy(request).await);
                (node, report.await.unwrap_or_default())
            };
            copies.extend(join_all(next.drain(..).map(describe)).await);
            next.extend(copies.values().flat_map(|it| &it.voters).map(|&id| ReplicaId(id).node()));
            next.retain(|node| !copies.contains_key(node));
        }
        Ok(copies)
    }

    async fn borrow(&self, copies: &Copies) -> Result<()> {
        let (name, furthest) = (name_of(self.group), copies.values().map(|it| it.index).max());
        let (mut has_sound, mut is_adopted) = (false, true);
        for &node in copies.keys() {
            match self.ask(node, Step::Borrow).await {
                Ok(reply) => {
                    println!("{}", describe(node, &reply));
                    let copy = reply.copy.unwrap_or_default();
                    has_sound |= copy.finding() == Finding::Sound
                        && copy.standing() != Standing::Condemned
                        && Some(copy.index.max(copy.logged)) >= furthest;
                    is_adopted &= copy.finding() != Finding::Unadopted;
                }
                Err(error) => eprintln!("Node {node}: {error:#}"),
            }
        }
        ensure!(
            has_sound || is_adopted,
            "group {name} has no sums yet. It gets them by itself if its copies are in service, and equal. Otherwise \
             compare them (`quillmark export --group {name} --node N`), and name the right one: \
             `quillmark cluster mend {name} --accept --node N`"
        );
        ensure!(
            has_sound,
            "no copy of group {name} that has all its writes is sound. Bring back any node that is \
             away. Otherwise restore a backup, or as a last resort take a copy with its damage: \
             `quillmark cluster mend {name} --accept`"
        );
        println!("Group {name} has a sound copy, which replaces any that is not.");
        Ok(())
    }

    async fn accept(&self, node: u32, yes: bool) -> Result<()> {
        let name = name_of(self.group);
        let stakes = format!(
            "Unless it can be mended, the copy of group {name} on node {node} will be taken as it is, \
             and will replace the others. Whatever is wrong in it will pass for right, so reconcile its \
             accounts afterwards."
        );
        confirm(&stakes, yes)?;
        let reply = self.ask(node, Step::Accept).await?;
        let copy = reply.copy.clone().unwrap_or_default();
        if copy.finding() != Finding::Sound {
            bail!(exit::unknown(anyhow!(
                "the copy on node {node} is in service, but group {name} has not taken it yet, and still \
                 may. If it has lost its majority, run `quillmark cluster recover`. Then give this \
                 command again"
            )));
        }
        println!("{}", describe(node, &reply));
        Ok(())
    }

    async fn ask(&self, node: u32, step: Step) -> Result<MendReply> {
        let request =
            MendRequest { group: self.group, step: step.into(), ..MendRequest::default() };
        // A node that hangs would otherwise be given as long as one that reads. One that has moved is
        // found by a later try.
        let until = Instant::now() + GRACE;
        while let Err(error) = self.target.ask(&self.client, node, inspect).await {
            ensure!(Instant::now() < until, error);
            sleep(RETRY_PAUSE).await;
        }
        let patient = self.target.with_timeout(PATIENCE);
        patient.order(&self.client, node, async |it| it.admin().mend(request).await).await
    }
}

async fn inspect(node: NodeConnection) -> Result<Response<Inspection>, Status> {
    node.admin().inspect(InspectRequest {}).await
}

fn describe(node: u32, reply: &MendReply) -> String {
    let is_condemned = reply.copy.as_ref().is_some_and(|it| it.standing() == Standing::Condemned);
    let outcome = match reply.copy.as_ref().map(CopyReport::finding) {
        _ if reply.is_accepted => "has been accepted as it is",
        Some(Finding::Sound) if reply.borrowed > 0 => {
            &format!("has been mended, with {} records from the others", reply.borrowed)
        }
        Some(Finding::Sound) => "is sound",
        Some(Finding::Unadopted) if is_condemned => "can be read, but version 0.2 has condemned it",
        Some(Finding::Unadopted) => "can be read, and has no sums",
        Some(Finding::Unreadable) => "cannot be read",
        _ => "is damaged, and nothing that the others have mends it",
    };
    format!("The copy on node {node} {outcome}.")
}
