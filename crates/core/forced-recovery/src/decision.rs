//! Decides what one group needs, from the logs of its surviving replicas.

use quillmark_model::{MapVersion, ReplicaId};
use quillmark_proto::{Survivor, Voters};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Decision {
    /// It needs no help.
    Alive,
    /// A member has not been heard about it.
    Unknown,
    /// It may yet elect a leader, and only then lose its majority. Reviving it now could fork it.
    Unsettled,
    /// It was revived from this replica, which alone can lead, but has yet to.
    Pending(u64),
    /// It can elect nobody, and this replica has the best log.
    Lost(u64),
    /// No survivor has any data.
    BeyondHelp,
}

/// The survivors of one group.
pub(crate) struct Group<'a> {
    pub(crate) survivors: &'a [&'a Survivor],
    /// A voter of a later version may exist, though no survivor's map lists it.
    pub(crate) newest_map: MapVersion,
    /// Unless the metadata group is lost, and with it every later map.
    pub(crate) may_have_later_maps: bool,
}

impl Group<'_> {
    pub(crate) fn decision(&self) -> Decision {
        let rank =
            |it: &Survivor| (end(it), self.can_lead(it), !it.is_condemned, u64::MAX - it.replica);
        let Some(&best) = self.survivors.iter().max_by_key(|it| rank(it)) else {
            return Decision::Alive;
        };
        let leaders: Vec<_> = self.survivors.iter().filter(|it| self.can_lead(it)).collect();
        let is_safe = |it: &Survivor| {
            let mut memberships = self.in_force(it).into_iter().chain(&it.latest);
            memberships.all(|voters| has_quorum(voters, |id| self.exists(id)))
        };
        let is_pending = |it: &Survivor| it.is_pending && is_sole_voter(it);
        if !leaders.is_empty()
            && is_safe(best)
            && leaders.iter().all(|it| is_safe(it) && !is_pending(it))
        {
            return Decision::Alive;
        }
        if self.survivors.iter().flat_map(|it| &it.members).any(|&id| self.find(id).is_none()) {
            return Decision::Unknown;
        }
        match leaders[..] {
            [] if best.last_index == 0 => Decision::BeyondHelp,
            [] => Decision::Lost(best.replica),
            [only] if only.replica == best.replica && is_pending(only) => {
                Decision::Pending(only.replica)
            }
            _ => Decision::Unsettled,
        }
    }

    /// Whether `candidate` could get the votes of a majority of the voters that it goes by.
    fn can_lead(&self, candidate: &Survivor) -> bool {
        let agrees =
            |id| self.exists(id) && self.find(id).is_none_or(|it| end(it) <= end(candidate));
        let wins = |voters: &Voters| votes(voters, candidate.replica) && has_quorum(voters, agrees);
        let has_forgotten = is_sole_voter(candidate) && candidate.is_below_floor;
        !has_forgotten && candidate.committed.iter().chain(self.in_force(candidate)).any(wins)
    }

    /// The voters that `survivor` goes by, or will once another voter has told it that they are committed.
    fn in_force<'a>(&self, survivor: &'a Survivor) -> Option<&'a Voters> {
        let is_told = |latest: &&Voters| {
            // A move that is called off returns to the voters from before it.
            let is_earlier = |it: &Survivor| {
                it.committed_epoch.is_some_and(|it| Some(it) < survivor.latest_epoch)
            };
            let knows = |it: &&Survivor| it.committed.as_ref() == Some(latest) && !is_earlier(it);
            self.survivors.iter().any(|it| knows(it) && votes(latest, it.replica))
        };
        survivor.latest.as_ref().filter(is_told).or(survivor.committed.as_ref())
    }

    fn exists(&self, replica: u64) -> bool {
        self.may_have_later_maps && ReplicaId(replica).version() > self.newest_map
            || self.survivors.iter().any(|it| it.members.contains(&replica))
    }

    fn find(&self, replica: u64) -> Option<&Survivor> {
        self.survivors.iter().copied().find(|it| it.replica == replica)
    }
}

/// The replica that a group was revived from, if it can neither serve nor hand its data to another. A
/// sound copy that is no further does not help, since a condemned leader gives nobody a vote.
pub(crate) fn condemned_last(survivors: &[&Survivor]) -> Option<u64> {
    let last = survivors.iter().filter(|it| is_sole_voter(it)).max_by_key(|it| end(it))?;
    let has_gone_on = |it: &&Survivor| end(it) > end(last) && !it.is_condemned;
    (last.is_condemned && !survivors.iter().any(has_gone_on)).then_some(last.replica)
}

