# 801. `history expire` left changes of an account that was paid three times in a second

**Status:** fixed before any release had it.

**Found by:** a black-box test.

## How it showed

After `history expire --through T`, a payee still had its change at `T`.

## Cause

A `Resolve` [waited for its group's next step](../281-warm-merchants.md). Changes that settle in one entry share a page, and history expires by whole pages.

## Fix

No `Resolve` waits. An account so busy that its changes share entries anyway still keeps the page that holds `T`, as it always has.

## Test

`what_has_expired_is_too_old_for_a_cut_and_stays_so_after_a_restore`.

## Cost

About 3% of the CPU in `bench market`.
