# Facts about the whole ledger live in the map

**Status:** built. Restores and acceptances are recorded from cluster version 10. The rest needs no new version.

## The problem

"A restore is unfinished", "the past has changed" and "history is kept so long" were true only if one command made every call, and asked a node that was up to date. Eight bugs came of that: 289, 298, 299, 301, 302, 309, 350 and 351.

## The choices

None of the losing options was built, so their numbers are counts and not measurements.

| Choice | Why | What lost |
|---|---|---|
| A node asks the metadata group for its version, and waits for that map | One read round, of a kind that 0.3.0 answers too. Any number of callers share it, and rounds are 100 ms apart. | The newest map among the nodes that answer `Now`: an edit is committed before any of them has stored it. An edit that changes nothing: a write and a new map everywhere, for each question. |
| The map counts the beginnings and ends of restores, and each command names the count that it saw | A command that was paused, and overtaken, cannot put a live cluster back into a restore. A cut can tell that a whole restore fell within it. | A flag can do neither. |
| A node refuses a cut or a stream only once its map is confirmed | A command just after `restore` does not fail on a node that is a moment behind. The usual path asks nobody. | Confirming for every cut and stream makes them all depend on the metadata group. |
| Doubt is stored as a setting that is a century and a nanosecond longer | The bytes are those of version 9, and a node of 0.3.0 reads them as a setting under which nothing is due. | A new field protects nobody until `cluster upgrade`. |
| One rise of the count, after the loss and before the revival | A lost group commits nothing and closes no time, so a later cursor covers nothing that the revival takes back. | Keeping the feed shut until the command ends: after the last leap there is no metadata group to open it again. |
| An acceptance stays in the map until it has ended | Damaged copies go on serving, so a cursor that is made meanwhile may see another past than the accepted one. | A second rise afterwards is lost with the node. Version 9 has only that. |
| The new cluster finishes a backup's expiry | It is one number in the plan. | Leaving the changes out: a page can straddle the time, and a backup that reuses unchanged groups would keep them anyway. |

## What is left

A node does not check that the cluster is empty when a restore begins. The command does, by reading every group, and an admin who calls the API by hand can skip that. It is audited, and voids every cursor.
Likewise a node believes an order's word for which version of the map voided the cursors. It checks only that it has that map, and that the count has ever risen.

## Wrong guesses

- The wait for resent writes was first moved into the restore, so that interrupting it would leave something to finish. The manual promises that the restore is complete by then, so it went back.
- The nodes were first to raise the count themselves for each order to revive. They cannot while the metadata group's last copy is condemned, and the leap has done it by then.
