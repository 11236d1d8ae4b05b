# 445. After the survivor has crashed, `recover` lists none of its intents

**Status:** open. The expected failure is `it_lists_them_though_the_survivor_has_crashed`.

**Found by:** an independent test of `cluster recover`.

## How it showed

A survivor that held eight undecided debits was killed and restarted. `recover` printed none before it asked. All eight then ended rightly.

## Cause

The list comes from the copy. A crash takes that back to its last flush, and a restarted replica applies nothing until the others have vouched for it, or it is revived. So the intents are only in its log.

## What was considered

Nothing was built. Both ways were judged by reading.

- To list the log's Prepares that no later entry ends. Only their replies tell a vote from a refusal, so the list would offer refused legs for pasting.
- To draft the log outside the replica. That is a second way of applying entries, for a list that decides nothing.

## Cost

None. Those that no group can end are listed after the revival, from the applied copy.
