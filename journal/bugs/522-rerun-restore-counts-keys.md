# 522. A restore that was interrupted after its check compared only the number of keys

**Status:** fixed. The test is `a_restore_that_is_interrupted_after_its_check_still_notices_a_changed_value`.

**Found by:** an independent reading.

## How it showed

A client changed a value between the two runs, and the second still said that the cluster held the backup.

## Cause

Once the check has passed, nodes of 0.3.0 may expire history, so the sum was not compared again. But one sum covered both history and keys.

## Fix

Keys and history have a sum each, and that of the keys is always compared.

## Cost

None.
