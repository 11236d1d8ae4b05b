//! Damage to copies that no read reports, and the wait until the cluster has mended it.
//!
//! The same damage on two copies is beyond the guarantees, so a group is damaged on one node only
//! until that node's copy is gone.

use super::Nemesis;
use crate::clients::{nodes::CALL_LIMIT, nodes::briefly, routing::holders};
use anyhow::{Context, Result, ensure};
use quillmark_proto::{
    CopyReport, InjectFaultRequest, InspectCopyRequest,
    copy_report::{Finding, Standing},
    inspect_copy_request::Depth,
};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::{Instant, timeout_at};

const METADATA_GROUP: u64 = u64::MAX;
/// How many groups are drawn at a time. Those that the node does not hold are left out.
const DRAWS: usize = 24;

type Field = fn(&mut InjectFaultRequest) -> &mut Option<u64>;

const KINDS: [(&str, Field); 8] = [
    ("damage: keys added", |it| &mut it.alter_group),
    ("damage: bits flipped", |it| &mut it.garble_group),
    ("damage: outcomes cut short", |it| &mut it.malform_group),
    ("damage: keys dropped", |it| &mut it.drop_group),
    ("damage: overwrites lost", |it| &mut it.stale_group),
    ("damage: caches made wrong", |it| &mut it.miscache_group),
    ("damage: filters made wrong", |it| &mut it.misfilter_group),
    ("damage: heads made wrong", |it| &mut it.behead_group),
];

/// A copy that has been damaged.
#[derive(Clone, Copy)]
pub(super) struct Damaged {
    node: u32,
    /// Its replica's id and its own.
    name: (u64, u64),
}

impl Nemesis {
    /// Returns whether any copy was damaged.
    pub(super) async fn damage_copies(&mut self, id: u32) -> bool {
        let (run, mut count) = (self.run.clone(), 0);
        let Some(node) = run.nodes.get(id) else { return false };
        let mut groups: Vec<_> = (0..DRAWS).map(|_| run.heat.quiet(&mut self.random)).collect();
        groups.push(run.heat.hot(&mut self.random));
        groups.retain(|&group| holders(&run.routing.map(), group).contains(&id));
        groups.extend(self.random.random_ratio(1, 3).then_some(METADATA_GROUP));
        for group in groups {
            let &(kind, field) = KINDS.choose(&mut self.random).expect("there are kinds");
            let Ok(Some(copy)) = self.inspect_copy(id, group, Depth::Describe).await else {
                continue;
            };
            if self.is_damaged_elsewhere(group, id).await {
                continue;
            }
            let mut request = InjectFaultRequest::default();
            *field(&mut request) = Some(group);
            if briefly(node.admin().inject_fault(request)).await.is_ok() {
                run.note(format_args!("  {kind}: group {group}"));
                run.count(kind, 1);
                count += 1;
            }
            // It may have been replaced just before.
            let copy =
                self.inspect_copy(id, group, Depth::Describe).await.ok().flatten().unwrap_or(copy);
            self.damaged.insert(group, Damaged { node: id, name: (copy.replica, copy.copy) });
        }
        count > 0
    }

    /// Demands that each damaged copy is gone, or adds up. Asking for the proof is all that it does about it.
    pub(super) async fn check_mended(&mut self, end: Instant) -> Result<()> {
        let mut unmended = Vec::new();
        for (group, Damaged { node, name }) in self.damaged.clone() {
            let copy = match self.members.contains(&node) {
                true => self.prove_copy(node, group, end).await?,
                false => None,
            };
            match copy.filter(|it| (it.replica, it.copy) == name) {
                Some(it)
                    if (it.finding(), it.standing()) == (Finding::Sound, Standing::Serving) => {}
                Some(it) => unmended.push((node, group, it.standing(), it.finding(), it.index)),
                None => {
                    self.damaged.remove(&group);
                    self.run.note(format_args!(
                        "  node {node}'s damaged copy of group {group} is gone"
                    ));
                    self.run.count("damaged copies replaced or moved away", 1);
                }
            }
        }
        ensure!(
            unmended.is_empty(),
            "these nodes keep damaged copies of these groups: {unmended:?}"
        );
        Ok(())
    }

    /// A proof reads the whole copy, and hot groups grow throughout a run. So it may last until `end`.
    async fn prove_copy(&self, id: u32, group: u64, end: Instant) -> Result<Option<CopyReport>> {
        let node = self.run.nodes.get(id).context("a member has no address")?;
        let (request, began) =
            (InspectCopyRequest { group, depth: Depth::Prove.into() }, Instant::now());
        let report =
            timeout_at(end.max(began + CALL_LIMIT), node.admin().inspect_copy(request)).await;
        let took = began.elapsed();
        let report = report
            .with_context(|| format!("node {id} has not proved group {group} in {took:.1?}"))??;
        if took > CALL_LIMIT {
            self.run.note(format_args!("  node {id} took {took:.1?} to prove group {group}"));
        }
        Ok(Some(report.into_inner()).filter(|it| it.replica != 0))
    }

    async fn is_damaged_elsewhere(&self, group: u64, id: u32) -> bool {
        let Some(&Damaged { node, name }) = self.damaged.get(&group) else { return false };
        let copy = self.inspect_copy(node, group, Depth::Describe).await;
        node != id && !copy.is_ok_and(|copy| copy.is_none_or(|it| (it.replica, it.copy) != name))
    }

    async fn inspect_copy(&self, id: u32, group: u64, depth: Depth) -> Result<Option<CopyReport>> {
        let node = self.run.nodes.get(id).context("a member has no address")?;
        let request = InspectCopyRequest { group, depth: depth.into() };
        let report = briefly(node.admin().inspect_copy(request)).await?;
        Ok(Some(report).filter(|it| it.replica != 0))
    }
}
