# 632. SIGHUP took up a node's own expired certificate

**Status:** fixed. The test is `a_node_keeps_its_certificate_if_it_is_given_an_expired_one`.

**Found by:** reading.

## How it showed

A node that was given an expired certificate replaced its good one, and the others then refused its links.

## Cause

A reload verified the certificate, but gave up for only two of the ways in which that can fail.

## Fix

It gives up for any, and logs why. New revocations are taken up all the same.
