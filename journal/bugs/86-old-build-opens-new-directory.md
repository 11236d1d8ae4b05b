# 86. An earlier build did not refuse a directory that this one had written

**Status:** fixed.

**Found by:** a developer, who opened a new directory with the earlier build.

## How it showed

The build of 7c70588 panicked on a data directory that a later build had written, where it should have said that it cannot read the format.
In another trial it changed files there, and then complained of a "format 2".

## Cause

Several fixes gave the log's entries and a copy's summary new formats, but the format in the directory's `identity` stayed 5.

## Fix

New directories have format 6. One of format 5 is still opened, and its identity is replaced in one step (`directory.rs`). That comes after every check and before
the first record is written, so a directory that this build refuses can still be opened by the earlier one.

## Test

`an_earlier_store_gets_the_new_format_once_it_has_been_accepted`, and the last lines of `the_disks_of_version_0_2_can_still_be_read_and_written`.
`an_earlier_store_takes_no_record_while_its_release_would_still_open_it` fails without the upgrade, as the first does. `a_store_of_the_next_format_is_left_alone` puts this build in the earlier one's place.
`no_kind_of_record_gets_a_new_version_unless_the_directory_gets_a_new_format` guards against the cause. It reads the versions from the sources, so it cannot see a record that changes and keeps its version.
By hand: 7c70588 made a cluster, and this build wrote to it. 7c70588 then refused it as format 6, and changed no file.

## Cost

There is no way back to the earlier build once this one has started on a directory, other than a restore. There was none before, either.

## Review

The order of the checks and the upgrade was read, and found sound. Format 6 now has its sample, which `disks_of_format_6_can_still_be_read_and_written` opens. No test runs the earlier build itself.
