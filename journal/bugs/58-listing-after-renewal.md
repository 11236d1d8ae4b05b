# 58. `Accounts.List` failed after certificates were renewed

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

The nodes' certificates were renewed and reloaded, and the old ones revoked. In a healthy cluster, every listing then failed.

## Cause

A node lists as a client of its own cluster. It kept the client of its first listing for ever, with that certificate.

## Fix

The first listing after each reload makes the client anew.

## Test

`accounts_are_listed_after_the_certificate_of_the_first_listing_has_ended`, which fails at 7c70588.

## Cost

That listing waits for a new connection.

## Review

Its three reproductions were run again, and held. Nothing else was staged.

A later tester renewed the certificates of five real nodes six times, and revoked the old ones, with the reloads in random order. Three callers listed accounts through any node meanwhile.
All 230 listings succeeded, and each had every account exactly once.
