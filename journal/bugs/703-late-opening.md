# 703. A late copy of `Open` brought back a standing prepare that had been recovered

**Status:** fixed before any release had it.

**Found by:** a review, by reading.

## How it showed

It could have lost the credits of payments that had been answered, with no disk lost. That needs a step that is delayed for over a second, while its holder is paused for as long.

## Cause

A step may be sent twice, and nothing remembered that a prepare had ended. The late copy opened it anew, with its first list of payers' groups. The holder took that for its own prepare and paid on.
A later sweep would then miss groups, or a repeated last deposit of the old recovery would end it.

## Fix

A group refuses to open a prepare that was asked for more than a term ago. A recovery always leaves the group's time beyond that.

## Test

`a_late_copy_of_its_opening_does_not_bring_back_a_prepare_that_was_recovered`.

## Cost

A group that takes over a second for a step gives no standing prepares.
