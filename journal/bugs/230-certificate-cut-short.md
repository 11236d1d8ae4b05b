# 230. `quillmark certs` took an empty or truncated certificate for done

**Status:** fixed.

**Found by:** a tester. A developer reproduced it.

## How it showed

With `node-2.crt` empty and `authority.crt` cut short, `certs` said that the directory had all its certificates. `certs --application` copied the broken `authority.crt` into the new folder, and succeeded too.

## Cause

A certificate counted as made if its file existed. A crash or a full disk can leave that file unfinished.

## Fix

The file must hold a whole certificate in PEM, or the command fails and names it (`tls/authority.rs`). It replaces nothing, since a machine may have the whole file.

## Test

`a_certificate_that_was_cut_short_is_not_taken_for_whole`. It fails without the fix.

## Cost

`certs` must be able to read the certificates that it keeps. No format changed.

## Review

A tester cut `node-2.crt`, `admin.crt` and `authority.crt` short at every 17th byte, and filled each with zeros. `certs` failed every time, and with a broken authority `--application` left no folder.
It does not look at a node's key, so one that is cut short passes. By reading, a crash cannot leave that, since the key is synced before its certificate is written.
