# 338. While its reader was slow, an export lost its connection and its hold

**Status:** fixed. The test is `an_export_that_waits_for_its_reader_renews_its_hold_and_outlasts_its_connections`.

**Found by:** independent tests of backups and of the libraries, on b7620627.

## How it showed

A group of over 64 MiB could never be exported to a reader of under 1 MB/s. A reader that paused for two minutes got "that time is too old".

## Cause

The command wrote on its only thread, so it renewed no hold meanwhile. And a node drops a caller that reads nothing for a minute, after which a group that was partly printed could not go on.

## Fix

The output is written on another thread. A group that breaks off is read again, at the same cut, and the records that were printed are skipped. Their sum must be the same in both readings.
That also lets an export outlast the loss of a node in the middle of a large group. Keeping the node's stream open instead would have let any reader hold up its cleanup.

Not changed: `export --group` reads a live copy, which cannot be read again, so it fails if its reader stops for a minute. And a backup that goes through the command still reads nothing while it uploads a part. That was seen only by reading.

## Cost

A large group is read from its beginning after each pause of a minute.
