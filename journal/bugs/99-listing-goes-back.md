# 99. A listing's token could go backwards

**Status:** fixed.

**Found by:** the review of commit 7c70588, as a suspect. A developer then reproduced it.

## How it showed

It was read in the code. A node that stood still for 500 ms at the start of a page would return no accounts, and a token before the one that it was given. The next page then repeated accounts.

## Cause

The page's time was checked before its first batch of groups, and the token then named the start of the first group.

## Fix

A page always reads one batch.

## Test

`a_page_whose_time_was_up_before_it_began_still_gets_somewhere`. The pause itself, between two adjacent lines, was not staged.

## Cost

None.

## Review

`a_listing_whose_pages_are_all_late_still_has_every_account_once` lists a real cluster, by pages whose time is up before they begin. Without the fix its first token does not advance.
