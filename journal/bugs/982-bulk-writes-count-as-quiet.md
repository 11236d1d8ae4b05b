# 982. A bulk load passed for slow quiet requests

**Status:** fixed. Nothing was lost, and no answer was wrong.

**Found by:** filling groups on [separate machines](../investigations/separate-machines-0.4.md#full-groups-on-six-machines), where the hot groups' share stayed at its least throughout.

## Cause

A write of 2 KiB or more waits up to half a second for its pace. A bulk load goes round many groups, so none of them is hot, and those waits went into the histogram of quiet requests.
The background throttle reads that histogram, so it slowed hot groups, moves and merges for nothing.

## Fix

A large write that arrives while others wait for their pace is timed as a hot request. At other times it is still quiet, and admission control hears of it in either case.
The test is `a_large_write_that_waits_for_its_pace_is_not_timed_as_a_quiet_request`. The gain in the time to fill was not measured.
