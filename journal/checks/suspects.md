# Suspects

The review of commit 7c70588 also named faults that it had only read in the code, or had seen once. Those that proved real are [bugs](../bugs/README.md).
This is what became of each.

| Suspect | Outcome |
|---|---|
| With over 2,000 spans, data that was set aside is deleted between two batches of the rebuild. | It was real, and was mended with [bug 45](../bugs/45-set-aside-fills-the-disk.md). `a_disk_has_not_replaced_another_while_groups_that_wait_for_repair_still_list_that` and `a_disk_has_not_replaced_another_between_two_batches_of_its_rebuild` fail if only moving spans are looked at. |
