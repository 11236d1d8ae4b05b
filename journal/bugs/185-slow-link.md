# 185. Over a slow link the clients closed their own connections, and resent without end

**Status:** fixed.

**Found by** a tester of the clients, on real processes.

## How it showed

At 5 or 10 Mbit/s, a `restore` of 12 MB never finished, whatever its `--timeout`, and the Python client could not make one read of 900 kB. At 2 Mbit/s, 48 of 50 writes of 60 kB ended as unknown.
There was no fault, and no answer was wrong.

## Cause

A node counted as silent after 250 ms without a whole reply, though bytes were moving. Its requests were copied to other nodes, over the same link. The probe went behind the data and had 1 s, and then the connection was closed
with all that it had carried in part. Each request was also sent again after 1 s. None of these limits grew. And `restore` kept more in flight than such a link carries before the writes' deadline.

## Fix

gRPC for Python shows only whole messages, so both clients go by those, with the same rules (`patience.rs`, `patience.py`).

- A node is awaited for three times its last wait, as far as that wait's bytes explain it at 64 kB/s. A pause among small requests thus teaches nothing. Prompt replies, or time, undo it.
- A probe has time for the batch ahead of it, and ends no connection on which replies still come. If it does time out, the next connection has four times as long.
- A request's second begins when its turn comes, and not while only earlier ones are answered. In Rust too it now doubles with each copy.
- Of requests over 4 KiB, about 256 KiB are sent again at a time. On a fast link each answer makes room for the next at once.
- A batch ends at 32 KiB, so that replies begin to come sooner.
- `restore` begins with 128 KiB in flight, and sends more only while its writes queue for under 1.5 s (`backup/throttle.rs`).

Both clients still give every write an id, so no copy runs twice.

## Test

`writes_that_fill_the_link_for_seconds_are_done` for Rust, `writes_that_fill_a_slow_link_for_seconds_are_done` for Python, and `a_reply_that_takes_longer_than_a_probe_may_arrives` for each. All four fail without the fix.
`all_large_writes_leave_a_node_that_answers_only_probes` guards the failover, and `no_write_outlasts_its_deadline_on_a_slow_link_and_a_fast_one_is_filled` tests the throttle by itself.

A tester who did not write the fix reran the cases on real processes, with the kernel limiting the rate each way. The clients were those of 670c927, and these with the fix of [bug 204](204-failover-after-a-second-cut.md). Each figure is from one or two runs.

| Case | 670c927 | Now |
|---|---|---|
| `restore` of 12 MB at 10 Mbit/s | Failed. With `--timeout 55s` it had sent 150 MB in 120 s, and was stopped. | 21 s, with the reading back. It sent 13 MB. |
| The same at 5 Mbit/s | Failed. With `--timeout 55s` it had sent 75 MB in 120 s. | 43 s, and 14 MB |
| A read of 900 kB at 5 Mbit/s, Python | Not answered in 5 s, or in 30 s | 3.0 s |
| The same, Rust | Not answered in 5 s. With 30 s allowed it took 4.5 s. | 3.0 s |
| 50 writes of 60 kB at 2 Mbit/s with 30 s, Python | All unknown | All done in 19 s |
| The same, Rust | All unknown | All done in 13 s |
| The same with 5 s, in which the link carries 20, Python and Rust | None done | 15 and 18 done |

At 10 Mbit/s the old clients made that read too, in under a second.

## Cost

On a fast link, failover from a single fault is as it was. These are the longest writes, small or of 60 kB:

| Fault | Rust, 670c927 | Rust, now | Python, 670c927 | Python, now |
|---|---|---|---|---|
| A node is paused | 0.5 s | 0.5 s | 1.1 s | 1.1 s |
| The client is cut off from it | 0.8 s | 0.8 s | 1.0 to 1.1 s | 1.0 to 1.1 s |
| It is paused for 0.9 s among large writes, and again at once | 0.4 s | 0.4 s | 1.0 s | 2.3 s |

- A pause among large messages passes for a slow link. A second fault that follows at once can then take three times that pause to be noticed, and 30 s at most.
- On a slow link a dead node is noticed later. But the old clients did worse there: at 5 Mbit/s the longest write through a pause, a kill or a cut took 0.5 to 6 s, where it had taken 6 to 19 s.
- Copies still take a share of a slow link. For 3 MB of writes the Rust client sent up to 4.2 MB, and the Python client up to 5.1 MB.

No format changed.

## Review

The fix made failover slow after repeated cuts, which is [bug 204](204-failover-after-a-second-cut.md). No wrong answer was found.

- Both clients made 46,000 writes of up to 60 kB with timeouts of 50 ms to 15 s, in one run before that fix and one after. The link changed between 1 and 1,000 Mbit/s, and between round trips of 0 and 700 ms. Nodes were killed, stopped,
  paused and cut off, and connections were reset. No write ran twice or out of order, every one that was done had run, and none that was reported as not run had. No call outlasted its timeout by more than 0.12 s.
- A `restore` at 5 Mbit/s rode out a pause and a kill, and its data was the same as the source's.
