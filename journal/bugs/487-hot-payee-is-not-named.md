# 487. An account that was hot only by its legs was missing from `status`

**Status:** fixed. The test is `an_account_that_is_hot_only_by_its_legs_is_named_with_those_of_all_nodes`.

**Found by:** [reading](../92-step-links.md).

## How it showed

A merchant that many quiet accounts pay was not among the hottest, in `status` or on the status page.

## Cause

The list counted each request under its first account alone. Further legs were counted apart, with no name, and only for admission.

## Fix

A node lists both. The legs come by many nodes, so the command and the page add those up, and name each group once.

## Cost

`HotSpot` has one more field. A leg that is forwarded counts on two nodes.
