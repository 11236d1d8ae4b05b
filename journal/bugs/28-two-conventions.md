# 28. The repair after a restore did not see the example's transfers

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

After a backup under load and a restore, `finish_transfers.py` printed nothing, though 23 transfers had one leg. The total was 166 short.

## Cause

The example wrote `sent/` and `received/`, and the manual and the script knew only `transfer/`.

## Fix

The example now writes the manual's entry on both legs ([bug 27](27-transfer-loses-money.md)). The script pairs legs by their contents as well as their key, and puts `--` before the account.
It names what it cannot mend and exits 1. That includes lone legs of the old program, whose keys do not always say who paid.

## Test

`the_script_mends_the_examples_transfers_whichever_leg_a_restore_has_lost`.

## Cost

None beyond bug 27's.

## Review

A second reader took one leg out of each of 46 transfers with [awkward names](27-transfer-loses-money.md#review), half of them debits, and ran the script's commands twice. Every balance was right, and a second comparison printed nothing.
A real backup under load, and its restore, balanced too. It held.
