# 363. `cluster retire` exited 1, and retired the node all the same

**Status:** fixed. The test is `a_retirement_that_the_paused_rebalancer_holds_up_says_so`.

**Found by:** an independent check of clients' requests against the promises.

## How it showed

Under a paused rebalancer the command exited 1. After `resume-rebalancer` the node left for good.

## Cause

The change was recorded first, and any failure to follow it was an ordinary error.

## Fix

The command refuses before it records anything, unless it has `--no-wait`. Any `cluster` command that cannot follow a change which it has recorded exits 4. The exit codes name the commands that exit 1 after doing what they could.

## Cost

A script that wants a retirement to begin at `resume-rebalancer` needs `--no-wait`.
