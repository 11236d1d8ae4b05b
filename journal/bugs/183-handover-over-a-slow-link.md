# 183. After `keep-copy`, a node with slow links never won the lead

**Status:** fixed.

**Found by:** a tester of the operator's tools, on real processes.

## How it showed

The kept node's links took 150 ms each way. With every node up, the group went through 200 terms in 90 s and served nothing.

## Cause

The condemned leader offered it the lead. Its candidacy lasted 150 to 225 ms, less than the votes took, so it began again and discarded them. A condemned member near the third then won, and offered the lead again.
A candidate doubles its wait each time that it fails, but forgot that whenever it followed a leader.

## Fix

A member counts how often it has been offered the lead since it last led, and doubles its wait for each (`member/election.rs`). That holds for any leader transfer.

## Test

`the_only_sound_copy_takes_the_lead_however_slow_its_links_are`, at 150 and 400 ms.

## Cost

Over such links the first offers still fail, so the group waits a few seconds. A member that has lost five offers in a row waits up to 7 s for the votes of the next.

## Review

A tester who did not write the fix saw its test fail with the count of offers taken out. [The attack on bug 180's fix](180-condemned-ahead-of-the-kept-copy.md#review) kept a node whose links took 150 or 300 ms each way, on real processes,
and the group always served again. With no other fault that took 5 to 15 s in four runs, on a crowded machine. With kills and pauses it took up to 31 s.
