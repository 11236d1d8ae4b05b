# One owner for a series of backups

**Status:** in use, in `backup/ownership.rs`.

## The problem

After `restore --take-over`, the old cluster could still back up first. Its backup became the latest, `restore` gave the stale ledger, and the new cluster was refused ([bug 577](bugs/577-replaced-cluster-takes-the-series-back.md)).
Bugs [20](bugs/20-backup-of-a-replacement.md), [138](bugs/138-abandoned-heir.md) and [169](bugs/169-overlapping-backups.md) had the same cause: ownership was inferred from the backups, and each fix added a rule to that inference.

## Options

Only the last was built. The others were judged by argument.

| Option | Verdict |
|---|---|
| Refuse the latest backup's cluster once that backup has another heir | A backup that was already running would still be completed, and hide the new cluster's. |
| One file that is overwritten | Two take-overs can cross, and a backup cannot show under which it began. |
| Empty files named by number and cluster | Two clusters can get one number. |
| **A fencing token: files `owners/N`, each made only if it is absent** | The highest names the owner, and each plan records its N. |

## The choice

A store that checks fencing tokens would refuse the old owner's writes. A bucket cannot, so the reader does: the latest backup is one of the highest N that has any.
A replaced cluster's backup that was running fails at its next check, and hides nothing even if it has written its manifest.

A rule of expiry may delete the old files. So the owner is found by listing them, and not by counting from 1, and the last plan stands in for them if all are gone.
A series that nobody has taken over has no such file, and keeps the earlier rule, with the `heirs/` that earlier releases wrote. The format of backups is unchanged but for that field of the plan.

## What is left

The command of an earlier release knows nothing of owners. Its backups cannot hide those of the owner from this release's `restore`, but its own `restore` goes by the earlier rule.
