# 307. A year was taken for nanoseconds, and a feed could start in the future

**Status:** fixed. The tests are `a_date_or_a_unix_time_in_digits_is_not_taken_for_nanoseconds`, `a_start_in_the_future_is_refused_and_leaves_no_cursor`, and the conformance test's `bad_input_changes_nothing`.

**Found by:** an independent test that tried public reports about other ledgers, on b7620627.

## How it showed

`trial-balance --at 2027` printed 0. `changes --after` a local time without its offset printed nothing, and saved its cursor hours ahead. Both exited 0.

## Cause

The command refused only the numbers from 10^7 to 10^16, and the clients none. The feed checked neither of its bounds.

## Fix

The API refuses a time from 2 to 10^17 in a statement, a feed or an expiry, so one rule serves every client. The command takes digits only from 10^18 on, and refuses `T07-22`, whose minutes would pass for an offset.
A feed is refused if its bounds are swapped, or if it would start over 2 s ahead of ledger time.

## Cost

Dates from 1970 to 1973 are refused, but for the very first moment.
