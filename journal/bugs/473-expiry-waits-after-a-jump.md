# 473. Expiry paused for an hour after a long jump

**Status:** fixed. The test is `they_do_so_even_if_a_round_of_expiry_went_by_the_jump`.

**Found by:** reading. The simulator then showed it.

## How it showed

All clocks of an idle cluster were half a day ahead for two minutes. Later plain changes outstayed `history keep`.

## Cause

A node begins a round when more is due than its last went for, and otherwise only hourly. The last had gone by the jump.

## Fix

That mark falls with the time that most clocks agree on.

## Cost

Nothing.
