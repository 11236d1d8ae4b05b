# 394. One bad head silenced its whole node for `Now`

**Status:** fixed. The test is `a_bad_head_counts_against_a_cut_only_in_its_own_group`.

**Found by:** an independent test of ledger time, as a lead.

## How it showed

One copy on a node of four had a damaged head, and awaited its snapshot. A node that did not hold that group was down. Every group had two sound copies, but `Now` failed, and so would any backup.

## Cause

A node cannot tell what time such a head had, so it gave no answer at all.

## Fix

It answers, and names those groups. Each of them needs a majority without it. A node of 0.3.0 would overlook the names, so only a caller that asks for them gets an answer.

## Cost

Two optional fields in `GetHorizon`.
