//! Reading a run of groups in order, each from a replica that can serve it and passes its proof.

use crate::{
    Pieces, Reader, Repository,
    error::Final,
    repository::{difference::Bases, pack::pack},
};
use anyhow::{Result, bail};
use futures::{StreamExt, future::join_all};
use quillmark_proto::{
    Block, Extent, ReadGroupsRequest, Refusal, Revision, WantedGroup, piece::Kind, refusal::Reason,
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Instant,
};
use tonic::{Code, Status};

/// How often a group may be begun anew after an attempt that got somewhere. Without a bound, a bad
/// block in the middle of every copy would be tried for ever.
const MAX_SETBACKS: u32 = 8;
/// After so many failures each of a group's copies has had its turn.
const COPIES: u32 = 3;

/// What comes next in a range. Blocks and extents may be wrong until their group has ended.
pub(crate) enum Step {
    Block(Block),
    Extent(Extent),
    End(Ended),
    /// The group still has the fingerprint that was known.
    Unchanged(u64, Revision),
    /// The group under way starts again. Its pieces so far are void.
    Restart,
    /// The same, since they were of a copy that could not be proved. That is not asked again.
    Unproved(u64, Revision),
    /// No copy of the group is left that may be asked and answers. The range reader goes on with
    /// the next.
    Abandoned(u64),
}

/// A group that has been read to its end.
pub(crate) struct Ended {
    pub(crate) wanted: WantedGroup,
    pub(crate) node: u32,
    pub(crate) revision: Revision,
}

pub(crate) struct RangeReader<'a> {
    pub(crate) reader: &'a Reader,
    /// What each call asks for, but for its groups.
    request: ReadGroupsRequest,
    /// Where blocks go, if the request has a destination.
    repository: Option<Repository>,
    /// The groups that have not ended, each with the node that was asked for it, if any could be.
    groups: VecDeque<(WantedGroup, Option<u32>)>,
    /// By group, the nodes that are not to be asked. Only a group that is in here can be abandoned.
    excluded: BTreeMap<u64, Vec<u32>>,
    is_hasty: bool,
    calls: BTreeMap<u32, Pieces>,
    /// The parts that have been found in the repository.
    parts: BTreeSet<String>,
    /// The nodes that were asked to store their own blocks.
    direct: BTreeSet<u32>,
    trouble: Trouble,
}

/// How the group under way has fared.
#[derive(Default)]
struct Trouble {
    /// The first failure since an attempt last got somewhere.
    since: Option<Instant>,
    /// Whether the present attempt has.
    has_advanced: bool,
    setbacks: u32,
    failures: u32,
}

impl Trouble {
    /// Notes a failure, and returns since when there has been nothing else.
    fn note_failure(&mut self) -> Instant {
        self.failures += 1;
        if mem::take(&mut self.has_advanced) && self.setbacks < MAX_SETBACKS {
            (self.since, self.setbacks) = (None, self.setbacks + 1);
        }
        *self.since.get_or_insert_with(Instant::now)
    }
}

