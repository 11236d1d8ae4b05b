# 502. Behind a proxy that speaks HTTP/2, no client took a fresh id

**Status:** fixed. The tests are `writes_behind_a_proxy_run_after_a_restore_that_did_not_wait` and `after_an_indirect_offer_writes_get_their_ids_by_requests_that_cannot_write`.

**Found by:** an independent test of the fixes, before they were released. It came with the fix of [bug 435](435-a-proxy-that-repeats-calls.md), and is not in 0.3.0.

## How it showed

All nodes' clocks ran 85 s ahead for 88 s, and came back. Through an nginx that never repeats, Go and TypeScript then got `OutcomeUnknown` for 13 writes of 13 in the 62 s that were tried. The clients of 0.3.0 wrote 120 of 120.
The same refusal follows `restore --no-wait`, for up to a minute. Nothing is lost, and no answer is wrong.

## Cause

A client takes [a fresh id](../105-fresh-ids.md) only if no copy under the old one can have run. [Behind a proxy](../152-repeating-proxies.md) it cannot know that.

## Fix

The refused write stays in doubt. But from then on the client sends a request ahead of each write, with the write's account and deadline and an id of its own. It expects one key to be both missing and present, and then deletes it.
So it counts as a write, yet aborts however often a proxy repeats it. If it is offered a fresh id, the write gets that before its first copy leaves. No write ever has two ids, and nodes are unchanged.

The client stops once such a request is offered nothing, if the last offer is over a minute old.

## Cost

The writes that a client has sent before its first such refusal end as unknown, which is all that is known of them. So a program that makes a client for each write gains nothing.

Until it stops, each write takes another round trip and commit. A client that has had no such refusal checks one field for each write.

## Other options

They were judged by argument.

| Option | Verdict |
|---|---|
| Take the id all the same, as 0.3.0 does | The write runs twice if a hidden copy ran just before the group forgot its deadline. That is worse. |
| The group says that it has refused this deadline for longer than any call lasts | It does not store when it forgot, and its only time is that of the clocks that jumped. |
| The leader measures that by its monotonic clock | It seems sound. But it takes an earlier copy of each group's forgotten deadlines, and writes still fail for the first minute, and again after a restart. It does nothing for a restore. |
| The next write takes the id that the refusal offered | It may go to another group, and only every second write would have one. |
| An option that says that the proxy never repeats | It leaves the default broken. A proxy that passes TCP on already has that effect. |
| Ask for an id before every write | It adds a round trip and a commit to each quiet one. |
