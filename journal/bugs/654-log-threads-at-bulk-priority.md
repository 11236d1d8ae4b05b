# 654. Unless a node ran as root, the log's threads had bulk priority

**Status:** fixed. The test is `the_logs_threads_need_no_privilege_for_their_priority`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

On too few cores, 30% of quiet writes took over 10 ms, against 16% as root. The systemd unit, the image and the chart all run unprivileged.

## Cause

Every thread of the store first lowered its priority, and the log's then asked to go back. Linux refuses that without `CAP_SYS_NICE`, and the refusal was ignored.

## Fix

Each thread takes its own priority at once. The first refusal is logged.

## Cost

None.
