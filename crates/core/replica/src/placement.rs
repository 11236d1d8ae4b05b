//! What the view says of one group, looked up once for a turn.

use quillmark_model::{GroupId, IncarnationId, LeaderEligibility, ReplicaId, World};

/// A turn would otherwise search the map and the neighbours' states dozens of times.
#[derive(Debug, Clone, Copy)]
pub struct Placement {
    /// See [`World::own_replica`].
    pub(crate) own: Option<ReplicaId>,
    /// The map's three replicas, the preferred leader first, if the group is *stable*: it is not being moved,
    /// and all three are present and willing to lead.
    stable: Option<[(ReplicaId, IncarnationId); 3]>,
}

impl Placement {
    /// Looks it up.
    #[inline]
    pub fn of(group: GroupId, world: &impl World) -> Placement {
        let Some(assignment) = world.assignment(group) else {
            return Placement { own: None, stable: None };
        };
        let willing = |id| {
            let presence = world.presence(id)?;
            (presence.leader_eligibility == LeaderEligibility::Eligible)
                .then_some((id, presence.incarnation))
        };
        let stable = || match assignment.wanted[..] {
            [first, second, third] if assignment.moving.is_none() => {
                Some([willing(first)?, willing(second)?, willing(third)?])
            }
            _ => None,
        };
        Placement { own: world.own_in(assignment), stable: stable() }
    }

    /// The incarnation in which `replica` is present, if it belongs to a stable group. Otherwise
    /// the view must be asked.
    #[inline]
    pub(crate) fn incarnation_of(&self, replica: ReplicaId) -> Option<IncarnationId> {
        self.stable.as_ref()?.iter().find(|it| it.0 == replica).map(|it| it.1)
    }

    /// Whether the group is stable, and these are just its replicas.
    #[inline]
    pub(crate) fn is_stable_with(&self, voters: &[ReplicaId]) -> bool {
        let (Some([(a, _), (b, _), (c, _)]), &[one, two, three]) = (self.stable, voters) else {
            return false;
        };
        let is_wanted = |id| id == a || id == b || id == c;
        is_wanted(one) && is_wanted(two) && is_wanted(three)
    }

    /// Whether the group is stable, and should be led by `replica`.
    #[inline]
    pub(crate) fn prefers(&self, replica: ReplicaId) -> bool {
        self.stable.is_some_and(|[first, ..]| first.0 == replica)
    }
}
