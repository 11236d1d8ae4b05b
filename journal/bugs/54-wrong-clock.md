# 54. One wrong clock stops that node's groups, or runs writes late, and nothing reports it

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

A node whose clock was 30 s behind ran writes that were sent 20 s after their deadline. With a clock 10 s ahead, or 120 s behind, its groups took no write while `status` exited 0.

## Cause

Deadlines were judged by one node's clock alone, and nothing compared that with another.

## Fix

A heartbeat carries its sender's wall clock, and names the receiver's last heartbeat and how long that was held. That bounds the sender's clock from both sides, whatever
the delay was. A clock that is not known to within 0.4 s counts only if it is certainly far off, so a pause, a queue or a crowded machine can raise no alarm (`liveness/clocks.rs`).

A node that is over 1 s from most of the clocks that it hears goes by theirs: as leader, at its client port, when it forwards or lists, and in the metadata group. It keeps that time by its monotonic
clock, so a wall clock that goes back is not followed even for a moment. One that steps ahead may be a machine that wakes, and is believed until a new round trip says otherwise.
After 2 s the node hands its groups over, and keeps voting. [The manual](../../docs/operating/troubleshoot.md#a-clock-is-wrong) says how that shows.

Handing over alone would not do: the node would still refuse what it should forward, and would run writes late until it had handed over, or whenever it had to lead.

What remains:

- A clock that jumps ahead is believed for a round trip of heartbeats, in which sound requests can get `EXPIRED`.
- A machine that was frozen with both its clocks is behind until it hears its peers.
- Where most of the clocks that a node hears are wrong alike, the right ones give way. Where two nodes start together, disagree, and no third is heard, each is believed, and both are reported.

## Test

`a_node_whose_clock_jumps_runs_nothing_late_and_hands_its_groups_over` and `a_node_that_starts_with_a_wrong_clock_runs_nothing_late` in the simulator, and
`a_node_whose_clock_is_wrong_goes_by_the_others_and_health_says_so` with real processes. `liveness/tests/clocks.rs` has delays, pauses, sleep, ties, and clocks that jump together.

## Cost

Up to about 25 bytes in each heartbeat, as part of protocol 5. A look at the view and the monotonic clock for each call and each slice of a batch, which was not measured.
`/healthz` may have more lines after its `ok`. The Rust client's options have a `clock`.

## Review

**Broken in two ways,** both at a node's start: see [bug 115](115-wrong-clock-is-believed-at-a-start.md).

- No false alarm or wrong correction was found. `right_clocks_stay_right_through_any_mix_of_delays_pauses_sleep_and_restarts` tries 3,600 faults on two to five nodes, with one-way delays of up to 9 s.
  The simulator now demands of every turn that a node goes by its own clock unless clocks have differed, and never by a time that none has shown.
- A wrong correction could not run a write twice, since a group refuses every deadline whose outcomes it has forgotten.
- `cluster wait` waits and names the node, which is now tested. `promtool test rules deploy/alerts.test.yml` passes.
- `status` and `/healthz` name the node and still pass. That is right: they say whether every group can serve, and every group can.
- Since [bug 110](110-empty-node-dies-unnoticed.md) a node without replicas has heartbeats too: `a_node_without_replicas_goes_by_the_other_clocks_and_is_named`.
