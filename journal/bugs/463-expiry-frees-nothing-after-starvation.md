# 463. On a starved machine, `history expire` can leave full disks full

**Status:** open. The test that shows it is `expiry_empties_disks_on_which_deletes_have_taken_all_that_they_may`, which passes unless the machine is starved. It has no expected failure.

**Found by:** a run of the tests on a crowded machine.

## How it showed

At a load average of 200 to 400 on 32 cores, that test failed 8 runs of 8, one of them with nodes of 1925a8c0. Writes had not resumed 55 s after the command.
In one run the disks were watched: each stayed at about 116 of 192 MiB, no thread was runnable, and raising all their priorities changed nothing. In a run that passes they reach about 165 MiB first.

## What was tried

It passed with less load, and also on two cores beside six or eighteen busy loops. The cause is not known. Perhaps the changes do expire, and no merge is then due.
