# 128. A group is said to have caught up while a member lacks an entry

**Status:** open.

## How it showed

In seed 27351 of the simulator, the survey behind `cluster wait` and `/readyz` counted a moving group as fully replicated, while a committed entry was on only two nodes. An operator who trusted that could stop one of them too soon.

## Cause

Not known.

## Fix

Not tried yet.

## Test

`a_group_is_not_said_to_have_caught_up_while_a_member_lacks_an_entry` in `sim/tests/open_bugs.rs`, which is expected to fail.

## Cost

None yet.
