# 33. A plain `GetMap` showed groups on nodes that never had them

**Status:** fixed.

**Found by:** the review of commit 7c70588.

## How it showed

On a map of 319,995 spans, 109,186 of 640,000 groups were shown so, and a `Move` from such a node was refused.

## Cause

To fit in 4 MiB, spans were joined to their neighbours. The only callers who got that map knew nothing of the flag that said so.

## Fix

A request without pages gets the exact map. Beyond 4 MiB, which is all that gRPC's clients take by default, it gets `RESOURCE_EXHAUSTED`, with a message that names the pages.

## Test

`a_request_without_pages_gets_the_exact_map_or_an_error_that_names_them`, which [replaces](../checks/changed-tests.md#the-map-without-pages) the test of the old behaviour.

## Cost

From about 250,000 spans on, a caller must ask for pages, or use `Execute`. Raising its limit is not enough, since a node cannot know of that, but it can then ask for one page as large as it likes.

## Review

The first fix sent the map whole up to 64 MiB. A second reader found that a caller with gRPC's default limit then got that library's own error from 4 MiB on, which does not name the pages.
The node now refuses at 4 MiB. The test has a map of exactly that size and one of a byte more, and fails with the former bound.
