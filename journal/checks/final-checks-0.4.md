# The final checks of 0.4

These ran on 67720940 unless they say otherwise, on one machine of 32 cores whose load average was 100 to 240. The one later change to the product is the fix of [bug 957](../bugs/957-an-abort-tells-a-counted-time.md).
**Three of them did not pass,** and none was run again to make it pass.

| Check | Result |
|---|---|
| The promises | **Broken.** [The independent check](independent-check-0.4.md) found no loss or wrong balance, in 4.8 million writes before the last fixes and about 2 million after. But late requests ran ([bug 922](../bugs/922-two-wrong-clocks-become-the-majority.md)). |
| Fresh seeds | **Four of 61,000 failed,** for an aim of 300,000. Only 15,000 ran on this commit, and the rest on 38db32a7 and 4e500646. They are bugs [955](../bugs/955-old-map-trusts-the-survivors-clock.md), [956](../bugs/956-simulator-does-not-pace-spooled-entries.md) (probably twice) and 957. About 2,400 were of the kind with wrong clocks in many nodes, for an aim of 20,000. |
| `chaos`, for 30 minutes with power cuts | **It failed after 20,** when a wait for repairs passed its limit ([bug 960](../bugs/960-four-rounds-of-verification-outlast-the-wait.md)). In 114 faults, 37 of them power cuts, it had found no loss or wrong answer. |
| Planted bugs | [All 208 are caught](planted-bugs.md), at 45fd10d8. A first run missed five, so five tests were added. On the final code, 98425559, all 211 are caught. |
| The scripts that first showed the bugs of 0.3.0 | 101 of 102 hold, 21 of them through the changelog's steps or a small adapter. One destroys all three disks of a payer's group, and so loses its last payments whole, as [the guarantees](../../docs/guarantees.md#after-a-forced-recovery) allow. Five were left out, since they need version 0.2 or a piped feed. |
| [The upgrade](upgrade-0.4.md) from the real 0.3.1 | The four tests of the released program and two rehearsals passed. |
| An install from a git URL, and the README's commands with that program | They passed. |
| `.ci/run` | One test failed, by its own fault ([bug 936](../bugs/936-test-of-map-pages-rested-on-a-draw.md)). |
