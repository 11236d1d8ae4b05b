# 521. A request to S3 was signed before it waited for its turn

**Status:** fixed. The test is `a_request_is_signed_only_once_it_has_its_turn`.

**Found by:** reading.

## How it showed

It was not seen against S3. Over a slow link, an upload can wait behind others for longer than the 15 minutes that S3 allows a signature, and that refusal is not repeated. The wait also used up the time for repeats.

## Cause

The bound of 32 requests at once was in the HTTP client, below the library's signing.

## Fix

The library's own `LimitStore` bounds them, above that. Our semaphore is gone.

## Cost

A request keeps its turn between repeats, and a read of several ranges of one part counts once.
