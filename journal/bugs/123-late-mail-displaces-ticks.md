# 123. A starved node took itself for paused, and moves crawled

**Status:** fixed.

**Found by:** the tests of `quillmark chaos`.

## How it showed

On a crowded machine, single moves took 15 to 60 s and more, and the short tests of `chaos` failed with moves left stuck. Leaders logged `the copy that leaves cannot be compared`, again and again.

## Cause

The control thread ticked only if no mail came before its next wake. A thread that gets its core late always finds mail. The coordinator does whatever is due along with any event, and so put the wake off again.
Heartbeats went out, and the node looked well, but seconds passed between ticks.

A gap of a second between ticks counts as a pause, after which a node [shows no copy](18-removed-replica-is-read.md). In one run, 72 of 78 descriptions of copies were refused, all for that reason.
Backups and exports ask the same question. The disk's reports, the governor and the coordinator's metrics also depend on the tick.

## Fix

Mail that is opened after the wake is followed by a tick (`await_mail`, in `node/control/driver.rs`). A real pause is noticed as before.

## Test

`mail_that_is_opened_late_does_not_take_the_place_of_a_tick`. With four nodes each stopped for 120 ms in every 150, moving 12 groups took 16 and 21 s without the fix, and 3 and 4 s with it.

## Cost

None.

## Review

By reading only, and nothing was found. The added tick first opens the mail that is waiting, as any other does, so nobody is judged silent sooner. The test cannot fail on a slow machine, but covers only `await_mail`, and no whole node.
