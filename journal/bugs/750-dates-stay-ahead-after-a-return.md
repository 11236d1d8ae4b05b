# 750. Writes are dated ahead for a minute after most clocks have returned from a long jump

**Status:** fixed. The test is `they_do_so_if_they_are_made_just_after_the_return`, which version 0.3.1 passed under another name.

**Found by:** a second reading of the changed tests. This one had been made to wait 70 s after the return, and not 5 s.

## How it shows

Most of the metadata group's clocks jump half a day ahead for 66 s, while nothing is written, and are then set right. A write that comes 5 s later is dated half a day ahead.
Ledger time never falls, so [it stays ahead](../../docs/operating/troubleshoot.md#ledger-time-is-ahead) until the clocks catch up, and what is written meanwhile does not expire by age. Nothing is lost or reordered.

## Cause

The present moves only once 60 readings in a row have left it behind, in either direction. So it follows the return as late as it followed the jump. Version 0.3.1 followed a step back at once.
A cluster that takes writes during such a jump has its ledger time moved in both versions.

## Fix

The cluster clock remembers the offset that it left for a step ahead, and returns at once when an agreed reading is back there. Other steps back still take a minute, or a short jump back would date writes early.

## Cost

Clocks may be behind for long, be corrected, and later jump back to the same error. That jump is followed at once, so writes are dated early until a minute after it ends.
A node that started during the jump remembers nothing, so the return still takes a minute if all have restarted.
