# 233. A crash just after a verdict turned a repairable damage into a dispute

**Status:** fixed.

**Found by:** a tester of [bug 180's fix](180-condemned-ahead-of-the-kept-copy.md#review), on real processes.

## How it showed

All nodes were killed after the scrubber had had a copy suspended, and before the verdict was stored. The next pass reported a dispute, and the damaged copy stayed in service.

## Cause

A copy that came as a snapshot helps to outvote another only by the scrubber's record that it was once found equal. That record is in no log, and waited for whichever flush came next.
On a quiet node that has no bound. So the crash took both the suspension and the grounds for repeating it.

## Fix

A node flushes before it gives a verdict (`scrub/compare.rs`), and within a minute of any new record (`state/agreement.rs`).

A crash within that minute, and before any verdict, can still lose a record. So can one just after a verdict that rested on another node's record, or whose flush took over five seconds.
Damage before the next pass is then a dispute, just as if it had come before the copies were first found equal.

## Test

`a_crash_just_after_a_verdict_was_given_forgets_nothing_that_it_rested_on`. It looks for the record after the crash, and does not stage the dispute. It fails on the build before. The flush within a minute has no test.

## Cost

A verdict waits for a flush, for five seconds at most. A node that is recording new copies flushes at least once a minute. No format changed.

## Review

A tester who did not write the fix found no fault in it, on real processes. A group had one copy that came as a snapshot.

| Staging | 401f03b1 | With the fix |
|---|---|---|
| All nodes are killed as a damaged copy is suspended. It had been replaced by the time it was looked at, so it was damaged again. | The record was lost, and that was a dispute, in two runs of two. | It was repaired, in two of two. |
| All nodes are killed 68 s after the record, with no verdict. One run each. | The record was lost. | It was kept. |
| The syncs of the judging node's store hang. One run. | Not run. | The copy was suspended 5.0 s after the verdict, and repaired once they went on. |
