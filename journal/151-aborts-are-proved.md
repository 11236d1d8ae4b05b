# An abort is proved before it is logged

**Status:** in use. It replaces the reads that depended on elapsed time, in the first fixes of bugs [417](bugs/417-deposed-leader-undoes-a-forgotten-commit.md) and [444](bugs/444-woken-leader-aborts-a-committed-payment.md).

## The problem

An abort was right only if its entry got a majority. A revival commits a survivor's whole log, so a deposed leader's abort could stand against its successor's commit.
Both first fixes guessed from elapsed time whether a leader might be deposed. Each left cases, and one of each has now been staged in the simulator.

## Options

The first three were judged by reading. The numbers are the payments that `a_hot_account_that_is_offered_far_more_than_it_can_take_still_takes_all_that_it_can` counts, with seeds 0 to 5. It demands 300 of seed 0.

| Option | Verdict |
|---|---|
| A revival drops or voids aborts that were not known to be committed | A survivor's commit index lags, and later entries may have spent what the abort freed. It changes the recovery rule. |
| An abort leaves a record, from which a revival brings the intent back | History may have settled past its time. The record would have to hold that back, and then costs as much as the intent. |
| At home, a read before every abort | A read forbids no later commit. The leader can be deposed just after it. |
| No check at all, for comparison | 305, 270, 305, 267, 312, 317 |
| A retraction at home, and a read for each inquiry elsewhere | 220, 193, 374, 263, 190, 292. The reads alone give 148 for seed 0. |
| The same, but an inquiry never aborts, for comparison | 369, 290, 379, 305, 335, 403. So most of those aborts only repeat one that is in the queue. |
| **A retraction, and one read for all of a group's waiting inquiries** | The test passes. The read queues behind the coordinators' own aborts, so they are not repeated. |

## The choice

**A home retracts its vote in an entry of its own.** Once that is committed, no successor can commit, so the abort is true in any log. The retraction frees no key and tells nobody, so a revival can disregard it and trace the intent as usual.

**Elsewhere, "the home knows nothing" and then "the intent is still there" prove an abort.** Both that read and the abort go to the node's own replica.
A late Prepare can leave a second intent of a committed attempt, whose abort would be wrong in a deposed leader that still holds the first.

The recovery rule is unchanged, and so is its model.

## What it costs

An abort after the home's vote takes two commits there in place of one, and holds its keys for that long. That is a condition that fails in another group than the first, a deadlock, or a late vote. A commit costs nothing more.

## Wrong guesses

- That a read always costs too much under overload, as the first fix of 417 found. Only one for each intent does.
- That one more commit would harm no request. With commits of 1.2 s, a failing condition starved: its answer came just after the attempt was given up, and was thrown away. It now counts until the abort is sent.
- That a client can be told `BUSY` at its deadline once the retraction is committed. In seed 9400001368 a revival that had lost no entry then disregarded it, and the payment ran.
