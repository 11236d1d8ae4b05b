# 75. A reader could take every pipeline and every backup slot

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

Five idle connections with a read-only certificate made `quillmark put` fail, and one to each node stopped backups.

## Cause

The 4,096 pipelines and 256 reads of whole groups went to whoever came first. So did connections and listings.

## Fix

All four, and [memory](68-reader-exhausts-memory.md), are pools (`gateway/shared/pool.rs`). Holdings are summed by certificate, within that by host, and within that by connection.
When a pool is full, a caller takes the place of one that holds at least twice as much as it then would, or else is refused as `BUSY`. Among reads of groups, what a client holds counts eight times, so that it gives way to a backup.

A pipeline that gives way reads no more, answers what it has started, and ends without the trailer of a refusal, since that would deny writes that have run.
Both clients now report `BUSY` when a group's node has refused their stream as busy.

The first version hung a backup: a caller that had stopped reading could keep its turn to freeze a copy. Freezing now has a task of its own.

## Test

`idle_pipelines_do_not_shut_out_a_writer`, `a_caller_that_leaves_reads_of_groups_unread_stays_within_memory_and_stops_no_backup`, `a_pipeline_that_gives_way_answers_what_it_has_started_and_is_no_refusal`,
`a_client_that_reads_groups_gives_way_to_a_backup`, `a_certificate_that_has_every_connection_gives_one_up`, `a_caller_that_has_every_listing_gives_one_up`,
and for the clients `a_leader_that_has_no_room_for_a_pipeline_is_busy` and `a_leader_that_has_no_room_for_its_pipeline_is_busy`.

## Cost

One connection in sixteen is kept for newcomers. On a full node the heaviest caller can lose a stream or a connection that it had. Callers that share both a certificate and a host are told apart only by connection,
so one of them that opens very many can still crowd out the others.

## Review

The reproduction holds. Three exports and a backup ran side by side on nodes with 256 MiB, under writes, and all succeeded, though three to five times slower than with 8 GiB.

A further cost was found. Two copies that each take over half of their share cannot be frozen at once, and equals do not give way to each other. With 1 GiB and six groups under heavy writes, an export whose output was
not read held up a backup, a listing and another export for 60 s, until the node dropped it. They then succeeded. Two exports may wait for each other in the same way, which was not seen.

Callers that share a certificate and a host can still crowd each other out of connections. Nothing on the wire tells them apart.
