# 305. A cursor file that was a link was replaced, and the consumer later missed changes

**Status:** fixed. The test is `a_cursor_file_is_one_file_by_any_of_its_names_and_has_one_consumer_at_a_time`.

**Found by:** an independent test that tried public reports about other ledgers, on b7620627.

## How it showed

The link pointed to a lasting volume. It became a plain file, and the next container began afresh without a word.

## Cause

The cursor was saved by renaming a new file over the name.

## Fix

The file is opened once, locked, and overwritten in place with one write of less than a sector. That serves symbolic links, hard links and mounted files alike. A cursor has a checksum, so even a torn one is refused.

## Cost

None.
