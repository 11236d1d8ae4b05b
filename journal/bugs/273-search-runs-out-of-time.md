# 273. `chaos` could not judge a history with many lost replies

**Status:** fixed.

**Found by:** a developer who ran the tests of `quillmark chaos` again and again on a crowded machine.

## How it showed

In 1 of 28 runs, the test with power cuts ended with "NOT JUDGED: the search for a linearization ran out of time". The account had 83 operations. That history was not kept.
With up to 300 to 600 ms added to each sync, 2 more runs of 47 ended so. In a third, an account with 12 writes that ran unanswered took 4 of the 20 s that are allowed.

## Cause

The search tried such a write as early as it could, or passed over a read, and learnt of its mistake only when some answer was overdue. By then it had tried every order of all that overlapped.

## Fix

Every write signs the account, so a state never returns, and the answers say much about the order (`chaos/check/sightings.rs`). The search now takes no step that leaves a state before its reads and its known successor,
or that gives a write another result than some answer shows. It takes the reads of one state in the order in which they were sent. It still looks at no version.

These rules only refuse steps, so nothing passes that would have failed. The time limit, and the rule for which accounts are searched, are the same.
Those three histories, and 76 others, were judged again. All are valid, and no account with ten or more such writes took over 2 ms. The test then passed 39 runs of 39 with up to 300 ms added.

## Test

`many_lost_replies_are_explained_though_the_first_write_sent_ran_last` and `many_overlapping_reads_are_explained_though_one_that_was_sent_last_ran_first` are both undecided without the fix.
`sightings_change_no_verdict` compares the search with the former one on 50,000 short histories, true and false.

## Cost

None. The search is still exponential at worst, in the unanswered writes that no answer shows.

## Review

A second reader found no fault. No false history can pass: the rules only refuse steps, and a signature is blurred only where no answer could match it or its stand-in.
No true one can fail: each write has its own number, so a state comes once, and all who saw it come before the next write. Neither reads nor aborted writes change it, so the order of sending is as good as any for them.

The search agreed with a separate, exhaustive one on 1,000,000 short histories, 624,123 of them valid. They had tied times, shuffled numbers, reads answered twice, dropped requests and forged answers, some with the stand-in's signature.
Of 1,000 true histories of 100 requests it rejected none. Five, all among those with the most overlap, were undecided after the 0.1 s that this trial allowed.
