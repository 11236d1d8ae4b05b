# 251. A snapshot that had not fitted could fill the disk again at once

**Status:** fixed.

**Found by:** `a_snapshot_that_does_not_fit_is_not_begun_again_until_there_is_more_room`, which failed now and then on a crowded machine.

## How it showed

The disk was full for 4.5 s, had room for 0.9 s, and was full again. Nothing was lost, but its groups refused new data for some seconds more.

## Cause

A snapshot that has given way is [kept out](47-full-node-returns.md) until there is more room. A full disk skips that check, since there a snapshot may take only the little that a replacement may.
But the leader tries again just while the remains of the last attempt are being deleted. If the room came back between its opening and its first chunk, it had passed the check and took all of that room.

## Fix

An attempt that was let in only because the disk was full keeps to a replacement's share, even if the disk has room again (`snapshots/replacement.rs`).

## Test

That test, which is unchanged. It meets the race only by chance: none of 11 runs did, though one missed it by 21 ms. So a trial build waited 1.5 s after the opening of a snapshot on a full disk.
With that, the test failed in 2 runs of 3 without the fix, and in none of 3 with it. No test in the suite forces the race.
A unit test in `snapshots/replacement.rs` checks the decision, and fails if that ignores the exclusion. It does not cover how `receive.rs` passes the exclusion on.

## Cost

Such an attempt may fail where the new room would have let it finish. Its leader tries again. No format changed.

## Review

A second tester read the fix and found no fault in it, but did not succeed in forcing the race in a test.
Filling the disk again and then holding back the next attempt's first chunk in a proxy did not work: the proxy saw no attempt in a minute.
A test that was to catch the attempt before the disk filled had not ended after 40 s, with the fix or without it. Neither test was kept.
The fault lay in that proxy, which held the connections from the node and not those to it. In another run of the second test, the leader tried again about every 4 s for the whole minute.

A third tester ran the unit test. It passed in five runs of five, and failed when the decision ignored the exclusion. By reading, moving that decision into `Terms` changed nothing: the conditions and their order are the same, and the room is still read once.
The test on real nodes passed in three runs of three.
