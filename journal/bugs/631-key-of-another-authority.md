# 631. `certs` signed with a key that was not its authority's

**Status:** fixed. The test is `nothing_is_signed_with_the_key_of_another_authority`.

**Found by:** reading.

## How it showed

With the `authority.key` of another directory, the command exited 0, and no node accepted the certificates that it had made.

## Fix

The key must belong to a certificate in `authority.crt`. That may be any of several, as while an authority is being replaced.
