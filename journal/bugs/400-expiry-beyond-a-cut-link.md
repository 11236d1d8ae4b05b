# 400. A node that was cut off from the metadata group's leader took no expiry

**Status:** fixed. The test is `everything_works_beside_a_cut_link`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

With one link cut, `Changes.Expire` at one of its ends gave `UNAVAILABLE` after 10 s, each time.

## Cause

An operator's command takes no detour, since a late copy could outlive its refusal (bug 223).

## Fix

An expiry does. It is never refused for good, and a late copy changes nothing. Other commands must still be given at a node that reaches that leader.

## Cost

None. The notes are those of 0.3.0.
