# 356. A restore left no line in any audit log

**Status:** fixed. The tests are `a_restore_is_in_the_audit_log` and `holds_a_restores_writes_later_pages_and_long_locations_are_in_the_audit_log`.

**Found by:** an independent test of guards and bad input.

## How it showed

No node recorded a restore, a write to its account, a hold on expiry, or a `ReadRecords` that did not begin with the empty key. A backup's location was cut after 200 characters.

## Cause

These acts take many calls, which would have drowned the log. So their handlers checked the role and recorded nothing, or guessed which call was the first.

## Fix

Such an act is recorded at its first call, allowed or not, and again each minute. It is known by its caller and its description. A refused step of a transaction is recorded too. A text keeps 5,000 characters.

## Cost

Each write of a restore takes a lock and formats a short text. An export by an application leaves a refused hold in the log.
