# 690. A poller never took up cores that its cpuset had gained

**Status:** fixed.

**Found by:** trying a public report about runc on version 0.3.1.

## How it showed

After a node's two cores had become eight, its poller could still use only one.

## Cause

A poller that leaves a slow core built its new mask from its last one. Since Linux 6.2, such a mask outlasts a change of cpuset. The number of pollers was also fixed at the start.

## Fix

The mask is built from the process's, by the same call that keeps a thread off the disk's core. The cores are counted again every second, and that bounds how many [lanes](../201-lanes.md) open.

## Test

`lanes_follow_the_cores_as_they_come_and_go` and `a_thread_gives_up_only_the_last_core_that_it_left`. Neither changes a real cpuset.
