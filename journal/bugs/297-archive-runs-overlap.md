# 297. The manual's archive script lost changes when two runs overlapped

**Status:** fixed. The test is `a_run_of_the_manuals_recipe_leaves_the_files_of_an_unfinished_one_alone`.

**Found by:** an independent test of the clients, on b7620627.

## How it showed

One run waited out an outage, and the next began. The archive then lacked 83 to 168 changes that `archived` had passed.

## Cause

Both runs wrote the file `part`.

## Fix

The script takes a lock, and a second run exits 1. The test runs the manual's own text. `changes --cursor-file` had the same flaw, and now locks its cursor file.

## Cost

The script needs `flock`.
