//! Carries out what the crate `integrity` decides.
//!
//! The `scrubber` slowly runs a `verification` of each of this node's copies. A copy that fails
//! goes to `repair`, which has it replaced, or else tries a `record_repair`. An operator can `mend`
//! what is left. A rule that needs the other members' `report`s gets them from a `survey`, as do
//! `spare` and the work in `compat`.
//!
//! None of this wakes a group, unless something is wrong with it.

mod acceptance;
pub(crate) mod compat;
pub(crate) mod mend;
pub(crate) mod peers;
mod proposal;
pub(crate) mod quarantine;
pub(crate) mod record_repair;
pub(crate) mod repair;
pub(crate) mod report;
mod scrubber;
pub(crate) mod spare;
mod survey;
mod undecodable;
mod verification;

use crate::Node;
use parking_lot::Mutex;
use quillmark_model::{GroupId, METADATA_GROUP};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};
use tonic::Status;

const POLL: Duration = Duration::from_millis(20);

/// What the parts of this module share.
pub(crate) struct Copies {
    /// The groups whose copies are to be verified out of turn.
    suspects: Mutex<BTreeSet<GroupId>>,
    /// Those whose copies may be about to be surrendered, once for each attempt.
    yielding: Mutex<Vec<GroupId>>,
    confirmed: compat::confirmation::Confirmed,
    checks: proposal::Checks,
    pub(crate) adoptions: compat::adoption::Adoptions,
}

impl Copies {
    pub(crate) fn new(adoptions: compat::adoption::Adoptions) -> Copies {
        let (suspects, yielding, confirmed, checks) = Default::default();
        Copies { suspects, yielding, confirmed, checks, adoptions }
    }

    /// It never waits, and may be called often.
    pub(crate) fn verify_soon(&self, group: GroupId) {
        self.suspects.lock().insert(group);
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    let (runtime, period) = (node.snapshots.runtime(), node.settings.scrub_every);
    runtime.spawn(repair::run(node.clone()));
    if !node.settings.adopts_late {
        runtime.spawn(compat::adoption::run(node.clone()));
    }
    if !period.is_zero() {
        runtime.spawn(scrubber::run(node.clone(), period));
    }
}

/// What an operator should know of this node's copies.
pub(crate) fn notices(node: &Node) -> Vec<String> {
    const MAX_NAMED: usize = 8;
    let damaged = node.state.marks().groups_marked(quillmark_store::Mark::Damaged);
    let condemned = node.state.marks().groups_marked(quillmark_store::Mark::Condemned);
    let lists = [
        (damaged, "its copies of these groups are damaged, and none has replaced them", "mend"),
        (condemned, "version 0.2 has condemned its copies of these groups", "mend"),
        (node.copies.adoptions.disputed(), "the copies of these groups differ", "mend"),
        (
            node.state.legacy().shelved_groups(),
            "it has shelved copies of these groups",
            "discard-shelved",
        ),
    ];
    let say = |(groups, trouble, command): (Vec<GroupId>, &str, &str)| {
        let name = |&group: &GroupId| match group {
            METADATA_GROUP => "metadata".into(),
            _ => group.to_string(),
        };
        let more = groups.len().checked_sub(MAX_NAMED + 1).map(|it| format!("{} more", it + 1));
        let names = Vec::from_iter(groups.iter().take(MAX_NAMED).map(name).chain(more)).join(", ");
        format!("{trouble}: {names}; see `quillmark cluster {command} --help`")
    };
    lists.into_iter().filter(|it| !it.0.is_empty()).map(say).collect()
}

fn check_group(node: &Node, group: GroupId) -> Result<(), Status> {
    let exists = group < node.settings.cluster.groups || group == METADATA_GROUP;
    exists.then_some(()).ok_or_else(|| Status::invalid_argument("there is no such group"))
}

fn refusal(group: GroupId, why: impl std::fmt::Display) -> Status {
    Status::failed_precondition(format!("group {group}: {why}"))
}

/// Runs `work` on the threads that may wait for the disk. Once begun it goes on, even if the caller leaves.
async fn in_background<T: Send + 'static>(
    node: &Node,
    work: impl Future<Output = Result<T, Status>> + Send + 'static,
) -> Result<T, Status> {
    let outcome = node.snapshots.runtime().spawn(work).await;
    outcome.map_err(|_| Status::unavailable("the node is stopping"))?
}

/// Whether `condition` holds within `time_limit`.
pub(crate) async fn comes_true(time_limit: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let until = Instant::now() + time_limit;
    while !condition() {
        if Instant::now() >= until {
            return false;
        }
        sleep(POLL).await;
    }
    true
}
