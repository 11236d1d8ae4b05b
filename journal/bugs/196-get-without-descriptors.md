# 196. `get` exited as for a missing key if it had no file descriptors

**Status:** fixed.

**Found by** a tester of the clients, on real processes.

## How it showed

With a limit of 4 to 8 open files, `quillmark get` printed "Too many open files" and exited 1, which says that the key is missing. It existed.

## Cause

The command could not make its runtime, and that was outside the part whose errors are marked as unanswered.

## Fix

`get` marks that error too, and exits 5. For the other commands 1 is true: nothing was sent.

## Test

`a_get_that_has_no_descriptors_to_start_with_does_not_pass_for_a_missing_key`, which fails without the fix. The reproduction passes.

## Cost

None.

## Review

A tester who did not write the fix ran `get` with limits of 4 to 10, 12 and 64 open files. It exited 5 up to 9, and 0 from 10. With 3 it could not be loaded, which is 127.
