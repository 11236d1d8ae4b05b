# 198. A node whose client port nobody could reach went on leading

**Status:** fixed.

**Found by:** a tester of the clients, on real processes.

## How it showed

A firewall dropped the packets of one node's client port, and left its peer port alone. None of 12 writes to its group succeeded in 60 s, with two healthy members in reach.

## Cause

Fitness to lead was judged on the peer port alone. But redirects, forwarding and relays all end at the leader's client port.

## Fix

A node that cannot forward or relay a request, because its probe gets no answer, complains to that node over the peer link. A node that gets two complaints 3 s apart, and no call between them,
becomes unwilling to lead, as a drained one is (`liveness/client_port.rs`). It keeps its votes. The next call ends that, so the node that complained probes it until it answers.
A call is any request for an account, or any that names the cluster, [but for the scrubber's](216-scrubber-counts-as-a-caller.md). A supervisor's health check is neither.

Only a request that cannot be served starts this. An overloaded node is called all the time, and so is one whose firewall admits only clients. If all ports fail, no node has a request to complain of.

## Test

In `black_box/client_ports.rs`, these fail without the fix: `a_leader_whose_client_port_nobody_reaches_hands_over_until_it_is_reached` and `calls_to_the_only_client_port_that_is_left_are_served`.
The first also failed while nothing probed the node, which then never took its groups back. The coordinator's `client_ports.rs` has the cases in which a node must go on leading.

With a real firewall, the tester's staging took 105 writes of 105, and in another run the first succeeded 4.6 s after the cut. The term did not change while all client ports were closed to the nodes alone,
or while all were closed to everyone. Overload was not staged on real processes. The simulator has no client ports.

## Cost

- **Protocol.** One more note in protocol 7. A node of protocol 6 neither sends nor heeds it. Heartbeats call such a node drained, so that they keep their format.
- **Availability.** The groups still stop for about 5 s, and again after each restart of that node. A node that any client still reaches goes on leading, though other clients and the nodes cannot reach it.
- **Handovers.** Where the nodes cannot reach one another's client ports, an `Execute` at the wrong node fails as before, and can now have a leader that nobody calls hand over.
- **Probes.** A node that has missed another probes it about once a second, until it answers or retires.

## Review

A tester used a real firewall, on a heavily loaded machine. **Two cases stayed down, and are mended:** [short deadlines](213-short-deadlines-bring-no-complaint.md), and
[a drained node as the only other member](214-unreachable-leader-and-drained-member.md). The Python client's histories were checked, and no answer was wrong.

- The node handed over, and later took its groups back: with packets dropped or rejected, with TLS, beside one node of 670c927, and during a drain among five nodes.
  With two ports closed, then all three, then two others, the one node in reach led everything.
- No term changed under a flood of 69,000 connections, or when 99% of requests failed from overload. Neither those, nor pauses of 0.3 to 10 s, nor reloaded or revoked certificates made a node think itself unreachable.
- If both other nodes run 670c927, nobody complains, and the groups stay down as they did in that release.
- After the handover, `status` says "degraded" and names the node, `/healthz` succeeds, and `/readyz` fails.
- If all that complained have restarted, nothing probes the node. It leads again at the next call, which a request for any node's metrics brings.

With those mends, the two tests passed in 14 runs of 14, on one core shared with four busy loops. Moves by the rebalancer were not staged.
