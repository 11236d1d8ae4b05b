# 31. `quillmark certs` overwrote the authority's only key

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

In a folder that held only `authority.key`, as the manual's advice to lock it away leaves it, `quillmark certs` exited 0 and replaced the key.

## Cause

The authority was taken to be missing if its certificate was, and every write first deleted what was there.

## Fix

A write now fails if its file exists, and only the pairs of nodes and roles are deleted beforehand. A key without its certificate is refused, with advice. Keys, certificates and the list of revocations are also synced.

## Test

`the_authoritys_key_is_never_replaced`

## Cost

After an interrupted first run, the operator must delete the lone key by hand.

## Review

A second reader ran `certs` in five ways, with names such as `..` and `authority.key`, beside a certificate that was missing, empty or a dangling link. The key never changed.
Four runs at once on a new folder left a valid chain in 15 tries of 15. It held.
