# 652. `--through 2026-12-31` silently left out that day

**Status:** fixed. The test is `a_date_alone_ends_no_period`.

**Found by:** a trial of the product as a payments company would use it.

## How it showed

A statement for a year lacked its last day.

## Cause

A date alone stood for the midnight at which it begins.

## Fix

`--through` and `--at` refuse a date alone, and show both spellings. `--after` still takes one.

Reading it as the day's end was rejected: a script that chains `--after D --through E` would count a day twice, and `history expire` would delete a day more than before.

## Cost

A script that ends a period with a date must add `T00:00`.
