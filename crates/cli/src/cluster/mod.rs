//! `quillmark cluster`. Its submodules are its actions, and the other commands that run or inspect
//! nodes.

mod add;
pub(super) mod certs;
mod destroyed;
mod follow;
pub(super) mod history;
pub(super) mod init;
mod intents;
mod mend;
pub(super) mod move_groups;
pub(super) mod node;
mod proofs;
mod reach;
mod recover;
mod safe_to_stop;
mod shelf;
pub(super) mod slow;
pub(super) mod status;
mod stranded;
pub(super) mod survey;
mod trust;
pub(super) mod up;
mod upgrade;

use crate::support::{confirm::confirm, target::Target};
use anyhow::Result;
use follow::{Goal, follow};
use quillmark_model::ReplicaId;
use quillmark_proto::{
    ChangeRequest, CondemnRequest, LeaderZones, change_request::Change, condemn_request::Step,
};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    action: Action,
    // Gains the time that the change takes, which was not measured. Off so that success means that
    // the change is done, and a retired node may be switched off. Turn it on to begin several
    // changes at once, and then run `cluster wait`: journal/34-health.md.
    /// Return once the change is recorded; the cluster carries it out regardless
    #[arg(long, global = true)]
    no_wait: bool,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List a new node in the file given by --cluster, and follow it as it takes its share
    Add(add::Arguments),
    /// Hand a node's leaderships to others, so that it can be stopped for maintenance
    Drain {
        /// The node's id
        node: u32,
    },
    /// Undo a drain
    Resume {
        /// The node's id
        node: u32,
    },
    /// Move every replica off a node, then refuse it for good
    Retire {
        /// The node's id
        node: u32,
    },
    /// Start no more moves, except repairs and your own
    PauseRebalancer,
    /// Undo pause-rebalancer
    ResumeRebalancer,
    /// Have the groups led from these zones, such as those near the clients
    ///
    /// Other zones still lead a group while these cannot.
    PreferLeaders {
        /// The preferred zones, which replace any that were named before
        #[arg(value_name = "ZONE", required_unless_present = "anywhere")]
        zones: Vec<String>,
        /// Prefer no zone, and even the leaders out again
        #[arg(long, conflicts_with = "zones")]
        anywhere: bool,
    },
    /// Serve without the absent disks, on your word that no running disk has gone back in time
    ///
    /// The absent disks may still return. If a running disk was restored or cloned, or has lost what it
    /// had synced, acknowledged writes may be lost.
    TrustDisks {
        // Gains use from a script; there is nothing to measure. Off because a false word can lose
        // acknowledged writes. Turn it on only once a person knows the disks' past, and never on a
        // timer: journal/83-trusted-disks.md.
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Declare a node's absent disk gone for good, so that no group waits for it
    ///
    /// That disk can never return. If another disk has meanwhile lost a write that only the two of
    /// them held, the write is lost.
    Destroyed(destroyed::Arguments),
    /// Revive the groups that have lost most of their disks, from the copy that is left
    ///
    /// Declare those disks destroyed first. The latest writes of those groups may be missing.
    Recover {
        // Gains use from a script; there is nothing to measure. Off because recovery can lose
        // acknowledged writes. Turn it on only once a person has decided on that:
        // journal/32-forced-recovery.md.
        /// Do not ask first
        #[arg(long)]
        yes: bool,
        // Gains a ledger that can be read and backed up; there is nothing to measure. Off because the
        // cluster can never be repaired afterwards. Turn it on once mending that copy has not
        // helped: journal/bugs/231-last-map-is-unreadable.md.
        /// If the metadata group's last copy cannot be used, go on without that group for good
        #[arg(long)]
        without_metadata: bool,
    },
    /// List the undecided transactions that no group can end, and complete or undo them
    ///
    /// They wait for a group that has no copy left, or that can no longer tell how they ended. It asks
    /// before it changes anything.
    Intents(stranded::Arguments),
    /// Mend a group that has no sound copy, with records from its other copies
    ///
    /// A copy that then adds up to its sums is right. Nodes try this by themselves too.
    Mend(mend::Arguments),
    /// Delete the replaced copies of version 0.2 that a node has shelved
    ///
    /// They may be the last with some right values, so look at them first: `quillmark export --shelved`.
    DiscardShelved {
        /// The node's id
        node: u32,
        // Gains use from a script; there is nothing to measure. Off because a shelved copy may be
        // the only one with the right values. Turn it on only once a person has compared them:
        // journal/bugs/98-laggard-gets-a-damaged-copy.md.
        /// Do not ask first
        #[arg(long)]
        yes: bool,
    },
    /// Raise the cluster's version, once every node runs the new build
    ///
    /// Until then each node can go back to its earlier build. Afterwards none can.
    Upgrade,
    /// Check that these nodes, or a whole zone, can be stopped now
    ///
    /// Exits 0 if every group that they hold would keep a majority, and all its other copies have
    /// caught up and hear each other. A node that is down elsewhere is no obstacle unless it shares a group with them.
    SafeToStop(safe_to_stop::Arguments),
    /// Wait until it is safe to stop any node: every group serves, has caught up, and is not moving
    ///
    /// It also waits until a node that is retiring has given up its replicas.
    Wait,
}

