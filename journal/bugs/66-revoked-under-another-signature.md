# 66. A revoked certificate got back in under its other signature

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

After a client, an admin and a node were revoked, each was let in again once the `s` of its signature had been replaced by `n - s`.

## Cause

Certificates are revoked by a hash that covers the signature, and ECDSA has two valid signatures for each one that is made.

## Fix

A presented certificate is looked up under both of its fingerprints (`tls/fingerprint.rs`). The list keeps its format, so lists that were written earlier revoke both too.

## Test

`a_revoked_certificate_stays_revoked_under_its_other_signature`

## Cost

Up to two more hashes in a handshake.

## Review

A second reader gave a revoked node its certificate's other signature. The Rust and Python clients both refused it, and the Python client accepted it when it was not revoked. The case that showed the bug held too.
