//! Reading a run of groups in order, from whichever replicas can serve them.

use crate::{Pieces, Reader, Repository, pack::pack};
use anyhow::{Result, bail};
use futures::{StreamExt, future::join_all};
use quillmark_proto::{ReadGroupsRequest, WantedGroup, piece::Kind};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Instant,
};
use tonic::{Code, Status};

/// How often a group may be begun anew after an attempt that got somewhere. Without a bound, a bad
/// block in the middle of every copy would be tried for ever.
const MAX_SETBACKS: u32 = 8;

/// What comes next in a walk.
pub(crate) enum Step {
    /// A piece of this group.
    Piece(u64, Kind),
    /// The group under way starts again, perhaps as of a later moment. Its pieces so far are void.
    Restart(u64),
}

pub(crate) struct Walk<'a> {
    reader: &'a Reader,
    /// What each call asks for, but for its groups.
    request: ReadGroupsRequest,
    /// Where blocks go, if the request has a destination.
    repository: Option<Repository>,
    /// The groups that have not ended, each with the node that was asked for it.
    groups: VecDeque<(WantedGroup, u32)>,
    /// By group, the nodes to ask only if no other answers.
    avoided: BTreeMap<u64, Vec<u32>>,
    /// By group, the node whose copy has differed from an earlier reading.
    dissenters: BTreeMap<u64, u32>,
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
}

impl Trouble {
    /// Notes a failure, and returns since when there has been nothing else.
    fn note_failure(&mut self) -> Instant {
        if mem::take(&mut self.has_advanced) && self.setbacks < MAX_SETBACKS {
            (self.since, self.setbacks) = (None, self.setbacks + 1);
        }
        *self.since.get_or_insert_with(Instant::now)
    }
}

impl<'a> Walk<'a> {
    pub(crate) fn new(
        reader: &'a Reader,
        mut request: ReadGroupsRequest,
        repository: Option<Repository>,
    ) -> Walk<'a> {
        let groups = mem::take(&mut request.groups).into_iter().map(|group| (group, 0)).collect();
        let (avoided, dissenters, calls, parts, direct, trouble) = Default::default();
        Walk {
            reader,
            request,
            repository,
            groups,
            avoided,
            dissenters,
            calls,
            parts,
            direct,
            trouble,
        }
    }

    pub(crate) fn avoiding(self, avoided: BTreeMap<u64, Vec<u32>>) -> Walk<'a> {
        Walk { avoided, ..self }
    }

    /// Asks a third node for each group, given those that have been read, of which the last differs.
    /// The choice decides what is stored, so only a failure to send that very group counts against a node.
    pub(crate) fn settling(self, avoided: BTreeMap<u64, Vec<u32>>) -> Walk<'a> {
        let dissenters = avoided.iter().filter_map(|(&group, it)| Some((group, *it.last()?)));
        Walk { dissenters: dissenters.collect(), avoided, ..self }
    }

    pub(crate) async fn next(&mut self) -> Result<Option<Step>> {
        if self.calls.is_empty() {
            self.call_nodes().await;
        }
        let Some(&(WantedGroup { group, .. }, node)) = self.groups.front() else { return Ok(None) };
        let began = Instant::now();
        let piece = self.calls.get_mut(&node).expect("every group's node was called").next().await;
        // A node that kept the call alive for so long was at work, if only on comparing its copy.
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
        match kind {
            Ok(Some(mut kind)) => {
                self.trouble.has_advanced = true;
                if let Kind::End(revision) | Kind::Unchanged(revision) = &mut kind {
                    revision.node = node;
                    self.groups.pop_front();
                    self.trouble = Trouble::default();
                }
                Ok(Some(Step::Piece(group, kind)))
            }
            failure => {
                let status = failure.err().unwrap_or_else(|| Status::unavailable("it hung up"));
                self.recover(group, node, status).await?;
                Ok(Some(Step::Restart(group)))
            }
        }
    }

    async fn call_nodes(&mut self) {
        let mut shares = BTreeMap::<u32, Vec<WantedGroup>>::new();
        for (wanted, node) in &mut self.groups {
            let avoided = self.avoided.get(&wanted.group).map_or(&[][..], Vec::as_slice);
            *node = match self.dissenters.contains_key(&wanted.group) {
                true => self.reader.least_avoided(wanted.group, avoided),
                false => self.reader.node_for(wanted.group, avoided),
            };
            shares.entry(*node).or_default().push(*wanted);
        }
        let is_direct = |node: &u32| !self.reader.relayed.lock().contains_key(node);
        self.direct = shares.keys().copied().filter(is_direct).collect();
        let Walk { reader, request, repository, direct, .. } = &*self;
        let calls = shares.into_iter().map(|(node, groups)| async move {
            let destination = request.destination.clone().filter(|_| direct.contains(&node));
            let asked = ReadGroupsRequest { groups, destination, ..request.clone() };
            let pieces = reader.open(node, asked).await;
            match repository.clone().zip(request.destination.as_ref()) {
                Some((repository, to)) => (node, pack(pieces, repository, to.backup.clone(), None)),
                None => (node, pieces),
            }
        });
        self.calls = join_all(calls).await.into_iter().collect();
    }

    /// Ends every call, so that the rest is shared out anew.
    async fn recover(&mut self, group: u64, node: u32, status: Status) -> Result<()> {
        self.calls.clear();
        let reason = status.message();
        match status.code() {
            Code::PermissionDenied | Code::Unimplemented => bail!("node {node} refused: {reason}"),
            Code::FailedPrecondition => {
                // Finding that out is progress, and happens once for each node.
                if self.direct.contains(&node) {
                    self.trouble.since = None;
                }
                self.reader.relayed.lock().entry(node).or_insert_with(|| reason.into());
            }
            _ => {
                self.reader.note_failure(node);
                self.pass_turn(group, node);
            }
        }
        if !self.reader.pause_to_retry(self.trouble.note_failure()).await {
            bail!(
                "no replica could send group {group}; the last one tried was on node {node}: {reason}"
            );
        }
        // If the group has moved, this is redirected, and that has the client fetch the map.
        self.reader.barrier(group).await.map(drop)
    }

    /// In a dispute the other nodes take turns, and the dissenter joins them only once they have failed
    /// for a whole timeout.
    fn pass_turn(&mut self, group: u64, failed: u32) {
        let Some(&dissenter) = self.dissenters.get(&group) else { return };
        let is_early = self.trouble.since.is_none_or(|since| since.elapsed() < self.reader.timeout);
        let avoided = self.avoided.entry(group).or_default();
        avoided.push(failed);
        avoided.extend(is_early.then_some(dissenter));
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
