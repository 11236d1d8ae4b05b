# 327. One cut link stops the repair of a dead node, or a move

**Status:** open. The expected failure is `repair`, in [cut_links.py](../../known-issues/plain/cut_links.py).

**Found by:** an independent check of clients' requests against the promises, on b7620627.

## How it showed

With one link of six nodes cut, some of a third, dead node's groups are never rebuilt, though other nodes could take them.

## Cause

The planner knows of no links. The leader waits for an absent learner without limit, and does not hand over to a member that reaches it.

## Fix

None has been tried yet.
