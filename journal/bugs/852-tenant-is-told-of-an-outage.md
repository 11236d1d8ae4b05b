# 852. `status` told a tenant that a healthy cluster was unavailable

**Status:** fixed in 0.4.0.

**Found by:** a trial of the features for money, as a payments company would use them.

## How it showed

With a certificate that has a prefix, `quillmark status` said that 64 of 64 groups could not serve, and that no node answered. `cluster wait` never ended, and `cluster safe-to-stop` said that no node answers.

## Cause

The nodes rightly refuse a tenant whatever concerns the whole cluster. These commands count any failed call as a node that is down.

## Fix

`status`, `slow` and all the `cluster` commands look at their own certificate first, and say that a tenant may not give them.

## Test

`a_tenant_is_refused_every_call_that_names_anothers_account`.

## Cost

None.
