# 347. The image had no root certificates, so it could not use S3

**Status:** fixed. The test is `the_image_has_the_root_certificates_without_which_no_bucket_opens`.

**Found by:** an independent test of the libraries, on b7620627.

## How it showed

With the machine's roots hidden, `backup` to S3 exited 1.

## Cause

`debian:bookworm-slim` lacks `ca-certificates`.

## Fix

The image installs them. No container engine was at hand, so the test only reads the recipe.

## Cost

The image also gains OpenSSL, on which that package depends.
