# 502. Behind a proxy that speaks HTTP/2, no client takes a fresh id

**Status:** open. The expected failure is [fresh_id_behind_a_proxy.py](../../known-issues/plain/fresh_id_behind_a_proxy.py). It gets its refusal from a restore, which takes seconds, and stands in for the proxy by leaving out the mark. A fix needs a test with clocks too.

**Found by:** an independent test of the fixes, before they were released. It came with the fix of [bug 435](435-a-proxy-that-repeats-calls.md), and is not in 0.3.0.

## How it showed

All nodes' clocks ran 85 s ahead for 88 s, and came back. Through an nginx that never repeats, Go and TypeScript then got `OutcomeUnknown` for 13 writes of 13 in the 62 s that were tried. The clients of 0.3.0 wrote 120 of 120.
The same refusal follows `restore --no-wait`, for up to a minute. Nothing is lost, and no answer is wrong.

## Cause

A client takes [a fresh id](../105-fresh-ids.md) only if no copy under the old one can have run. [Behind a proxy](../152-repeating-proxies.md) it cannot know that.

## Options

None was built. They were judged by argument.

| Option | Verdict |
|---|---|
| Take the id all the same, as 0.3.0 does | The write runs twice if a hidden copy ran just before the group forgot its deadline. That is worse. |
| The group says that it has refused this deadline for longer than any call lasts | It does not store when it forgot, and its only time is that of the clocks that jumped. |
| The leader measures that by its monotonic clock | It seems sound. But it takes an earlier copy of each group's forgotten deadlines, and writes still fail for the first minute, and again after a restart. It does nothing for a restore. |
| After such a refusal, the client gets the id of its next write by a request that cannot write | It seems sound, and is the one to try. It changes all four clients, and must stay safe beside nodes of 0.3.0. |
| An option that says that the proxy never repeats | It leaves the default broken. A proxy that passes TCP on already has that effect. |

## A later attempt

With [a patch](502.patch) for 8e59f5f6, the four clients get a write's fresh id beforehand behind a proxy. It was not merged, since it had no independent test.
