# 75. A reader can take every pipeline and every backup slot

**Status:** open.

## How it showed

Five idle connections with a read-only certificate made `quillmark put` fail, and one to each node stopped backups.

## Cause

The 4,096 pipelines and 256 reads of whole groups go to whoever comes first.

## Fix

Not tried yet. The plan is that whoever holds most gives way, as with [bug 68](68-reader-exhausts-memory.md).

## Test

`known-issues/tls/reader_takes_every_place.py`, which is expected to fail.

## Cost

None yet.
