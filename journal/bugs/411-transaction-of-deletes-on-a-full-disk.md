# 411. A full disk refuses a transaction that only deletes

**Status:** open, since its fix was undone. The expected failure is `a_full_disk_takes_a_step_that_only_deletes_while_every_voter_has_headroom`.

**Found by:** [an attempt to create money](../checks/creating-money.md).

## How it showed

It got `BUSY`, though the manual says that deletes go on.

## Cause

Every step that begins work counted as adding data, whatever its legs did.

## What was tried

A step whose legs neither put nor add went on as a plain delete does. An independent test then stopped a cluster for good, in three runs of three: two leaders each
let in an intent of 7 MB within a fifth of the headroom. Together they were owed more than that, so every later entry was refused, even the steps that would have ended them.
That is worse than a refusal, so the change was undone. A fix must first give such steps room that no intent can take. The same may be possible just above the reserve, which was not tried.
