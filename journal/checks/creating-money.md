# Trying to create or lose money

A model that had written none of transactions, history, the feed or cuts tried them with real processes, on one crowded machine, for about half an hour.
Most requests came from a client that was generated from the proto alone. Its scripts are not kept.

## What it found

| Fault | Seen | Fix, and its test |
|---|---|---|
| Version 0.2's `backup` and `export` still worked on a new cluster, and are no cuts. | Under payments both exited 0. The backup restored to a sum of 144, and the export added up to -19. | A node gives a group that has had a transaction only at a cut. `a_group_that_has_had_a_payment_is_copied_only_at_a_cut` |
| A backup left out a group at version 0, with the deadlines of its request ids. A first leg of Expects alone leaves its group so. | `restore` did not wait, and the resent payment ran twice. | Such a group is kept. `a_payment_that_changes_nothing_at_home_does_not_run_again_after_a_restore` |
| A restore forgot `history keep`. | A cluster that kept 30 days became one that keeps one, which would expire the rest at once. | The plan has that time. `a_restored_cluster_keeps_history_for_as_long_as_the_old_one_did` |
| `changes >> FILE` joined its first line to half a line. | With a file that was cut short by hand, a change became unreadable. | It drops the half. `a_line_that_a_kill_has_torn_spoils_no_other` |
| `20270108`, or a Unix time in seconds, was taken for nanoseconds. | `trial-balance --at 20270108` printed 0, for 1970. | Numbers of 8 to 16 digits are refused. `a_date_or_a_unix_time_in_digits_is_not_taken_for_nanoseconds` |
| Rust's `now` gave each silent node a whole timeout, at every call. | An export beside two such nodes took over 55 s, so `an_export_with_a_long_timeout_gets_past_two_silent_nodes_to_the_survivor` failed. | The next node is asked too after half a second. |
| The guide opened an account with a plain `put`. | Once such a change expires, the account answers for no earlier time, so its first monthly statement fails. | The guide uses `transact`, and says why. |

## What held

| Tried | Checked |
|---|---|
| Random writes, reads and statements with odd keys, overflows, up to 16 legs, short deadlines and resends. Some runs had kills, pauses, moves and jumping clocks. | Every reply, statement, export, feed and restored history equalled a replay in the order of time. No read was stale. |
| 400 racing posts against a floor, and against overflow, with room for 100 | Exactly 100 ran. |
| 4,206 transfers, each made by three callers with one key, through kills, pauses and jumping clocks, and again after a restore of an earlier backup | Each paid once. Another amount always got `KeyReused`. |
| An application's certificate, and a read-only one | Each new command was allowed or denied as documented. |
| One request id sent at once with other amounts and other first accounts | The books balanced. |
| About 60 malformed or extreme requests and command lines | Each got the answer that the proto gives. |
| Directories and backups of both earlier formats, with one node absent at first | Payments, past values, cuts and backups were right. Version 0.2's `transfer.py` still works. |
| One full disk, and three | Cuts, statements and the feed went on. `history expire` gave the space back. |
| Two disks of three or five destroyed under payments, or all of the metadata group's, and `cluster recover` | The books balanced, and a backup succeeded. |
| Scans of 1,500 accounts across flushes, restarts, moves and expiry | All equalled a model. |

## What is left

- **Large changes of equal time.** A statement is `INVALID` if one time's changes exceed 1 MiB. That takes several of the largest transactions, with one time, in one account. One tie was seen in 11,000 payments, and none among large ones.
- An account that was opened by a plain write, or by version 0.2 and then written plainly, answers for no time before that change once it has expired. The proto says so.
- `transfer` says only "busy" on a full disk, though the node names the disk. On such a disk a `Transact` of deletes is refused too.
- `changes --cursor-file` into a pipe saves its cursor once the lines are in the pipe, so a reader that dies loses them. Write to a file, or call `follow`.
- A refused backup of version 0.2 takes 20 s to fail, and leaves a partial backup. `restore` then needs `--id`.

Not tried: power cuts, cut links, and more than five nodes. Whether any run got a fresh id was not recorded.
