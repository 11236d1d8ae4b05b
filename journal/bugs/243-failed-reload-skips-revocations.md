# 243. A reload that failed on another file skipped new revocations

**Status:** fixed.

**Found by:** a tester of the clients, by reading. A developer then showed it on real processes.

## How it showed

A certificate was revoked while the nodes' key files were missing. After SIGHUP they logged "kept the old certificates", and the revoked certificate's write was stored.

## Cause

A reload took all the files or none.

## Fix

If a reload fails, the node still adds whatever the list names, provided that the list itself can be read (`tls/identity.rs`). That closes connections like any revocation. Only a reload that succeeds takes a revocation back.

## Test

`a_reload_that_fails_on_another_file_still_takes_up_new_revocations`, which fails without the fix.

## Cost

None.

## Review

A tester revoked an application's certificate while `authority.crt` was cut short, and a node's while all the nodes' keys were missing, on three real nodes. After SIGHUP the application's open connection was served no more, and the node was cut off.
The other two nodes went on serving and listing. A later reload that succeeded, with an empty list, let both back in.
