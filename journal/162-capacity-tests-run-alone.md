# Capacity tests run alone

**Status:** in use, in `scripts/run-tiers`.

## The problem

In [the last checks of 0.3.1](checks/final-checks-0.3.1.md), two black-box tests got unknown outcomes at load averages of up to 420. Neither was traced then, and their logs are gone.

## What was found

These are single runs on 32 cores, at load averages of 110 to 160.

| Test | On all cores | With the test and its nodes confined | Finding |
|---|---|---|---|
| Deletes of large values | 49 s | 51 s on two cores | See below. |
| 5,000 clients | 10 s | 11 s on one core | The failure did not return, so its cause is not known. |
| Large deleting transactions on full disks | 3 s | Not run | It has not failed, but it is of the same kind. |

The first test sends 16 deletes of 16 MiB each at once, to nodes with 256 MiB of memory. In a third run they ended one after another, mostly 1 to 2 s apart, and the last after 23 s.
All 16 share one deadline of 55 s. So if the machine makes them about 2.4 times slower, the last is cut off by its deadline, which can give an unknown outcome.
That is the likely cause. The failure itself was not reproduced.

## Options

| Option | Verdict |
|---|---|
| Longer deadlines, or less work | Left. That would weaken the tests. |
| Take all the harness's places for clusters | Left. The simulator and the server's tests would still run beside them. |
| Run them after every other test program, one at a time | **Taken.** It adds about a minute at the loads above, and their assertions are unchanged. |
