//! Five nodes that each reach only the two beside them.

use super::*;

/// A node, and the holders of the one group.
struct Place(NodeId, [NodeId; 3]);

fn reaches(one: NodeId, other: NodeId) -> bool {
    matches!(one.abs_diff(other), 0 | 1 | 4)
}

impl Routes for Place {
    fn own_node(&self) -> NodeId {
        self.0
    }

    fn holders(&self, _: GroupId) -> impl Iterator<Item = NodeId> {
        self.1.into_iter()
    }

    fn relays(&self) -> impl Iterator<Item = NodeId> {
        (1..=5).filter(|&it| reaches(self.0, it))
    }

    fn is_down(&self, node: NodeId) -> bool {
        node != 0 && !reaches(self.0, node)
    }

    fn observers(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        self.relays().filter(move |&it| it != node && reaches(it, node))
    }
}

/// Whether a step from `origin` is done before it is late. Only a holder that reaches the leader knows it.
fn is_done_in_time(origin: NodeId, holders: [NodeId; 3], leader: NodeId) -> bool {
    let (mut now, place) = (Moment(0), |node| Place(node, holders));
    // A relay's asker is the origin's tag.
    let mut nodes: [Calls<u64>; 6] = Default::default();
    nodes[origin as usize].begin((7, Request::default(), 0), (TIMEOUT, true), &place(origin), now);
    while now < Moment(0) + LATE_AFTER {
        let next = (0..).zip(&mut nodes).find_map(|(id, it)| Some((id, it.dispatches.pop()?)));
        let Some((from, Dispatch { to, step, is_relayed, .. })) = next else {
            now = now + TICK;
            (0..).zip(&mut nodes).for_each(|(id, it)| it.tick(&place(id), now));
            continue;
        };
        let (tag, hint) = (step.tag, if reaches(to, leader) { leader } else { 0 });
        if !reaches(from, to) {
            continue;
        }
        if is_relayed {
            nodes[to as usize].begin((7, step, tag), (TIMEOUT, false), &place(to), now);
            continue;
        }
        let reply = if to == leader { Reply::default() } else { Refusal::not_leader(hint).into() };
        nodes[from as usize].hear(to, Reply { tag, ..reply }, &place(from), now);
        if from != origin
            && let Some((tag, reply)) = nodes[from as usize].replies.pop()
        {
            nodes[origin as usize].hear(from, Reply { tag, ..reply }, &place(origin), now);
        }
    }
    nodes[origin as usize].replies.pop().is_some_and(|(_, reply)| reply.refusal().is_none())
}

#[test]
fn in_a_ring_a_step_reaches_any_leader_before_it_is_late() {
    for code in 0..125 {
        let holders @ [a, b, c] = [code / 25 + 1, code / 5 % 5 + 1, code % 5 + 1];
        if a == b || b == c || a == c {
            continue;
        }
        let has_majority =
            |&it: &NodeId| holders.iter().any(|&other| other != it && reaches(it, other));
        for leader in holders.into_iter().filter(has_majority) {
            for origin in 1..=5 {
                assert!(
                    is_done_in_time(origin, holders, leader),
                    "from {origin} to {leader} of {holders:?}"
                );
            }
        }
    }
}
