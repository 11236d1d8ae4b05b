# 175. A failed sync of the log's directory was a panic

**Status:** fixed.

**Found by** reading, and then reproduced with a store whose `fsync` was made to fail.

## How it showed

When the log began a new file and its directory could not be synced, the process panicked within raft-engine. A node then aborts, where every other failure of its disk gives exit code 74 and says what to do.
Nothing was acknowledged that had not been synced.

## Cause

The engine syncs its directory by itself, and not through the file system that we give it, and unwraps the result. Its other syncs and its writes go through ours, which ends the process first.

## Fix

The store adds a hook for panics, which knows that one by its file and its error of the system, and ends the process in the usual way (`store/log/panics.rs`).
To sync the directory just before the engine does would miss a failure that begins between the two, and cost a sync.

## Test

`a_failed_sync_of_the_directory_of_the_log`, which also opens the directory again. Without the fix its child panics.

## Cost

None in speed. The hook depends on the name of a file of the engine, which the test would show to have changed.

## Review

A tester had every sync of the log's directories fail on one, two and all three real nodes, under large writes. Seven processes met the failure, and each ended with code 74: five by this hook, and two as they freed old files.
After their restarts, none of 15,209 acknowledged writes was lost. The test fails without the hook.
