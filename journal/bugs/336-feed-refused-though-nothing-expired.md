# 336. The feed was refused though nothing had expired

**Status:** fixed. The test is `an_expiry_that_takes_nothing_refuses_no_consumer`.

**Found by:** an independent test of reports and the feed.

## How it showed

After the archive script's first run on a new cluster, `quillmark changes` failed with "changes after 0 may have expired".

## Cause

A stream's start was compared with the time that an operator had let go, and not with what was lost.

## Fix

That comparison is gone. A group that has lost a change of the period refuses to be read, as it always did for plain changes, and no watermark passes it. The simulator checks that, and `feed-skips-expired` shows that it would notice.

## Cost

A consumer that has fallen behind expiry is told once such a group is read, and may get other accounts' changes first.