/// Of two logs, the one with the later end wins an election.
fn end(survivor: &Survivor) -> (u64, u64) {
    (survivor.last_term, survivor.last_index)
}

fn is_sole_voter(survivor: &Survivor) -> bool {
    let is_alone = |it: &Voters| it.voters == [survivor.replica] && it.outgoing.is_empty();
    survivor.committed.as_ref().is_some_and(is_alone)
}

fn votes(voters: &Voters, replica: u64) -> bool {
    voters.voters.contains(&replica) || voters.outgoing.contains(&replica)
}

fn has_quorum(voters: &Voters, agrees: impl Fn(u64) -> bool) -> bool {
    let majority = |side: &[u64]| side.iter().filter(|&&id| agrees(id)).count() * 2 > side.len();
    majority(&voters.voters) && (voters.outgoing.is_empty() || majority(&voters.outgoing))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn voters(voters: &[u64], outgoing: &[u64]) -> Option<Voters> {
        Some(Voters { voters: voters.into(), outgoing: outgoing.into() })
    }

    /// Replicas 1 and 2 are left, and know of voters of whom the others are destroyed.
    fn survivor(replica: u64, (last_term, last_index): (u64, u64), of: &[u64]) -> Survivor {
        let (members, committed) = (vec![1, 2], voters(of, &[]));
        Survivor { replica, last_term, last_index, members, committed, ..Survivor::default() }
    }

    fn decision(survivors: &[&Survivor]) -> Decision {
        Group { survivors, newest_map: 1, may_have_later_maps: true }.decision()
    }

    #[test]
    fn the_best_log_goes_on_unless_it_still_has_a_majority() {
        let (longer, later) = (survivor(1, (2, 50), &[1, 3, 4]), survivor(2, (3, 40), &[2, 3, 4]));
        assert_eq!(decision(&[&longer, &later]), Decision::Lost(2));
        assert_eq!(decision(&[&longer, &survivor(2, (3, 40), &[1, 2, 4])]), Decision::Alive);
        let empty = |replica| Survivor { committed: None, ..survivor(replica, (0, 0), &[]) };
        assert_eq!(decision(&[&empty(1), &empty(2)]), Decision::BeyondHelp);
    }

    #[test]
    fn of_two_equal_logs_the_one_whose_copy_is_not_condemned_goes_on() {
        let condemned = Survivor { is_condemned: true, ..survivor(1, (2, 50), &[1, 3, 4]) };
        assert_eq!(decision(&[&condemned, &survivor(2, (2, 50), &[1, 3, 4])]), Decision::Lost(2));
        assert_eq!(decision(&[&condemned, &survivor(2, (2, 49), &[1, 3, 4])]), Decision::Lost(1));
    }

    #[test]
    fn a_laggard_that_knows_the_voters_from_before_a_move_cannot_tell_of_the_return_to_them() {
        let returning = Survivor {
            committed: voters(&[1, 2, 3], &[1, 3, 4]),
            latest: voters(&[1, 2, 3], &[]),
            latest_epoch: Some(9),
            ..survivor(1, (5, 14), &[])
        };
        let other =
            |end, epoch| Survivor { committed_epoch: Some(epoch), ..survivor(2, end, &[1, 2, 3]) };
        assert_eq!(decision(&[&returning, &other((3, 4), 1)]), Decision::Lost(1));
        assert_eq!(decision(&[&returning, &other((5, 14), 9)]), Decision::Alive);
    }

    #[test]
    fn nothing_is_revived_until_every_living_member_has_been_heard() {
        assert_eq!(decision(&[&survivor(1, (2, 50), &[1, 3, 4])]), Decision::Unknown);
    }

    #[test]
    fn a_group_that_can_still_elect_is_neither_revived_nor_called_alive_on_its_way_to_a_loss() {
        let latest = voters(&[2, 3, 4], &[1, 2, 3]);
        let joining = |id| Survivor { latest: latest.clone(), ..survivor(id, (2, 9), &[1, 2, 3]) };
        assert_eq!(decision(&[&joining(1), &joining(2)]), Decision::Unsettled);
        let joined = |id| Survivor { committed: latest.clone(), ..survivor(id, (3, 10), &[]) };
        assert_eq!(decision(&[&joined(1), &joined(2)]), Decision::Lost(1));
    }
}
