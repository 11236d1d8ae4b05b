//! Groups whose sums leave out what was stored before there were any. No copy of those can prove
//! itself, but what it holds beyond its sums never changes. So any other copy can confirm that
//! *surplus*, at any later moment, however busy the group is.

use crate::{
    Reader,
    reader::range_reader::{Ended, RangeReader, Step},
};
use anyhow::Result;
use quillmark_proto::{ReadGroupsRequest, WantedGroup};

const COPIES: usize = 3;

/// The range reader's next step. A reading of an unadopted group ends only if it is confirmed, and
/// is otherwise treated as one that has failed its proof.
pub(crate) async fn next_confirmed(range_reader: &mut RangeReader<'_>) -> Result<Option<Step>> {
    Ok(match range_reader.next().await? {
        Some(Step::End(ended)) if !is_confirmed(range_reader.reader, &ended).await? => {
            Some(range_reader.reject(ended))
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
    let mut range_reader =
        RangeReader::new(reader, request, None).besides([(ended.wanted.group, ended.node)]);
    let (mut alike, mut independent) = (1, usize::from(ended.revision.is_independent));
    while let Some(step) = range_reader.next().await? {
        let Step::End(other) = step else { continue };
        match other.revision.surplus {
            Some(found) if found != surplus => drop(range_reader.reject(other)),
            Some(_) => {
                alike += 1;
                independent += usize::from(other.revision.is_independent);
                if independent >= 2 || alike >= COPIES {
                    return Ok(true);
                }
                range_reader.read_elsewhere(other.wanted, other.node);
            }
            // It has been adopted meanwhile, and a new reading can be proved.
            None => return Ok(false),
        }
    }
    Ok(false)
}
