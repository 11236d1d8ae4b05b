# Damage in the simulator

**Status:** in use. Seeds from 800,000,000 damage copies, caches, results and messages, and an undamaged ledger judges what comes of that.

## The problem

[The simulator](15-simulator.md) only ever marked a copy as unreadable or condemned, on one node. It never changed a value, and the rules for snapshots and
scrubbing were in the node, where it could not run them. So it passed 300,000 seeds while a whole family of bugs gave wrong balances and lost data.

With the faults below, 1,358 of 2,000 seeds failed on 6885a498, just before drafts and receipts:

| Seeds | First failure |
|---|---|
| 722 | A copy that no fault had touched was wrong. It had stored a wrong result, or inherited damage. |
| 395 | A client got a wrong answer. |
| 179 | Two members committed different entries at one index. |
| 43 | The metadata group gave a coordinator a wrong answer. |
| 19 | A group stopped serving, or never settled. |

## The faults

Each may strike any node and any group, the metadata group too, amid all the older faults.

| Where | What |
|---|---|
| A stored record | A new value, a flipped bit, an older version, a dropped key, or an added key |
| The store | The same in every `get` (a filter), in every `get` until the key is written (a cache), in one `get` or scan, or in what the next write stores |
| A stored head | A flipped bit in its summary, half of the time followed by a restart |
| The spool | A flipped bit in an entry |
| On its way | An entry, a receipt, a read's requests or checksums, a snapshot's records or head, or a backup's |
| No damage | An order to stop any copy, or to resume it |

One seed in ten also has a full node that surrenders copies. One in ten begins with data that has no sums, and must adopt it. One in ten loses most disks
and runs `cluster recover`, with bad caches and filters only.

## Choices

- **A second ledger, rather than comparing copies.** The oracle used to take the first copy that it saw at an index for right. It now runs each committed log on a copy of its own,
  and compares heads and a full hash, so that the sums do not judge themselves. The account's model, which shares no code with the ledger, still judges that copy and every answer to a client.
- **Record what was touched.** A copy that no fault has touched must be right, whatever it came from. That one check covers snapshots, wrong results and lost copies. A bad cache or one wrong read touches
  nothing. A touched copy may be wrong, but must not then prove itself.
- **A key that can be dropped or put back belongs to one node.** The same damage on two copies is the stated limit. Other nodes give that key only values that are new.
- **One excuse.** A group need not serve, or heal, if no sound voter at hand has a log that reaches what any copy has stored. Three seeds in four spare a group's last sound copy, and the
  rest do so four times in five. A copy that has merely stopped excuses nothing.
- **The node's rules, with the simulator's timing.** Reports are gathered in no time, and acted on up to half a second later. The node's pacing is not run.

## What it found

Each has a staged test, or a test in its crate, unless it says otherwise. A seed means something only on the commit before its fix.

| Seeds that failed | What happened | Fix |
|---|---|---|
| 1 of 1,000 | **A wrong answer.** The leader's filter missed a key, and the request that went to the follower had a flipped bit in that key's name. Both found nothing. | A read's checksum covers its request. |
| 3 of 1,000 | A membership whose mark was damaged passed for one of the older format, and a follower committed it. | An entry whose checksum is right is never taken for an older one. Refusing only bytes that were left over still let one wrong mark in 255 pass. |
| 17 of 3,000 | A follower had stored more than its leader, restarted, and found its head bad. With the third member away, the leader could get no second receipt, and the follower took no older snapshot. | It offers two guesses at its receipt: the one that it stored, and the one that the rest of its head calls for. |
| 2 of 4,000 | A group without sums had lost one voter while another was leaving. It could not move until it was adopted, nor be adopted until a replacement had voted. | A voter that is gone, and to be replaced, is not waited for. |
| Staged | An entry that was damaged in the spool was sent, dropped and sent again for ever. | The laggard gets a snapshot. |
| 1 of 5,000 | A damaged leader reached only a laggard, to which it could send no snapshot. The laggard stayed loyal, though it reached the sound third member. | The leader resigns, and stays out of the election for 2 s. |
| Staged, after 2 of 26,000 | A group with no sound copy filled its nodes' memory for entries, and the others answered `BUSY`. | Its entries count as stranded. Past one and a half times that memory, others still get only small requests through, [now scans too](checks/changed-tests.md). |
| About 1 in 50 | A restarted replica built its log on a stored position and membership that nothing had checked. Its node then failed at every start, or acknowledged entries that it lacked. | Two bytes of the head's link check those alone, which leaves it 48 bits. If they are bad, the directory counts as damaged. |
| 1 of 30,000 | **A wrong answer.** A sole survivor read carefully, but on top of a draft that it had made only once, from a bad filter. | It reads only what it has stored. |
| 66 of 7,000 | Once drafts ran in the apply pool, a leader that lacked only its own draft asked for two answers before its next turn, with no timer behind them. | It asks for one. Five of the seeds that the tests run cover this, and no staged test. |

