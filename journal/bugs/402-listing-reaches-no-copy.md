# 402. A node that reaches no current copy of some group lists no accounts

**Status:** open. The expected failure is `everything_works_beside_two_cut_links`.

**Found by:** the test that crosses every operation with every lasting fault.

## How it showed

With the links from node 1 to nodes 2 and 3 cut, `Accounts.List` failed for 55 s at one node or more, though writes, payments and statements worked at all five.

## Cause

By reading: node 1's own copy of a group on those three is cut off from its leader, and `ReadGroups` is not relayed to the other two.

## Fix

None has been tried. A node could pass the whole page on to another, as one of the relayed calls.
