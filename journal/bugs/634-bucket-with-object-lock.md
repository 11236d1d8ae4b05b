# 634. A backup failed in a bucket with Object Lock

**Status:** fixed. The test is `every_write_has_the_checksum_that_object_lock_demands`.

**Found by:** an independent test with a stand-in for such a bucket.

## Cause

S3 demands a checksum header on every write to a bucket that has a default retention.

## Fix

Every write has its SHA-256 in that header. The request's signature already needed that hash. It was not tried against S3 itself.
