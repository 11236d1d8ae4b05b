# 333. A slow but steady consumer was dropped

**Status:** fixed. The test is `a_consumer_whose_reader_is_slow_keeps_its_stream`.

**Found by:** an independent test of the use of libraries.

## How it showed

At 250 changes a second, consumers began again after 30,000 to 92,000 changes.

## Cause

The node took a minute without HTTP/2 credit for a minute without reading, but libraries return credit megabytes at a time. The command also blocked its only thread on its output, and so answered no ping.

## Fix

A stream is no longer ended for being slow, but [only when its place is needed](334-idle-consumers-keep-others-out.md). The command writes on another thread.

## Cost

A stream that nobody reads keeps its memory until another consumer needs it.
