# Suspects

The review of commit 7c70588 also named faults that it had only read in the code, or had seen once. Those that proved real are [bugs](../bugs/README.md).
This is what became of each.

| Suspect | Outcome |
|---|---|
| With over 2,000 spans, data that was set aside is deleted between two batches of the rebuild. | It was real, and was mended with [bug 45](../bugs/45-set-aside-fills-the-disk.md). `a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that` and `a_disk_has_not_replaced_another_between_two_batches_of_its_rebuild` fail if only moving spans are looked at. |
| A learner reports only its commit index to `recover`, which can pass over its last entry. | Real, and fixed with [bug 6](../bugs/06-stale-copy-revived.md). `a_learner_that_alone_holds_the_last_write_is_not_passed_over` fails when the planted bug `pass-over-learner` puts it back. |
