//! What a node says of its copy, and what the rules ask of that.

use crate::{CopyReport, Finding, Standing};
use bytes::Bytes;
use quillmark_ledger::{Adoption, Head};
use quillmark_model::{Applied, ReplicaId, Replicas};

/// A rule's answer, unless it must first see some verifications.
pub type Ruling<T> = Result<T, Unverified>;

/// Have these copies verified, and ask again with their new reports. Leave out any that cannot be
/// verified.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Unverified(pub Replicas);

/// What the head alone says of a copy. Its node adds how it stands, and how far its log reaches.
pub fn describe(applied: &Applied) -> CopyReport {
    let (membership, head) = (&applied.membership, Head::of(applied));
    CopyReport {
        replica: applied.replica.0,
        copy: applied.copy.0,
        index: applied.position.index,
        voters: membership.members().filter(|&id| membership.votes(id)).map(|id| id.0).collect(),
        is_adopted: head.is_some_and(|it| it.is_whole()),
        has_receipt: head.is_some_and(|it| it.state_hash.is_some()),
        // Only the acceptance of a damaged copy adopts a group again.
        has_accepted_damage: head.is_some_and(|it| it.adoptions > 1),
        finding: head.map_or(Finding::Malformed, |_| Finding::Unread).into(),
        ..CopyReport::default()
    }
}

/// Whether the copy's head, or its verification, shows damage.
pub fn has_failed(report: &CopyReport) -> bool {
    matches!(report.finding(), Finding::Unsound | Finding::Malformed | Finding::Unreadable)
}

/// An adoption as it goes between nodes.
pub fn encode_adoption(adoption: Adoption) -> Bytes {
    postcard::to_stdvec(&adoption).expect("plain data always encodes").into()
}

/// The reverse, unless `bytes` are empty or malformed.
pub fn adoption_in(bytes: &[u8]) -> Option<Adoption> {
    postcard::from_bytes(bytes).ok()
}

pub(crate) fn demand_verification<'a>(
    reports: impl IntoIterator<Item = &'a CopyReport>,
) -> Ruling<()> {
    let unread = reports.into_iter().filter(|it| it.finding() == Finding::Unread);
    let unproved = Replicas::from_iter(unread.map(|it| ReplicaId(it.replica)));
    if unproved.is_empty() { Ok(()) } else { Err(Unverified(unproved)) }
}

/// Whether it votes, is in service, and nothing is known against it.
pub(crate) fn is_serving_voter(report: &CopyReport) -> bool {
    report.voters.contains(&report.replica)
        && report.standing() == Standing::Serving
        && !report.is_yielding
        && !has_failed(report)
}

/// How far the copy can come with no more entries than its replica has.
pub(crate) fn reach(report: &CopyReport) -> u64 {
    report.index.max(report.logged)
}

#[cfg(test)]
pub(crate) mod examples {
    use super::*;
    use quillmark_ledger::ContentChecksum;

    /// A voter of three on that node, at index 9, that is not verified.
    pub(crate) fn copy(node: u32) -> CopyReport {
        CopyReport {
            replica: id(node).0,
            index: 9,
            logged: 9,
            voters: [1, 2, 3].map(|it| id(it).0).into(),
            is_adopted: true,
            has_receipt: true,
            ..CopyReport::default()
        }
    }

    pub(crate) fn id(node: u32) -> ReplicaId {
        ReplicaId::new(node, 1)
    }

    pub(crate) fn found(finding: Finding, report: CopyReport) -> CopyReport {
        CopyReport { finding: finding.into(), ..report }
    }

    pub(crate) fn standing(standing: Standing, report: CopyReport) -> CopyReport {
        CopyReport { standing: standing.into(), ..report }
    }

    pub(crate) fn sound(node: u32) -> CopyReport {
        found(Finding::Sound, copy(node))
    }

    pub(crate) fn adoption(contents: u8) -> Adoption {
        let mut surplus = ContentChecksum::default();
        surplus.add(b"akey", &[contents]);
        Adoption { after: 0, surplus, trusted: None }
    }

    pub(crate) fn unadopted(node: u32) -> CopyReport {
        CopyReport { is_adopted: false, ..copy(node) }
    }

    pub(crate) fn original(node: u32, contents: u8) -> CopyReport {
        let adoption = encode_adoption(adoption(contents));
        found(Finding::Unadopted, CopyReport { adoption, ..unadopted(node) })
    }

    pub(crate) fn offspring(node: u32, contents: u8) -> CopyReport {
        CopyReport { copy: 5, ..original(node, contents) }
    }

    pub(crate) fn unproved<T>(nodes: &[u32]) -> Ruling<T> {
        Err(Unverified(nodes.iter().copied().map(id).collect()))
    }
}
