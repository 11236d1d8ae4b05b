# 633. A backup gave up after 3 s of errors from S3

**Status:** fixed. The test is `an_outage_is_outlasted_but_a_wrong_address_or_a_missing_feature_is_not`.

**Found by:** an independent test with a bucket that answered `503 SlowDown` for 30 s.

## Cause

The command allowed ten minutes for retries, but the library also stops after ten, whose pauses add up to about 3 s.

## Fix

Only time bounds the retries. Two failures would then take ten minutes to be reported, so they are final: `501 Not Implemented`, and refused connections to an address that has not answered once in its first 3 s.

## Cost

A bucket that keeps failing holds a backup for ten minutes.
