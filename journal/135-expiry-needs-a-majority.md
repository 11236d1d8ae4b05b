# Expiry needs a majority

**Status:** in every node, at cluster versions 9 and 10 alike. It replaces the first and third [rules for room](98-expiry.md#room).

## The problem

An expiry is a committed entry, so whatever one leader believed became true on all three copies. One wrong clock cost 15 of 30 accounts their history ([279](bugs/279-wrong-clock-deletes-history.md)),
one full disk 10 of 12 ([280](bugs/280-full-disk-deletes-history.md)), and one restart ended a hold after 13 s ([337](bugs/337-restart-ends-a-hold.md)). The decision was made in the server, where the simulator could not see it.

## Who must agree

An expiry rests on three facts: the time, the setting, and that nothing is held. Only the chosen option was built, so the others have no measurements.

| Option | Against it |
|---|---|
| Followers check each expiry | A follower that refuses an entry stops its group. Followers do not see the map or the holds any better. |
| The metadata leader puts the limit and the holds in the map | It waits for version 10. Each export would edit the map every 5 s, and a short `history keep` four times in each period. |
| Holds are stored on each disk | It does nothing for a node that was not reached, or whose disk has gone back in time. |
| **The leader asks for a permit** | One round of the metadata group and up to five calls, every 2 s, from each node that has something to expire. An idle cluster pays nothing. |

A permit covers only what was due when it was asked for, and is cut down to what is still due at each step. So every change that goes was due at a moment when all three facts were known,
and the permit's 2 s bound only how soon a leader hears of a later hold.

A hold and a permit each need most nodes of the metadata group, so they meet in one. A majority of all nodes would not do, since dead nodes stay members until they are retired.

## Room

Without early expiry, expiry is the only way off a full disk, and it is an entry in a log. So it needs room, and so does whatever lies before it.

| Free, in reserves | What stops |
|---|---|
| 3/8 | Deletes |
| 1/4 | Entries that were proposed already, and that their group cannot commit without this follower |
| 1/8 | Expiries |

A leader learns that a follower has no headroom from two things that heartbeats already say: its disk is full, and it is unwilling to lead. A new field would have waited for version 10.

## Wrong guesses

- **That room for the expiry's own entry would be enough.** Deletes that no follower could take lie before it.
- **That followers could take the deletes that now keep their values.** 256 deletes of 64 KiB count as 20 MiB, four times over. In the test of the largest account, a follower with 214 MiB free then stayed behind.
  Halving a message until it would fit did not help, in two runs of three: a follower that lags stores an entry only once a later one brings its receipt, so both must fit.
- **That only a clock that is ahead can do harm.** One that resumes where a power cut stopped it dates new changes too early, and the right clocks then find them old.

## What is left

- Only nodes that saw the clocks in dispute protect the changes that were dated meanwhile. At cluster version 9 they [cannot store that](bugs/422-a-step-ahead-expires-new-history.md). If all of those then restart within `history keep`, such changes go early by as much as the clock was behind.
- A hold can be missed if, within its minute, the metadata group shrinks to nodes that it did not reach.
- If another program takes the last eighth of the reserve on most of a group's disks, that group cannot expire.
- A follower that has missed several large deletes which were in flight together needs twice their size free. With less, it lags until it has that, or is full and so gets a snapshot.
