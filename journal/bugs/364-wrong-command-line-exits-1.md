# 364. A wrong command line of `execute` or `transact` exited 1

**Status:** fixed. The test is `operations_that_cannot_be_read_do_not_pass_for_a_failed_condition`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

`transact on a add n 1.5` exited as a failed condition does, which a script may take for "already paid". Of two `floor`s on one `add`, the last silently won.

## Cause

These commands read their operations themselves, and did not mark those errors.

## Fix

They exit 2. A second `floor` is such an error.

## Cost

None.
