# Room to finish what was let in

**Status:** in use.

## The problem

An intent stores its values only when it commits, so room is reserved for it meanwhile. That reservation counted against every later entry. Once it was more than an entry's share
of the headroom, nothing could free it ([bug 466](bugs/466-disk-fills-under-an-intent.md)). The budget for memory already has the rule that this broke: only what frees itself may keep another leader's entry out.

## Options

Only the last was built. The others were rejected by argument.

| Option | Outcome |
|---|---|
| Let every step that ends an intent pass | Followers would still refuse the small entry ahead of it. And a commit of 15 MB on a disk with 10 ends the process, at every start. |
| Let followers take an intent only if all that they hold could commit at once | Two leaders cannot see each other's intents. A follower that has one leg of a transaction would refuse its home's, which the first then awaits for ever. |
| Send each node's headroom in its heartbeats | It changes the protocol, and two leaders would still spend the same figure. |
| Hold a committed entry back from the store until it fits | It cannot deadlock, but it stops the group's reads, and a restart must do the same. |
| Count reservations only where work begins, and count each commit as it enters a log | Chosen. |

## The rules

- A leader begins work only if that fits beside all reservations. A follower leaves them out.
- A step that begins nothing may go down to a sixteenth of the reserve.
- If it commits, it takes its group's whole reservation from there, and keeps that until the entry is stored. So commits that would not fit together go in turn, while merges free what the earlier ones have replaced.
- A leader takes a second large commit only if that leaves as much again. Otherwise three leaders could each fill their room, and none could follow another.
- Full disks let a group's intents move only 8 MiB. The smallest reserve has 20 MiB between the end of the headroom and that sixteenth, so one commit as leader and one as follower fit.
- Those 8 MiB are for all the groups of one leader together, and for its plain deletes and backlogs too.
- Beneath the headroom, a follower counts all that its logs hold. With the write buffer, that may be half of what is free, or 5/16 of the reserve if that is more. A compaction may use the other half.

## A wrong guess

The last two rules were missing at first, since a limit for each group seemed enough. Two dozen groups then ran their followers out of disk ([bug 480](bugs/480-burst-of-deletes-ends-full-followers.md)).
