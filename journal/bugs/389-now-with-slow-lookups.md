# 389. With slow lookups, Python's `now()` and `accounts()` always failed

**Status:** fixed. The test is `the_python_client_tells_the_time_though_lookups_outlast_its_timeout`.

**Found by:** an independent test of the fixes of the clients.

## How it showed

A connected client had sent no read or write. Once lookups took 5.5 s, against its timeout of 5 s, both calls raised `NotRun` for 70 s in a sound cluster.

## Cause

Since the fix of 346, a call cancels its new channels at its timeout, and their lookups with them. It also asks on the client's links, but only a read or write made one.

## Fix

A call that fails begins links to up to three addresses that have host names. A link outwaits the lookup, and later calls use it.

## Cost

The calls still keep to their timeout, so they fail until the first lookup is over. After such a failure the client holds streams that it would not have had.