impl<'a> RangeReader<'a> {
    pub(crate) fn new(
        reader: &'a Reader,
        mut request: ReadGroupsRequest,
        repository: Option<Repository>,
    ) -> RangeReader<'a> {
        let groups = mem::take(&mut request.groups).into_iter().map(|it| (it, None)).collect();
        request.checks_restore = reader.is_restoring();
        let (excluded, is_hasty, calls, parts, direct, trouble) = Default::default();
        RangeReader {
            reader,
            request,
            repository,
            groups,
            excluded,
            is_hasty,
            calls,
            parts,
            direct,
            trouble,
        }
    }

    /// Reads each of these groups from any node but the one beside it.
    pub(crate) fn besides(self, nodes: impl IntoIterator<Item = (u64, u32)>) -> RangeReader<'a> {
        let excluded = nodes.into_iter().map(|(group, node)| (group, vec![node])).collect();
        RangeReader { excluded, ..self }
    }

    /// Asks a node for no more of those groups once it has failed, or if it has failed lately.
    pub(crate) fn hasty(mut self) -> RangeReader<'a> {
        let avoided = self.reader.avoided();
        self.excluded.values_mut().for_each(|nodes| nodes.extend(&avoided));
        RangeReader { is_hasty: true, ..self }
    }

    /// The group under way, and the node that sends it.
    pub(crate) fn source(&self) -> Option<(u64, u32)> {
        self.groups.front().and_then(|&(wanted, node)| Some((wanted.group, node?)))
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Step>> {
        if self.calls.is_empty() {
            self.call_nodes().await;
        }
        let Some(&(wanted, node)) = self.groups.front() else { return Ok(None) };
        let Some(node) = node else { return Ok(Some(self.end(Step::Abandoned(wanted.group)))) };
        let began = Instant::now();
        let piece = self.calls.get_mut(&node).expect("every group's node was called").next().await;
        // A node that kept the call alive for so long was at work, if only on proving its copy.
        self.trouble.has_advanced |= began.elapsed() > 2 * self.reader.timeout;
        let mut kind = piece.transpose().map(|piece| piece?.kind);
        // What a node has written to may not be the repository, as when its mount has gone.
        if let (Ok(Some(Kind::Extent(extent))), Some(repository)) = (&kind, &self.repository)
            && !self.parts.contains(&extent.part)
        {
            match repository.check_part(extent).await {
                Ok(()) => drop(self.parts.insert(extent.part.clone())),
                Err(error) => kind = Err(Status::failed_precondition(format!("{error:#}"))),
            }
        }
        let kind = match kind.and_then(|it| it.ok_or_else(|| Status::unavailable("it hung up"))) {
            Ok(kind) => kind,
            Err(status) => {
                self.recover(wanted.group, node, status).await?;
                return Ok(Some(Step::Restart));
            }
        };
        self.trouble.has_advanced = true;
        if let Kind::End(it) | Kind::Unchanged(it) | Kind::Refuted(it) = &kind
            && self.request.cut.is_some()
            && !self.request.checks_restore
        {
            self.reader.check_restore_edits(it.restore_edits)?;
        }
        Ok(Some(match kind {
            Kind::Block(block) => Step::Block(block),
            Kind::Extent(extent) => Step::Extent(extent),
            Kind::End(revision) => self.end(Step::End(Ended { wanted, node, revision })),
            Kind::Unchanged(revision) => self.end(Step::Unchanged(wanted.group, revision)),
            Kind::Surveyed(_) => bail!("node {node} has sent a survey that was not asked for"),
            Kind::Refuted(revision) => {
                self.groups.pop_front();
                self.reject(Ended { wanted, node, revision })
            }
        }))
    }

    /// Forgets the group's failures, since its caller has got further than ever, and will go on from there.
    pub(crate) fn note_progress(&mut self) {
        self.trouble = Trouble::default();
    }

    /// Has the group that has just ended read again, from another node.
    pub(crate) fn reject(&mut self, Ended { wanted, node, revision }: Ended) -> Step {
        // A node with one bad copy may have many, and each costs every call.
        self.reader.note_failure(node);
        self.read_elsewhere(wanted, node);
        Step::Unproved(wanted.group, revision)
    }

    /// The same, with nothing held against `node`.
    pub(crate) fn read_elsewhere(&mut self, wanted: WantedGroup, node: u32) {
        self.excluded.entry(wanted.group).or_default().push(node);
        self.groups.push_front((wanted, None));
        self.calls.clear();
        self.trouble = Trouble::default();
    }

    fn end(&mut self, step: Step) -> Step {
        self.groups.pop_front();
        self.trouble = Trouble::default();
        step
    }

    async fn call_nodes(&mut self) {
        let mut shares = BTreeMap::<u32, Vec<WantedGroup>>::new();
        for (wanted, node) in &mut self.groups {
            let excluded = self.excluded.get(&wanted.group).map_or(&[][..], Vec::as_slice);
            *node = self.reader.node_for(wanted.group, excluded);
            if let Some(node) = node {
                shares.entry(*node).or_default().push(*wanted);
            }
        }
        let is_direct = |node: &u32| !self.reader.relayed.lock().contains_key(node);
        self.direct = shares.keys().copied().filter(is_direct).collect();
        let RangeReader { reader, request, repository, direct, .. } = &*self;
        let calls = shares.into_iter().map(|(node, groups)| async move {
            let destination = request.destination.clone().filter(|_| direct.contains(&node));
            // What a node has stored comes as extents, and is not compared again.
            let bases = groups.iter().map(|it| it.base.filter(|_| destination.is_none())).collect();
            let asked = ReadGroupsRequest { groups, destination, ..request.clone() };
            let pieces = reader.open(node, asked).await;
            match repository.clone().zip(request.destination.as_ref()) {
                Some((repository, to)) => {
                    let bases = Bases { index: to.base_index.clone(), groups: bases };
                    (node, pack(pieces, repository, (to.backup.clone(), bases), None))
                }
                None => (node, pieces),
            }
        });
        self.calls = join_all(calls).await.into_iter().collect();
    }

    /// Ends every call, so that the rest is shared out anew.
    async fn recover(&mut self, group: u64, node: u32, status: Status) -> Result<()> {
        self.calls.clear();
        let (reason, is_nodes_fault) =
            (status.message(), status.code() != Code::FailedPrecondition);
        if status.code() == Code::OutOfRange {
            bail!(Final(Refusal::new(Reason::TooOld, format!("node {node} refused: {reason}"))));
        } else if let Code::PermissionDenied | Code::Unimplemented = status.code() {
            bail!("node {node} refused: {reason}");
        } else if is_nodes_fault {
            self.reader.note_failed_copy(group, node);
        } else {
            // Finding that out is progress, and happens once for each node.
            if self.direct.contains(&node) {
                self.trouble.since = None;
            }
            self.reader.relayed.lock().entry(node).or_insert_with(|| reason.into());
        }
        if self.is_hasty {
            self.excluded.values_mut().for_each(|nodes| nodes.push(node));
            return Ok(());
        }
        let has_time = self.reader.pause_to_retry(self.trouble.note_failure()).await;
        if let Some(excluded) = self.excluded.get_mut(&group).filter(|_| is_nodes_fault) {
            let mut awaited_in_vain = self.reader.awaited_in_vain.lock();
            awaited_in_vain.extend((!has_time).then_some(node));
            excluded.extend(awaited_in_vain.get(&node));
        } else if !has_time {
            bail!(
                "no replica could send group {group}; the last one tried was on node {node}: {reason}"
            );
        }
        if self.trouble.failures < COPIES {
            return Ok(());
        }
        // If the group has moved, this is redirected, and that has the client fetch the map.
        self.reader.barrier(group).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn a_fault_after_progress_within_a_group_is_given_the_full_time_but_not_for_ever() {
        let long_ago = Instant::now() - Duration::from_secs(1);
        let mut trouble = Trouble { since: Some(long_ago), ..Trouble::default() };
        assert_eq!(trouble.note_failure(), long_ago);
        for setbacks in 0..=MAX_SETBACKS {
            (trouble.since, trouble.has_advanced) = (Some(long_ago), true);
            assert_eq!(trouble.note_failure() > long_ago, setbacks < MAX_SETBACKS);
        }
    }
}
