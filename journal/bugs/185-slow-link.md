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

RESULTS

## Cost

COST
