# 265. A reinstated copy that lags behind a condemned one does not serve

**Status:** fixed by [proved copies](../49-copies.md). Nobody names a copy to reinstate. A stopped copy resumes by itself unless another has come as far. The test is `two_copies_that_stopped_at_different_entries_serve_every_write_once_the_third_is_lost`.

The rest is as it was written for version 0.2, when its status was: open.

**Found by:** a tester of the operator's tools.

## How it showed

`keep-copy` on a busy group condemned two copies, a few entries apart. The kept disk was lost, and both other nodes restarted. `keep-copy --reinstate` on the copy that was behind exited 0, and 45 s after its restart the group was still stopped, in 3 runs of 3. With the copy that was further, it served in 13 s. A developer then saw it in 1 run of 3: the group stayed stopped at 5 entries behind, and served twice at 2 behind. Where it had stayed stopped, it served 10 s after the other copy was reinstated too. No lost write or wrong answer was seen.

## Cause

A condemned replica takes no more entries. So between two verdicts on a busy group, the other two members commit writes that the first one's log lacks. Once the kept disk is lost, only the second holds them.
It keeps them in memory or in its spool, and would pass them on. But a restart empties both, and drops from the log whatever the copy has applied. They are then in the condemned copy alone, which goes to nobody.

That member leads, since its log is the longer, and can bring the reinstated one neither entries nor a snapshot. The reinstated one cannot be elected, and must not be: it lacks acknowledged writes.

On real nodes the group stayed stopped whenever the reinstated replica's *log* ended before the other's *copy*, in 5 runs of 5, once by a single entry. It served in both runs in which the log reached that far.
`status --group` shows neither figure. Its index also counts entries that a condemned copy has passed over, which is why a copy that seemed to lag sometimes served.

## Fix

There is none. Once the entries are gone, the group can only serve from the further copy, which is what reinstating that one does, or lose acknowledged writes. So a cure must keep the entries.

**That was tried, and failed.** In about 30 lines, the store pruned no entries of a copy with a stored verdict, and a condemned replica loaded its applied entries again at a start.
On three real nodes, with the reinstated log 40 to 135 entries short:

| | The group served |
|---|---|
| Without the change | in 0 runs of 4 |
| With it, and no checkpoint before the restarts | in 6 of 6 |
| With it, and 330 MB written to another group first, which is more than lies between two checkpoints | in 0 of 3 |

The entries that matter are applied *before* the verdict, and the checkpointer prunes them as it goes. Only the log's own files still have them, until the next checkpoint, and a cluster in use makes one long before an operator acts.
The change would also let a condemned replica hold up to 256 MiB of entries in memory and in its checkpoint, on a disk that may be full. It was not kept.

These were not built:

- **Prune no entry that some member lacks.** Every group's durable log would then grow while a member is away, which the spool exists to avoid.
- **Give the verdicts in another order.** Whichever copy stops first falls behind the other.
- **Refuse.** That would take the last resort away where it works, as it does until the further copy's node restarts. No call tells which entries a replica can still send, so an exact refusal needs a new field.

The command now warns, before it asks, if it sees a condemned copy that is further, and names its node (`cli/src/cluster/lagging_copy.rs`). That cures nothing. It costs one more timeout if a node of the group is silent.

## Test

`known-issues/plain/reinstated_copy_lags.py` is expected to fail. It makes up to six attempts, since the bug does not show in each.

`a_reinstated_copy_gets_the_writes_that_it_lacks_from_a_condemned_members_log` shows the case that works. `a_reinstated_copy_does_not_serve_without_writes_that_only_a_condemned_copy_holds` shows that the group waits
and loses nothing, and that it serves every write once the other copy is reinstated too.

## Review

A tester read the warning (bf6c0088), and ran nothing. It only asks, comes before the confirmation, and cannot make the command fail. It compares the right copies.
Its absence proves nothing: it is silent if either node does not answer, or if the map does not list that node for the group. A unit test checks the comparison, but no test demands that the warning be printed.
