# 247. `sh finish.sh` exited 0 though a missing leg had not been made

**Status:** fixed.

**Found by** a tester, by reading. A developer reproduced it on three real nodes.

## How it showed

Of the two commands that `finish_transfers.py` printed, the first was aborted and the second succeeded. The shell exited 0, and one transfer still had one leg.

## Cause

A shell exits as its last command did. The tests ran the commands with `sh -e`, which the manual does not.

## Fix

The printed script runs every command, counts the failures, and exits 1 with that count if there are any.

## Test

`the_scripts_commands_fail_as_a_whole_if_any_leg_is_not_made`. It fails without the fix.

## Cost

The script has two more lines than it has commands. A second run, in which every guard aborts, exits 1 as before.

## Review

A tester who did not write the fix found no fault. With a stand-in for `quillmark`, the script exited 1 with the right count if its first or last command failed, and 0 if none did, under `sh`, `sh -e` and `bash`.
One account's name had quotes, a substitution and a newline. An empty export still gives an empty script.
