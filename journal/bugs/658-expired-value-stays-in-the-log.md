# 658. A deleted and expired value stayed in the logs of idle nodes

**Status:** fixed. The test is `entries_leave_an_idle_log_each_time_that_history_expires`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

Five minutes after its deletion and expiry, a name was still in all three nodes' logs.

## Cause

The log's files are overwritten only as new commits come. They were replaced after a replica's removal, but not after an expiry.

## Fix

Once a flush has held a cutoff, a quiet node replaces them. A token bucket allows four such replacements at once, and then one an hour. Nothing durable records that one is due, so each boot makes one after its first hour. Files of the state store are still rewritten only when that pays.

## Cost

A quiet node whose history keeps expiring writes a new log file every hour.
