# 459. No audit log named the node behind a relayed call

**Status:** fixed. The test is `holds_a_restores_writes_later_pages_and_long_locations_are_in_the_audit_log`.

**Found by:** an independent test of the fixes, before they were released.

## How it showed

Node 1's `Mend`, sent to node 3 through node 2, was recorded as node 2's.

## Cause

Since the fix of bug 329, the last hop is a plain call under the relay's certificate, and the relay recorded nothing.

## Fix

Each relay records who asked it, the method and the destination, again every minute while that goes on.

## Cost

A few lines a minute while a link is cut.
