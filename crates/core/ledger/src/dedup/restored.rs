//! A backup holds no outcomes, so a restored cluster has forgotten those of its last writes before their time.
//!
//! That is so in every group, even one to which the restore has written nothing. So the map holds their
//! latest deadline, and the whole cluster is one [epoch](super::epoch).

use super::{NEAR_MICROS, epoch::Epoch};
use crate::Step;
use quillmark_model::ClusterId;
use quillmark_proto::{Refusal, Request};
use xxhash_rust::xxh3::xxh3_64;

const RESTORED: &str =
    "the cluster was just restored, and lacks the ids of writes with this deadline";

/// The answer to a client's `request`, if it may be a write of the backup, whose deadlines end at `until`.
///
/// Those long before that had passed, so clocks that go back cost no more than a minute's writes.
#[inline]
pub fn refuse_if_restored(request: &Request, until: u64, cluster: ClusterId) -> Option<Refusal> {
    until.checked_sub(request.deadline_unix_micros).filter(|&it| until > 0 && it <= NEAR_MICROS)?;
    refuse_unless_issued(request, cluster)
}

#[cold]
fn refuse_unless_issued(request: &Request, cluster: ClusterId) -> Option<Refusal> {
    let id = request.request_id[..].try_into().ok()?;
    let epoch = Epoch::numbered(xxh3_64(&cluster.0.to_le_bytes()));
    let may_have_run =
        request.writes() && Step::bytes_in(request).is_none() && !epoch.has_issued(&id);
    may_have_run.then(|| Refusal {
        message: RESTORED.into(),
        ..Refusal::forgotten(&epoch.id_in_place_of(&id))
    })
}