### Wrong guesses

- For the bad head, the first plan was to take the older snapshot along with the entries that follow it. But recovery and checkpoints both assume that a replica's stored index never goes back.
- Dropping just the replica with a bad head looked simpler than checking its place. But most bad heads have a good log, and two replicas that dropped theirs could lose a write in silence.
- For the leader that makes way, resigning was not enough: it had the longest log, and won again within 2 ms. Stopping its copy did not help either, since a stopped leader with no successor goes on leading.
  The rule at first also fired for a follower that was itself damaged, and so took the lead from a sound copy that was about to be needed.
- Counting the entries as stranded cured only the leader. It asked for receipts in the very turn in which it discarded its drafts, so its followers never learned that they differed.

## How much it has run

The aim was 100,000 seeds on one commit, and was missed. Each fix began the run again, on a machine that gave it about five cores.

| Commit | Seeds | Failures |
|---|---|---|
| 445c449d | About 30,000, by the time that they took | The sole survivor's wrong answer |
| 85978aff | 35,000, from 800,100,000 | No wrong answer. In 800129519 the simulator counted one node twice. In 800131929 it [demanded a scan of a full node](checks/changed-tests.md). In 800132232 a destroyed disk ran on. That disk seems never to have been admitted, and the cause is **not known**. |
| 29c382ff | 7,000, from 800,135,000 | No wrong answer. In 66, a leader asked for two answers. |
| 4de1e1b3 | 2,000, from 800,000,000 | None |
| d98a024d | 62,800, from 800,200,000, in lots of 100. Four more lots each ended at a failure. | No wrong answer. **In 800205366 and 800257328 a group with a connected majority did not serve.** In the first, a leader that can supply no laggard makes way, and wins again by its longer log, for as long as a link stays cut. The second was not traced. Two look like faults of the oracle, by their traces alone: in 800228957 a replica sent, after a restart, the vote that it had stored before it, and in 800230545 an old disk held entries that `recover` had displaced. |

[Entry 81](81-unadopted-copies.md#five-seeds-that-had-failed) has since traced those, but for 800205366.

Of the 35,000, 284 were excused from healing for want of a sound copy. The older excuses ended 412 more: 267 disasters that left a group no copy, and 145 with two disks of a group at fault.
Their backups were confirmed 361,216 times, all rightly, and refused 34,156 times.

## Planted mistakes

All 19 are caught, and so are the simulator's 41 older ones. They ran on several commits, and not again on the last.

| Patch | Caught by |
|---|---|
| `store-on-commit`, `answer-alone`, `receipt-without-replies`, `survivor-trusts-caches`, `take-unproved-snapshot` | A copy that no fault has touched is wrong. `receipt-without-replies` takes about 400 seeds. |
| `count-own-receipt`, `read-one-copy` | A wrong answer |
| `receipt-without-sums`, `proof-skips-head` | A wrong copy proves itself. |
| `skip-old-record`, `keep-deposed-drafts` | A false alarm, in a seed without damage |
| `store-before-commit` | The replica's own assertion |
| `leave-entries-unchecked` | Two entries are committed at one index. |
| `surrender-unproved` | A copy is given up beside a damaged one. |
| `draft-without-care`, `withhold-receipt`, `await-whole-log`, `never-resume` | A group stays stopped. |
| `draft-trusts-head` | Only a staged test, with a sole survivor. It passed 1,500 seeds, since any second copy contradicts such a draft. |

Three mistakes have no patch. A snapshot has no entries to leave unchecked. A sender that counts its sums anew, and a backup that proves the live copy afterwards, would be in code that the simulator does not run.

## Limits

- No seed damages a stored head's position or membership, since the node then sets its whole directory aside, which is a lost disk. A test of the replica covers that check.
  It is made at the start only, and misses one such fault in 65,536.
- Terms and indexes in messages are not damaged, nor is the head of a group that was never written. Only the link's checksum covers those.
- Stored records are not damaged on a sole survivor. Nothing could prove them. Damage before adoption has [seeds of its own](81-unadopted-copies.md).
- An operator gives `cluster mend --accept` only for an unadopted group. A backup is one proved reading of a copy, and shares only the proof with the real one.
