# The final checks of 0.4

These ran on the quick build of 98425559, several at once on one machine of 32 cores. The one later change to the product is the fix of [bug 1013](../bugs/1013-two-damaged-copies-ignore-the-rules.md).
**`chaos` and the seeds did not pass,** and nothing was run again to make it pass.

| Check | Result |
|---|---|
| The promises | [All 17 held](independent-check-0.4.md#the-fourth-run-which-held), over 2.95 million acknowledged writes. |
| Fresh seeds | **16 failed beside about 165,000 that passed,** for an aim of 300,000. About 76,000 ran on 98425559 or later, and the rest on five commits of the hours before. About 9,500 were of the kind with wrong clocks in many nodes, for an aim of 20,000. The next table has the failures. |
| `chaos`, for 30 minutes with power cuts | **It failed in its last seconds,** when a wait for moves timed out ([bug 1018](../bugs/1018-chaos-repeats-a-move-that-was-called-off.md)). In 263 faults, 57 of them power cuts, and 4.4 million requests, it found no loss or wrong answer. |
| Planted bugs | [All 211 are caught](planted-bugs.md). |
| The scripts that first showed the bugs of 0.3.0 | 100 of 102 hold, 21 of them through the changelog's steps or a small adapter. One shows the loss that the earlier checks below describe. One could not be staged, since the Python client rightly refused a date that several lines shared. The same five were left out. |
| The upgrade from the real 0.3.1 | The four tests of the released program and two rehearsals passed. |
| `.ci/run` | It passed. On an earlier commit, at a load average of up to 370, `they_do_so_while_accounts_are_being_opened_there` passed its limit of 55 s. It takes 25 to 35 s, as it did before. |

The install from a git URL, the README's commands and a fresh clone were not tried again.

| Seeds | What they showed | State |
|---|---|---|
| 803005328 | [Two damaged copies agreed on a reply's size](../bugs/1010-two-damaged-copies-agree-on-a-size.md). | Fixed |
| 273008567 | [Two damaged copies both ignored an account's rules](../bugs/1013-two-damaged-copies-ignore-the-rules.md). | Fixed, but its family is open |
| 263009668 | [A decision was never forgotten](../bugs/1016-two-damaged-copies-find-no-orphan.md), probably for a like reason. | Open |
| 803008835 | [Bug 1014](../bugs/1014-a-silent-replica-holds-up-the-election.md): the metadata group elected no leader. | Open |
| 263009250 | [Bug 1015](../bugs/1015-a-good-clock-that-has-no-vote.md): writes were refused for want of a clock. | Open |
| 173003764, 303003814, 303003888, 303004198, 303004463 | Two restarted nodes of five refused writes, which is [the price of a fixed number of clocks](../370-a-fixed-number-of-clocks.md#the-price). The last two were not traced. | The oracle now allows it |
| 103006070 | [A replica voted twice in a term that nobody had won](../bugs/1019-two-rolled-back-disks-forget-an-election.md), with five replicas and two disks that went back. | Open, and probably harmless |
| 953006120, 253006166 | [A group did not serve, and a retired node did not exit](../bugs/1020-two-seeds-that-do-not-settle.md). | Open, and not traced |
| 9403007299 | [The oracle overlooked a lost payer](../bugs/1011-oracle-overlooks-a-lost-payer.md). | Fixed, in the simulator |
| 103008150 | [A wait that needs five replicas and data of 0.2](../bugs/1012-five-unadopted-copies-wait-for-each-other.md). | Open |
| 1003009539 | [A panic of the simulator's own](../bugs/1017-simulator-measures-a-node-without-a-disk.md). | Open |

## The earlier checks

These ran on 67720940 unless they say otherwise, on one machine of 32 cores whose load average was 100 to 240. The next change to the product was the fix of [bug 957](../bugs/957-an-abort-tells-a-counted-time.md).
**Three of them did not pass,** and none was run again to make it pass.

| Check | Result |
|---|---|
| The promises | **Broken.** [The independent check](independent-check-0.4.md) found no loss or wrong balance, in 4.8 million writes before the last fixes and about 2 million after. But late requests ran ([bug 922](../bugs/922-two-wrong-clocks-become-the-majority.md)). |
| Fresh seeds | **Four of 61,000 failed,** for an aim of 300,000. Only 15,000 ran on this commit, and the rest on 38db32a7 and 4e500646. They are bugs [955](../bugs/955-old-map-trusts-the-survivors-clock.md), [956](../bugs/956-simulator-does-not-pace-spooled-entries.md) (probably twice) and 957. About 2,400 were of the kind with wrong clocks in many nodes, for an aim of 20,000. |
| `chaos`, for 30 minutes with power cuts | **It failed after 20,** when a wait for repairs passed its limit ([bug 960](../bugs/960-four-rounds-of-verification-outlast-the-wait.md)). In 114 faults, 37 of them power cuts, it had found no loss or wrong answer. |
| Planted bugs | [All 208 are caught](planted-bugs.md), at 45fd10d8. A first run missed five, so five tests were added. |
| The scripts that first showed the bugs of 0.3.0 | 101 of 102 hold, 21 of them through the changelog's steps or a small adapter. One destroys all three disks of a payer's group, and so loses its last payments whole, as [the guarantees](../../docs/guarantees.md#after-a-forced-recovery) allow. Five were left out, since they need version 0.2 or a piped feed. |
| [The upgrade](upgrade-0.4.md) from the real 0.3.1 | The four tests of the released program and two rehearsals passed. |
| An install from a git URL, and the README's commands with that program | They passed. |
| `.ci/run` | One test failed, by its own fault ([bug 936](../bugs/936-test-of-map-pages-rested-on-a-draw.md)). |
