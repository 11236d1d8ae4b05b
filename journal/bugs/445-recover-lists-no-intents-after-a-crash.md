# 445. After the survivor has crashed, `recover` lists none of its intents

**Status:** fixed. The test is `it_lists_them_though_the_survivor_has_crashed`.

**Found by:** an independent test of `cluster recover`.

## How it showed

A survivor that held eight undecided debits was killed and restarted. `recover` printed none before it asked. All eight then ended rightly.

## Cause

The list comes from the copy. A crash takes that back to its last flush, and a restarted replica applies nothing until the others have vouched for it, or it is revived. So the intents are only in its log.

## Fix

The node drafts the rest of the replica's log on top of the frozen copy, with the ledger's usual code, and lists the intents of the result. Nothing is stored.
That is what the revival will inherit, so the list now also has the intents of entries that the survivor did not know to be committed.

To list the log's Prepares that no later entry ends was rejected by reading. Only their replies tell a vote from a refusal.

## Cost

The question with intents, which `recover` asks once, drafts every unapplied entry of the groups that it lists. A page of it ends after half a second.
