# 286. After a quick restart a later write got an earlier time

**Status:** fixed. The test is `a_node_that_restarts_at_once_is_not_ahead_by_its_ceiling`.

**Found by:** an independent check of a record of clients' requests.

## How it showed

With a consumer running and all clocks right, a node restarted within a second. A write that was sent after another's reply then had a time up to 241 ms smaller, and a cut held only the later one.

## Cause

A boot begins at its stored ceiling, up to a second ahead. The groups that heard of that ran ahead of the rest.

## Fix

The coordinator keeps silent until its clock has passed the ceiling, for a second at most. While every clock has been right, the simulator lets no ledger time lead by over a millisecond.

## Cost

A start takes up to a second longer, if the node served the feed or `Now` in the second before.
