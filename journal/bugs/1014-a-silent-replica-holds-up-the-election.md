# 1014. The metadata group elects nobody, though three of its members run and hear each other

**Status:** open. The cause is inferred from the trace and the code, and no experiment has confirmed it. No answer was wrong.

**Found by:** seed 803008835, which fails with "groups … are not repaired". It fails at 53658a08, 2ea74c48 and e3c0a442, and passes at d687ddc9.
The runs at d687ddc9 and 53658a08 part at line 950 of the trace, early in the run. That suggests a changed course, but does not rule out a regression from a61e5ee4, which lies between them.

## What the trace shows

| Second | Event in the metadata group |
|---|---|
| 9.5 | A disaster takes nodes 4 and 6, and `recover` completes. Node 6 later gets a new replica. |
| 14.1 | Node 5 is rolled back. The failure names its disk, whose repair needs a leader. |
| 15.6 | Node 1 leads term 4, commits entry 49 and appends entry 50. Those who know that 49 is committed ask only nodes 1, 2 and 6 for votes. |
| 21.1 | Node 3 has applied only 48, and asks nodes 1, 2, 5 and 6. It wins term 5 and sends an entry 50 of its own, which nobody acknowledges. |
| 22.5 | Node 3 restarts. It stays unvouched for the group, and sends no further message in it. |
| 24.1 | Nodes 2 and 6 restart, and are soon vouched for. |
| To 268 | Nodes 1, 2 and 6 ask for pre-votes. Node 1's log ends at entry 50 of term 4, and it refuses the other two, whose logs are shorter. They never answer node 1. |

## What is inferred

Entry 49 removed node 3. When nodes 2 and 6 restarted they still counted it as a member, and it reported entry 50 of term 5 as [its position](../../docs/internals/restarts.md#the-normal-case).
They help no log that is behind that (`is_below_floor` in `replica/member/receive.rs`), which fits their silence towards node 1. Asking node 3 again does not help, since it still holds the entry.
So the only log that reaches the position belongs to a replica that is silent and removed.

## What was not traced

- The reported positions and the content of entry 49. The trace prints neither.
- Why node 3 stays unvouched. Nodes 5 and 7 do too.
- Whether the forced recovery, the rollback or the damage to this group's copies is needed, and whether a data group can end up the same way.
- Whether stopping node 3, restarting nodes 2 and 6, or `cluster trust-disks` ends it.
