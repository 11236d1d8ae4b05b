# 751. A mark takes an idle cluster's ledger time along with a long jump of most clocks

**Status:** fixed before any release had it.

**Found by:** a second reading of the changed tests. One test's jump had been shortened from 126 s to 55 s.

## How it showed

Most of the metadata group's clocks jump half a day ahead for two minutes, and return. No client calls meanwhile. Yet [ledger time was ahead](../../docs/operating/troubleshoot.md#ledger-time-is-ahead) afterwards,
so later writes were dated late, and did not expire by age until the clocks had caught up. Nothing was lost or reordered.

## Cause

The cluster's own upkeep raised ledger time to the present, as a client's write does. A mark did so three times: when `Now` chose its time, when each node stored that, and when the metadata group logged the edit.
Any other edit of the map, a change of a group's members and a round of expiry did so too.

## Fix

Only a client's call raises ledger time to the present. The entries of upkeep take the next value of the counter, and a mark takes the greatest that any node has.

An idle cluster's marks now stand still, which exposed a second fault. A node looked for expired history only once the threshold had risen by a sixteenth of `history keep`, or else after an hour.
So the last changes before a lull stayed for that hour. A smaller rise now counts once that sixteenth has passed.

## Test

`they_do_so_if_they_are_made_a_minute_after_such_a_jump`, `they_do_so_even_if_a_round_of_expiry_went_by_the_jump` and `neither_expiry_nor_an_edit_of_the_map_takes_ledger_time_along_with_a_jump`.

## Cost

None.
