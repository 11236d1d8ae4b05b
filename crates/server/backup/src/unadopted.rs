//! Groups whose sums leave out what was stored before there were any. No copy of those can prove
//! itself, but what it holds beyond its sums never changes. So any other copy can confirm that
//! *surplus*, at any later moment, however busy the group is.

use crate::{
    Reader,
    walk::{Ended, Step, Walk},
};
use anyhow::Result;
use quillmark_proto::{ReadGroupsRequest, WantedGroup};

const COPIES: usize = 3;

/// The walk's next step. A reading of an unadopted group ends only if it is confirmed, and is
/// otherwise treated as one that has failed its proof.
pub(crate) async fn next_confirmed(walk: &mut Walk<'_>) -> Result<Option<Step>> {
    Ok(match walk.next().await? {
        Some(Step::End(ended)) if !is_confirmed(walk.reader, &ended).await? => {
            Some(walk.reject(ended))
        }
        step => step,
    })
}

/// Whether the reading has no surplus, or one that its group could adopt. A copy's offspring has its damage
/// too, so that takes two independent copies, or all.
pub(crate) async fn is_confirmed(reader: &Reader, ended: &Ended) -> Result<bool> {
    let Some(surplus) = ended.revision.surplus else { return Ok(true) };
    let request = ReadGroupsRequest {
        groups: vec![WantedGroup { known_sum: None, ..ended.wanted }],
        first_hash: u64::MAX,
        names_only: true,
        proves_names: true,
        ..<_>::default()
    };
    let mut walk = Walk::new(reader, request, None).besides([(ended.wanted.group, ended.node)]);
    let (mut alike, mut independent) = (1, usize::from(ended.revision.is_independent));
    while let Some(step) = walk.next().await? {
        let Step::End(other) = step else { continue };
        match other.revision.surplus {
            Some(found) if found != surplus => drop(walk.reject(other)),
            Some(_) => {
                alike += 1;
                independent += usize::from(other.revision.is_independent);
                if independent >= 2 || alike >= COPIES {
                    return Ok(true);
                }
                walk.read_elsewhere(other.wanted, other.node);
            }
            // It has been adopted meanwhile, and a new reading can be proved.
            None => return Ok(false),
        }
    }
    Ok(false)
}
