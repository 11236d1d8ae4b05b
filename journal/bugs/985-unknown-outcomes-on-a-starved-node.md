# 985. A node that ran in fits let in writes that it could not answer in time

**Status:** fixed, for a node that can still keep up as a follower. The tests are `a_node_that_runs_in_fits_lets_in_no_more_than_it_can_answer_in_time`,
`the_gaps_between_a_slow_nodes_answers_do_not_pass_for_spare_room`, `a_widened_window_closes_as_soon_as_its_delay_nears_the_deadlines` and `a_lane_takes_on_no_work_for_a_while_after_a_long_round`.

**Found by:** [twelve virtual machines](../340-probing-at-short-delays.md), where 147,000 writes were late or of unknown outcome on nodes whose hosts took a third of their time.

## Cause

Four ways led round the gateway's concurrency limit when a node ran only part of the time. The widest was the exemption for groups with low request rates, which had no bound.

## Fix

Answers now pay for exemptions, and the other three ways are closed. [Entry 390](../390-admission-on-a-starved-node.md) has the trace and the runs.
