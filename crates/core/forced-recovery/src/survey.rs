//! One round of answers, and whether it is fit to decide anything by.

use quillmark_model::{Disk, DiskId, GroupId, MapVersion, NodeId};
use quillmark_proto::{DiskName, KnownDisk, Survivor, Survivors};
use std::collections::{BTreeMap, BTreeSet};

/// Why the command cannot go on for now.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Obstacle {
    #[error("no node answers")]
    Silence,
    #[error(
        "disk {id} of node {node} does not answer, and may have a better copy; bring it back, or if \
         it runs at a new address, add that to --address; only if it is gone for good, run \
         `quillmark cluster destroyed {node} --disk {id}` first",
        id = .0.id,
        node = .0.node
    )]
    Away(Disk),
    #[error("two processes run on disk {} of node {}; stop one of them for good", .0.id, .0.node)]
    Twins(Disk),
    #[error("node {0} has not heard of every destroyed disk; check its links to the other nodes")]
    Uninformed(NodeId),
    #[error("node {0} does not have the newest map; check its links to the other nodes")]
    Behind(NodeId),
    #[error("the map of node {0} does not record the destroyed disks; see `quillmark status`")]
    Unrecorded(NodeId),
    #[error(
        "the metadata group has not voided the feed's cursors, and no group is revived before that; \
         check the links between the nodes, and give this command again"
    )]
    Cursors,
    #[error("{0} groups were not revived; see `quillmark status`")]
    Groups(usize),
}

pub(crate) struct Survey<'a> {
    /// Those of the disks that are not destroyed, nor retired with an old map.
    pub(crate) answers: BTreeMap<Disk, &'a Survivors>,
    /// One with the newest map.
    pub(crate) newest: &'a Survivors,
    pub(crate) destroyed: BTreeSet<Disk>,
    /// Each with the disk that holds it.
    pub(crate) groups: BTreeMap<GroupId, Vec<(Disk, &'a Survivor)>>,
}

impl<'a> Survey<'a> {
    pub(crate) fn new(all: &'a [Survivors]) -> Result<Survey<'a>, Obstacle> {
        let known = all.iter().flat_map(|answer| &answer.disks);
        let destroyed: BTreeSet<_> = known.filter(|it| it.destroyed).map(disk_of).collect();
        let (mut answers, mut groups) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let living = || all.iter().filter(|it| !destroyed.contains(&named(it.disk)));
        let latest = living().max_by_key(|it| it.map_version).ok_or(Obstacle::Silence)?;
        // A retired node is given no later map. It holds nothing, so it counts as if it had exited already.
        let is_left_behind = |answer: &Survivors| {
            let has_retired = |it: &KnownDisk| it.name == answer.disk && !it.current && !it.listed;
            answer.map_version < latest.map_version && latest.disks.iter().any(has_retired)
        };
        for answer in living().filter(|it| !is_left_behind(it)) {
            let disk = named(answer.disk);
            match answers.insert(disk, answer) {
                Some(other) if other.boot != answer.boot => return Err(Obstacle::Twins(disk)),
                Some(_) => continue,
                None => {}
            }
            for survivor in &answer.survivors {
                groups.entry(survivor.group).or_default().push((disk, survivor));
            }
        }
        let newest = answers.values().copied().max_by_key(|it| it.map_version);
        Ok(Survey { newest: newest.ok_or(Obstacle::Silence)?, answers, destroyed, groups })
    }

    /// Demands an answer from each disk of the newest map that `counts`, unless it is destroyed.
    pub(crate) fn require(&self, counts: impl Fn(&KnownDisk) -> bool) -> Result<(), Obstacle> {
        let mut needed = self.newest.disks.iter().filter(|it| counts(it)).map(disk_of);
        let away = needed.find(|it| !self.destroyed.contains(it) && !self.answers.contains_key(it));
        away.map_or(Ok(()), |disk| Err(Obstacle::Away(disk)))
    }

    /// Demands that each node has `version` or later, and shuts out every destroyed disk.
    pub(crate) fn require_informed(&self, version: MapVersion) -> Result<(), Obstacle> {
        self.forbid(|answer| answer.map_version < version, Obstacle::Behind)?;
        let is_news = |it: &KnownDisk| !it.destroyed && self.destroyed.contains(&disk_of(it));
        self.forbid(|answer| answer.disks.iter().any(is_news), Obstacle::Uninformed)
    }

    pub(crate) fn require_recorded(&self) -> Result<(), Obstacle> {
        let is_unrecorded = |it: &KnownDisk| it.destroyed && !it.recorded;
        self.forbid(|answer| answer.disks.iter().any(is_unrecorded), Obstacle::Unrecorded)
    }

    /// Demands that every node has the newest map, and can get no other.
    pub(crate) fn require_agreement(&self) -> Result<(), Obstacle> {
        self.forbid(
            |it| it.map_version < self.newest.map_version || it.is_editing,
            Obstacle::Behind,
        )
    }

    fn forbid(
        &self,
        is_amiss: impl Fn(&Survivors) -> bool,
        obstacle: fn(NodeId) -> Obstacle,
    ) -> Result<(), Obstacle> {
        let amiss = self.answers.iter().find(|(_, answer)| is_amiss(answer));
        amiss.map_or(Ok(()), |(disk, _)| Err(obstacle(disk.node)))
    }
}

fn disk_of(known: &KnownDisk) -> Disk {
    named(known.name)
}

fn named(name: Option<DiskName>) -> Disk {
    let DiskName { node, id } = name.unwrap_or_default();
    Disk { node, id: DiskId(id) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_with_an_old_map_is_waited_for_unless_it_has_retired() {
        for (current, listed) in [(true, true), (true, false), (false, true), (false, false)] {
            let name = |node| Some(DiskName { node, id: 1 });
            let known = KnownDisk { name: name(2), current, listed, ..KnownDisk::default() };
            let answers = [
                Survivors { disk: name(1), map_version: 19, disks: vec![known], ..<_>::default() },
                Survivors { disk: name(2), map_version: 17, ..<_>::default() },
            ];
            let survey = Survey::new(&answers).unwrap();
            let obstacle = (current || listed).then_some(Obstacle::Behind(2));
            assert_eq!(survey.require_informed(19).err(), obstacle);
            assert_eq!(survey.require_agreement().err(), obstacle);
        }
    }
}
