//! Which copy of each group a backup takes, since any one may be damaged.
//!
//! What only one node has read is compared with another's copy by the next backup. If a copy differs
//! from an earlier reading of the same history, either may be the damaged one, so a third decides.

use crate::{
    Reader, Repository,
    copies::is_same_history,
    walk::{Step, Walk},
};
use anyhow::Result;
use quillmark_proto::{Extent, ReadGroupsRequest, Revision, WantedGroup, piece::Kind};
use std::{collections::BTreeMap, mem};

/// What a node has made of one group.
pub(crate) struct Reading {
    pub(crate) revision: Revision,
    /// `None` if it has the contents that were known.
    pub(crate) extents: Option<Vec<Extent>>,
}

/// Reads `groups` for the backup of that `id`.
pub(crate) async fn take(
    reader: &Reader,
    repository: &Repository,
    id: &str,
    mut groups: Vec<WantedGroup>,
) -> Result<BTreeMap<u64, Reading>> {
    let walk = |groups| {
        let destination = Some(repository.destination(id));
        let request = ReadGroupsRequest { groups, destination, ..<_>::default() };
        Walk::new(reader, request, Some(repository.clone()))
    };
    let unconfirmed = groups.iter().filter_map(|&WantedGroup { group, min_version, known }| {
        let known = known.filter(|it| it.second_origin == 0 && it.version == min_version)?;
        Some((group, vec![known.node]))
    });
    let unconfirmed = BTreeMap::from_iter(unconfirmed);
    let mut readings = collect(walk(groups.clone()).avoiding(unconfirmed.clone())).await?;

    let disputed = groups.iter().filter_map(|&WantedGroup { group, known, .. }| {
        let (known, found) = (known?, readings[&group].revision);
        let differs = is_same_history(known, found) && known.checksum != found.checksum;
        differs.then_some((group, [known.node, found.node]))
    });
    let disputed = BTreeMap::from_iter(disputed);
    groups.retain(|it| disputed.contains_key(&it.group));
    readings.extend(collect(walk(groups).settling(&disputed)).await?);

    // A restart gives a copy a new origin but keeps its damage, so no node confirms its own reading.
    // Older backups name no node.
    for (group, nodes) in unconfirmed {
        let found = &mut readings.get_mut(&group).expect("every group was read").revision;
        let may_be_own = nodes.contains(&found.node) || nodes.contains(&0);
        if may_be_own && reader.client.map().nodes_of(group).len() > 1 {
            found.second_origin = 0;
        }
    }
    Ok(readings)
}

async fn collect(mut walk: Walk<'_>) -> Result<BTreeMap<u64, Reading>> {
    let (mut readings, mut extents) = (BTreeMap::new(), Vec::new());
    while let Some(step) = walk.next().await? {
        match step {
            Step::Piece(_, Kind::Extent(extent)) => extents.push(extent),
            Step::Piece(group, Kind::End(revision)) => {
                let extents = Some(mem::take(&mut extents));
                readings.insert(group, Reading { revision, extents });
            }
            Step::Piece(group, Kind::Unchanged(revision)) => {
                readings.insert(group, Reading { revision, extents: None });
            }
            Step::Piece(_, Kind::Block(_)) => unreachable!("the walk stores every block"),
            Step::Restart(_) => extents.clear(),
        }
    }
    Ok(readings)
}
