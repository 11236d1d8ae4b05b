//! What a snapshot must wait for, if its group was stored before there were sums.

use super::adoption;
use crate::{
    Node,
    integrity::{
        peers::{self, is_destroyed, is_gone},
        survey::Survey,
    },
    snapshots::reading_head,
};
use parking_lot::Mutex;
use quillmark_control::View;
use quillmark_integrity::compat::adoption::{Vote, is_adopted, is_repair};
use quillmark_integrity::compat::confirmation::{Confirmation, by_operator, confirm};
use quillmark_ledger::{Adoption, ContentChecksum, Head};
use quillmark_model::{Data, GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_placement::NodeState;
use quillmark_replica::SnapshotOrder;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep};

/// How long a snapshot waits for a new leader's first entry of the present format.
const EARLY_TIMEOUT: Duration = Duration::from_secs(10);
const EARLY_POLL: Duration = Duration::from_millis(200);
const DISPUTED: &str =
    "it has no sums yet, and no other copy is equal to it: see `quillmark cluster mend --help`";

/// The surplus of each unadopted group that has had one confirmed in this incarnation.
#[derive(Default)]
pub(in crate::integrity) struct Confirmed {
    /// For its last snapshot.
    stated: Mutex<BTreeMap<GroupId, Option<ContentChecksum>>>,
    /// By an operator. The group may need a snapshot before it can commit that.
    accepted: Mutex<BTreeMap<GroupId, Adoption>>,
}

impl Confirmed {
    pub(in crate::integrity) fn accept(&self, group: GroupId, adoption: Adoption) {
        self.accepted.lock().insert(group, adoption);
    }
}

/// Has the group adopted if need be, or else its copy here confirmed. Says why `order` must wait, if it must.
pub(crate) async fn before_sending(
    node: &Node,
    group: GroupId,
    order: SnapshotOrder,
) -> Result<(), &'static str> {
    let view = || node.view.load_full().ok_or("there is no map");
    if order.is_move && retires_shelved_copy(node, &*view()?, group).await {
        return Err("the node that is being retired may have shelved a copy of its group");
    }
    let unadopted = || {
        reading_head(&node.state, group, || node.state.applied(group)).filter(|it| !is_adopted(it))
    };
    let Some(applied) = unadopted() else { return Ok(()) };
    if Head::of(&applied).is_none() {
        node.copies.verify_soon(group);
        return Err("its head is bad");
    }
    let until = Instant::now() + EARLY_TIMEOUT;
    // An urgent one is for a group that can commit nothing.
    while !order.is_urgent
        && adoption::attempt(node, group).await == Vote::Early
        && Instant::now() < until
    {
        sleep(EARLY_POLL).await;
    }
    let (Some(applied), view) = (unadopted(), view()?) else { return Ok(()) };
    let wanted = &view.assignment(group).ok_or("there is no such group")?.wanted;
    if !is_repair(group, &applied.membership, order.to, wanted, |id| is_gone(&view, id)) {
        return Err("its group moves only for repair until it is adopted");
    }
    let surplus = ask_others(node, &view, group, order.to).await?;
    node.copies.confirmed.stated.lock().insert(group, surplus);
    Ok(())
}

/// What a second copy was found to hold beyond its sums, before the group's last snapshot.
pub(crate) fn surplus(node: &Node, group: GroupId) -> Option<ContentChecksum> {
    *node.copies.confirmed.stated.lock().get(&group)?
}

async fn ask_others(
    node: &Node,
    view: &View,
    group: GroupId,
    to: ReplicaId,
) -> Result<Option<ContentChecksum>, &'static str> {
    let accepted = node.copies.confirmed.accepted.lock().get(&group).copied();
    let mut survey = Survey::take(node, group).await.ok_or("the sender has been removed")?;
    let given = accepted.and_then(|it| by_operator(&survey.own, it));
    if given.is_none() && node.copies.adoptions.is_known_to_differ(&survey) {
        return Err(DISPUTED);
    }
    let rule = |own: &_, others: &[_]| {
        given.map_or_else(|| confirm((group, to), own, others, |id| is_destroyed(view, id)), Ok)
    };
    match survey.decide(node, rule).await.unwrap_or(Confirmation::Awaited) {
        Confirmation::Given(surplus) => Ok(Some(surplus)),
        Confirmation::Waived(surplus) => {
            tracing::warn!(
                group,
                "a copy without sums goes unchecked, as no other can be compared"
            );
            Ok(surplus)
        }
        Confirmation::Awaited => {
            Err("it has no sums yet, and no second copy is here to confirm it")
        }
        Confirmation::Denied | Confirmation::Impossible => {
            node.copies.adoptions.note_dispute(&survey);
            Err(DISPUTED)
        }
    }
}

/// A shelved copy can be exported only beside a replica, which a retired node never has again.
async fn retires_shelved_copy(node: &Node, view: &View, group: GroupId) -> bool {
    let assignment = view.assignment(group).filter(|_| group != METADATA_GROUP);
    for &id in assignment.map_or(&[][..], |it| &it.leaving) {
        // A node that does not answer, as in a restart, has not said that it has none.
        let may_have_any = node.state.legacy().is_inherited() && !is_gone(view, id);
        if view.map().node(id.node()).is_some_and(|it| it.standing == NodeState::Retiring)
            && peers::describe(node, group, id).await.map_or(may_have_any, |it| it.shelved > 0)
        {
            return true;
        }
    }
    false
}
