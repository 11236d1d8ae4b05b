# What a payment costs in the core

**Status:** in use.

## The problem

Only a posting's steps were counted, so nothing kept a payment's cost from growing. `lab/counts` now also runs the managers of transactions, and counts a payment between two quiet groups.

It takes five entries, and so 15 drafts and 34 turns. That was **769,000 instructions, which is nine postings.** The drafts were over 60% of it.
Each replica encoded the transaction's legs again for every digest and for every record that holds them, though it had just decoded them from those very bytes.

## What changed

The legs now keep their encoding (`Encoded`), which is dropped if they are changed. A step's usual reply is written without prost, and a property test compares the two.
Together with cheaper keys for locks and records, that took a payment to **716,000 instructions.** No stored byte changes, since only nodes encode steps, and they use prost.

A filter of one word then spared most searches among the keys of an entry, and a draft of under 24 changes lost its own filter. That left **705,000,** and took 500 from a posting.

## What is left

A payment still allocates 484 times, mostly to decode steps and records that are then read once. Reading those in place, as [a posting's operations are](67-ledger-on-borrowed-bytes.md),
should gain about a fifth. Fewer entries gain more, and that is what a standing prepare gives a busy account.
