# 170. On slow disks, a group that was written to failed at the same handover for ever

**Status:** fixed.

**Found by** a tester of the promises, on real processes, who saw needless elections and one write without an answer in 15 s.

## How it showed

Three nodes had syncs of 1.1 s, no fault, and one client that wrote to one account. In one run of three, a node counted as slow for its first 20 s, and gave up its groups.
From then on, that account's group held two elections every 13.5 s, and a write took 5.5 to 6.9 s each time. No answer was wrong.

## Cause

- A node reports a sync time of zero until it has made five. Beside that, a neighbour that had made them was slow.
- A leader gave its successor 400 ms, and then proposed again. But the successor asks for votes only once its own is synced. By then its log was behind, so it deposed the leader and lost.
  The old leader was elected again, had forgotten the attempt, and made another.

## Fix

A peer that has no sync time yet is left out of the comparison. A leader that has asked its successor to take over waits for at least three of its own disk's recent syncs, up to 12.8 s (`member/leader_transfer.rs`).

## Test

`a_disk_is_not_slow_beside_one_that_has_yet_to_be_timed`, and `the_lead_is_handed_back_in_one_election_on_slow_disks_while_a_client_writes` in the simulator. Both fail without the fix.
In five runs of 70 s on real nodes, no leader changed after the first 2 s, and no write took over 2.6 s.

## Cost

Where syncs take over 130 ms and a successor never takes over, requests are held for three syncs, where it was 400 ms. A handover on such disks still takes two or three syncs.

## Review

The reproduction was run again, and no leader changed after the first 2 s. Three real nodes under recorded load were then given syncs of up to 2 s, alike or not, and one was drained while another was killed, paused or cut from it.
Every group went on taking writes, and the record broke no promise.
