# 750. Writes are dated ahead for a minute after most clocks have returned from a long jump

**Status:** open. Its expected failure is `they_do_so_if_they_are_made_just_after_the_return`, which version 0.3.1 passed under another name.

**Found by:** a second reading of the changed tests. This one had been made to wait 70 s after the return, and not 5 s.

## How it shows

Most of the metadata group's clocks jump half a day ahead for 66 s, while nothing is written, and are then set right. A write that comes 5 s later is dated half a day ahead.
Ledger time never falls, so [it stays ahead](../../docs/operating/troubleshoot.md#ledger-time-is-ahead) until the clocks catch up, and what is written meanwhile does not expire by age. Nothing is lost or reordered.

## Cause

The present moves only once 60 readings in a row have left it behind, in either direction. So it follows the return as late as it followed the jump. Version 0.3.1 followed a step back at once.
A cluster that takes writes during such a jump has its ledger time moved in both versions.

## What can be done

Keep writes stopped for 70 s after the clocks have been set right.
A fix must not follow every step back at once, since a short jump back would then date writes early. The cluster clock could remember the offset that it has left, and return to that one at once.
