# Purges go by their deadline

**Status:** in use. Its figures are calculated, and no full node has run it.

## The problem

A removed copy lingers in files that hold mostly other data. Nothing lingered on a disk that was 60% full, because placement would have counted the dead bytes and moved more replicas away.
So on such a disk every wave of removals rewrote an estimated 140 GiB at 200 MB/s. A copy whose three days were up was purged at that pace too.

## The choice

- Placement is told that lingering bytes are free. A few copies are measured anew every five seconds, since merges shrink them.
- A copy lingers for a day. Merges have the first half of it. In the second half, the files that still hold it are rewritten earliest deadline first, at the least steady rate that meets all deadlines.
  All of a full node then takes 12 MB/s. However many waves come, no file is rewritten for them more than twice a day.
- Everything is still purged at once on a disk that is 85% full, or has less than twice its reserve. A purge frees as little as a thirty-fifth of what it writes, so it could not outrun a repair that fills the disk.

Beginning at once would halve the rate, but would rewrite files that merges were about to, and again for each new wave. One long, slow purge would have held up the deletion of every other copy, so this one takes a few files in each turn.

## Repair and warming up

Repair was limited to 160 MB/s, though the store sent 263 MB/s on one thread, and took in 413 on three. It now has 300, of which full groups get 280. It falls with the square of the governor's share, so a node whose quiet writes are slow still ends at about 80.
A start now loads balances on every core, up to 16, in place of four. Neither change has been timed.