pub(crate) async fn run(Arguments { action, no_wait, target }: Arguments) -> Result<()> {
    target.refuse_tenant()?;
    let (change, goal) = match action {
        Action::Add(arguments) => {
            let entry = add::list_node(arguments, &target).await?;
            (None, Some(Goal::Joined(entry.id, entry.client)))
        }
        Action::Drain { node } => (Some(Change::Drain(node)), Some(Goal::Drained(node))),
        Action::Resume { node } => (Some(Change::Resume(node)), Some(Goal::Resumed(node))),
        Action::Retire { node } => {
            shelf::check_empty(&target, node).await?;
            if !no_wait {
                follow::check_not_paused(&target, node).await?;
            }
            (Some(Change::Retire(node)), Some(Goal::Retired(node)))
        }
        Action::PauseRebalancer => (Some(Change::PauseRebalancer(true)), None),
        Action::ResumeRebalancer => (Some(Change::PauseRebalancer(false)), None),
        Action::PreferLeaders { zones, anywhere } => {
            (Some(Change::PreferLeaders(LeaderZones { zones })), (!anywhere).then_some(Goal::Led))
        }
        Action::Destroyed(arguments) => return destroyed::run(arguments, &target).await,
        Action::TrustDisks { yes } => return trust::run(yes, no_wait, &target).await,
        Action::Recover { yes, without_metadata } => {
            return recover::run(yes, without_metadata, &target).await;
        }
        Action::Intents(arguments) => return stranded::run(arguments, &target).await,
        Action::Mend(arguments) => return mend::run(arguments, &target).await,
        Action::DiscardShelved { node, yes } => return discard_shelved(node, yes, &target).await,
        Action::Upgrade => return upgrade::run(&target, no_wait).await,
        Action::SafeToStop(arguments) => return safe_to_stop::run(arguments, &target).await,
        Action::Wait => (None, Some(Goal::Settled)),
    };
    let version = match change {
        Some(change) => record(&target, change).await?,
        None => 0,
    };
    match goal {
        Some(goal) if !no_wait => follow(&target, goal, version).await,
        _ => Ok(()),
    }
}

async fn discard_shelved(node: u32, yes: bool, target: &Target) -> Result<()> {
    let client = target.connect().await?;
    let stakes = format!(
        "All shelved copies on node {node} will be deleted. If their groups' present copies are \
         damaged, nothing but a backup will have the right values."
    );
    confirm(&stakes, yes)?;
    // Any replica of that node will do, and keeps another at its address from obeying.
    let (replica, step) = (ReplicaId::new(node, 1).0, Step::DiscardShelved.into());
    let request = CondemnRequest { replica, step, ..<_>::default() };
    target.order(&client, node, async |it| it.admin().condemn(request).await).await.map(drop)
}

/// Returns the version of the map that holds the change. Several nodes may be asked, and each
/// passes it on for some seconds, so all the copies have one id.
pub(crate) async fn record(target: &Target, change: Change) -> Result<u64> {
    let version = record_quietly(target, change).await?;
    println!("Recorded in map version {version}.");
    Ok(version)
}

pub(crate) async fn record_quietly(target: &Target, change: Change) -> Result<u64> {
    let (client, id) = (target.connect().await?, rand::random::<[u8; 16]>().to_vec().into());
    let request = ChangeRequest { change: Some(change), id, ..Default::default() };
    let reply =
        target.ask_any(&client, async |node| node.admin().change(request.clone()).await).await?;
    Ok(reply.map_version)
}
