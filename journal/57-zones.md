# Zones are kept apart whatever brought them together

**Status:** in use.

**Problem.** Six nodes got three zones by a rolling restart. The zones reached the map, but 72 of 120 groups still had two replicas in one zone after
7 minutes, and `status` said healthy. The rebalancer ran only while a flag in the map said that it had work, and a new zone did not set it.
`"A"`, `"a "` or no zone on one node of six left 26 of 120 groups in the same state, with no warning.

**Choice.** The census counts the groups on each set of three nodes, so whether any is crowded costs a look at a few sets for each node. The rebalancer
asks that at every step. `status` gets its counts in the same way. A new zone also sets the flag, so that shares are evened out afterwards.

| Option | Why not |
|---|---|
| Only set the flag when a zone changes | A map whose zones were changed before would stay crowded, and so would any that got there in another way. |
| Look at every span at each step | A fragmented map has 200,000, and there are three steps a second. |
| Refuse a file in which only some nodes have a zone | `cluster add` without `--zone` writes such files, and their nodes would no longer start. |
| Guess at misspellings by their likeness | `rack-1` and `rack-2` are more alike than `east` and `eats`. A misspelt zone makes the sizes differ, which deserves a warning anyway. |
| Call a cluster degraded if a zone's loss would stop groups | With two zones `/readyz` and `cluster wait` would never succeed, and so no rolling restart could be made. |

Case and surrounding spaces are ignored. Taking two zones for one can only part more replicas.

**Figures.** In the planner's test, naming three zones on six nodes with 1,200 groups moves at most 5% more than the 720 replicas that must move.

**Limits.** A misspelling that leaves the zones equal in size shows only in the table of nodes. A group stays crowded if parting it would undo an operator's move,
and `status` then says so.
