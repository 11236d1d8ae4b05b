# 299. `recover` took back `history keep`, and history that had survived was deleted

**Status:** fixed. The test is `no_history_expires_by_a_revived_setting_until_an_operator_has_confirmed_it`.

**Found by:** an independent test of suspected faults.

## How it showed

The only survivor had missed `history keep 30d`. After `cluster recover` it expired history by the setting before, and nothing said so.

## Cause

A leap goes on from the survivors' map, and expiry took that map's setting for the operator's word.

## Fix

A leap puts the setting in doubt, and nothing expires until it is set again. `recover`, `status` and `history` say so. A backup carries the doubt into the restored cluster. This needs no new cluster version. See [the design](../136-facts-in-the-map.md).

## Cost

History grows until an operator confirms the setting.
