# One cluster version, and the last upgrade that stops every node

**Status:** in use.

## The problem

Version 0.2 had no version of the cluster. Code asked the transport, peer by peer, what each spoke, and one old voter turned off the check of a write's outcome.
Drafts and receipts change every entry and every message, so linking to 0.2 would have kept both mechanisms alive. And later releases need a way to add a command to the log that no follower can misread.

## The options

They were reasoned about, and only the choice was built.

| How the cluster learns that all can follow | Outcome |
|---|---|
| Ask each link, as before | A node has links only to its neighbours, and an entry outlives the link. |
| The command asks every node, and the map takes its word | Any caller of the API could raise it unchecked, and the simulator would not run the rule. |
| Each node's range is in its record in the map | Every restart with another build is an edit, the stored head gets a new format, and the record of a node that is down says nothing of the build that it will start. |
| **A node that could run more tells the metadata group's leader once a second** | No stored range. A node that is down holds the version down by its silence. A restarted node's first question carries its range, so going back counts at once. An upgraded cluster is quiet again. |

The command still asks every node, but only to choose the version and to name the laggards.

The map already began with the protocol of its bootstrap, so that field is now the version. Any value below 9 means 9, so data of 0.2 needs no step of its own.
An edit gained two fields at its end, and one that 0.2 stored simply ends before them.

A node can still be started on an old build between its last report and the edit. It is then refused like any other: by its own map, or by the others' hellos, whose range begins at the cluster's version.
An acceptor used to hang up on a stranger's version, so only its own debug log knew why. It now answers first. A node of 79fb89a9 then logs "the other end speaks protocol versions 9 to 9". One of 7c70588 logged no reason.

## The migration

[The samples](../crates/cli/tests/black_box/samples/README.md) were made by 7c70588 and 79fb89a9. These runs were by hand, with `quick` builds, data in memory, and a load average of 100 to 140 on 32 cores. So the times are rough.

| Four nodes, 20,000 groups, 2.14 million keys, one account of 200 MB | 7c70588 | 79fb89a9 |
|---|---|---|
| Killed under 32 writers, with so many groups moving | 1,583 | 1,565 |
| One new node beside three old ones | No link | No link |
| The old build on an opened directory | Exit 1 | Exit 1 |
| From the start to the first answer, which was the old outcome of a resent write | 1.2 s | 1.2 s |
| Further kills of one to four nodes | 6 | None |
| From the last start until all were adopted, under the same writers | 68 s | 77 s |
| The export, and every acknowledged posting | Equal; 89,056 | Equal; 69,584 |
| Copies shelved | 0 | 0 |

Then five of the samples were opened 186 times, at random, with the scrubber off. Each time one to four nodes were killed with SIGKILL, up to six times, from 4 ms to 4 s after a start. Every other trial had writers.
That made 1,993 kills. Each trial ended with the sample's export, every acknowledged posting, and three adopted, sound and equal copies of every group. Power cuts were not tried.

## What was found

- The first samples had nearly all their data in the log, since a clean stop does not flush. That showed that such groups were never listed for adoption. The samples now have both kinds.
- A damaged copy that was away during its group's adoption was not replaced until the scrubber came by, nor was one whose node crashed just after it. Only the leader knew that it differed.
  A node now proves a copy whose group was adopted without its vote, and flushes the mark of a failed proof. One window is left: a flush and then a crash, between the adoption and that mark. The copy then gives no wrong answer, and waits for the scrubber.
- **A wrong guess.** That gap was first blamed for a failure of the test of crashes. The failure came again after the fix. Version 0.2 has two ways to say that a group was never written, and the test compared their bytes. It now writes to every group first.
- **A wrong guess.** A witness that lagged when 0.2 was stopped was expected to be replaced and shelved. It catches up from the log instead, and keeps its group from being adopted until an operator names it. That is better.
- Operators' commands take no detour, at first for the sake of older leaders. Lifting that failed a staged test that demands it, so it stays.

## Limits

No build has a second version yet. The tests claim one with `--inject-next-version`, so they show the gate and not a feature behind it. Keeping a later directory format behind the gate is a rule for contributors, and no code enforces it.
