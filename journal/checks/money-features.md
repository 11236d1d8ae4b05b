# The features for money, tried as a payments company would

A tester who wrote none of them used what is new in 0.4 from the manual alone, on local clusters of 3 to 5 nodes.
The builds were development builds of commit dc5e07dc and of one shortly before it. The timings are of the first, with five of the fixes below.

**No acknowledged write was lost, and no tenant saw another's account.** Six bugs were fixed, and two small ones are open.

| Bug | What happened | Status |
|---|---|---|
| [851](../bugs/851-import-takes-contradictory-holds.md) | An import took hand-written holds whose keys disagreed. One left a negative amount held, and one stopped its group. | Fixed |
| [850](../bugs/850-restore-before-the-first-write.md) | A restore to a mistyped year succeeded, with an empty ledger. | Fixed |
| [852](../bugs/852-tenant-is-told-of-an-outage.md) | `status` told a tenant that the cluster was down, and `cluster wait` never ended. | Fixed |
| [853](../bugs/853-stray-value-blocks-a-currency.md) | An account without rules could block `trial-balance --currency`. | Fixed |
| [854](../bugs/854-prefix-with-a-line-end.md) | `certs --prefix` took a control character. | Fixed |
| [855](../bugs/855-map-among-the-largest-accounts.md) | The status page listed the cluster's map as an account. | Fixed |
| [856](../bugs/856-python-logs-a-closed-loop.md) | Python logs a harmless traceback after an event loop has closed. | Open |
| [857](../bugs/857-repeat-in-another-currency.md) | A repeat with the wrong currency is reported as done. | Open |

The guide also still said that TypeScript and Go have no feed, `now` or listing.

## What was tried

| Feature | How | Result |
|---|---|---|
| Rules, holds, `payment`, sums | About 150 commands: each state, floors from −2^63, amounts to 2^63, repeats, odd names, currencies and lifetimes, mistyped payees, and captures after expiry, a void or a freeze | Each decline exited 1 and named its rule. Bugs 853 and 857. |
| Restore to a time | 1,677 lines from 16 threads, with holds, rules, values of 60 KB, deletions, and names that are no UTF-8 or have a line end. It was restored in seven ways, with and without a backup, to times before and after that. | Exports, the feed, sums, statements and payments were all as in the first cluster. Bug 850. |
| Untidy files | Shuffled and repeated lines in several files, with Windows line ends, byte-order marks, empty lines and an empty file | The same result as from a clean file |
| Faulty files | A cut-off last line, a missing line, a missing end, UTF-16, zeros at the end, a line of 40 MiB, and an export | Each was refused with its line, and nothing was written. |
| An interrupted import | 250,001 lines, stopped by SIGKILL and then by SIGINT | The third run finished it. Another `--through` was refused meanwhile, as was a trial balance. |
| Older and expired history | A backup and lines of 0.3.1, and the same of 0.4, each after `history expire` | The exports were equal, and a time that had expired was refused. |
| Imports by hand | Seven accounts with odd rules, balances and holds | Bug 851 |
| Tenants | The commands that name an account, in every position. Also the listing, the export, sums with wider and narrower prefixes, the feed with another caller's cursor, `slow`, `audit`, `backup` and the HTTP pages. | Refused, or limited to the tenant's own. Bugs 852 and 854. |
| Five replicas | Payments, sums, the feed and a backup with two nodes killed. Then a third, and a wiped disk. | It served with two down, refused with three, and lost nothing. |
| A witness | A restore into such a cluster, calls through the witness, and a node killed 11 s after another | It served at once. Killed after only 3 s, it waited, as the manual says. |
| `cluster.toml` | Eight wrong settings of `replicas` and `witness`, and a change of each after founding | Each was refused with its cause. |

The Rust client was used only through the command. Tenants were tried through the command and Python.

## What may surprise, and was left

- `restore --changes` with recent changes waits until 60 s after the last of them. One of 21 lines took 46 s, and 0.5 s with `--no-wait`.
- With `--through`, files that end too early, or are empty, restore what they have and exit 0. Only the time that is printed shows it, since lines do not say which period they cover.
- During an unfinished restore, `payment` and `account show` answer from the part that has arrived, and so may say that a payment was never made. The manual says to keep clients away.
- `trial-balance --check` passes if a mistyped currency or prefix matches no account. It says so only on standard error.
- `hold --for 101y` makes a hold of 100 years, since the command takes all longer times for that.
- Raising a floor can make the capture of an earlier hold fail, as a freeze does.
- If an application without a prefix pays out of a tenant's account, that tenant sees every leg, with the fees' accounts.

## Timings

Four nodes had 1,000 groups, and shared six cores with the clients on a machine with a load of about 150. So only gaps of several times mean anything.
The small ledger had 50 accounts and 100 payments. The large one had 50,000 accounts and 100,000 payments, all of one payer, who also had 20,000 open holds. Single calls are of that payer.

Each cell has milliseconds for the small ledger and then the large. They are medians of 21 calls, or 9 for the command, whose start takes about 15 ms. Sums and listings are medians of 3, and the last three rows are single runs.

| Task | Command | Python | TypeScript | Go |
|---|---|---|---|---|
| Open an account | 20, 21 | 3.0, 4.1 | 8.7, 5.5 | 5.6, 5.8 |
| Pay with rules | 23, 20 | 3.7, 3.7 | 6.2, 6.0 | 3.9, 5.2 |
| Repeat that | 21, 21 | 5.0, 6.7 | 11, 9.7 | 6.5, 7.7 |
| Find a payment | 20, 19 | 2.1, 2.9 | 6.6, 4.3 | 3.5, 3.5 |
| Show an account | 23, 27 | 5.0, 4.1 | 6.1, 5.8 | 4.2, 6.0 |
| Hold | 22, 16 | 1.9, 4.2 | 11, 4.5 | 3.7, 3.9 |
| Capture | 24, 21 | 2.4, 4.1 | 8.9, 5.2 | 4.1, 3.8 |
| Void | 20, 18 | 2.0, 2.7 | 8.1, 4.2 | 4.2, 3.9 |
| `now` | | 4.2, 6.3 | 4.2, 3.4 | 2.3, 4.4 |
| `slow` | 23, 23 | | | |
| Sum all balances | 52, 95 | 26, 111 | 25, 79 | 32, 92 |
| Sum a prefix of 21 accounts or fewer | 50, 77 | 28, 83 | 27, 73 | 22, 83 |
| List the accounts | 45, 206 | 26, 1,025 | 22, 914 | 24, 1,067 |
| Scan about 300 keys, or 140,000 | 18, 933 | 7, 696 | 5, 1,426 | 6, 991 |
| A statement of about 300 lines, or 100,000 | 31, 2,591 | 11, 3,586 | 21, 2,900 | 18, 2,371 |
| The feed of about 500 changes, or 250,000 | 148, 2,764 | 137, 6,816 | 129, 2,187 | 121, 3,143 |

No call on one account grew with the ledger. Three costs stand out:

- The clients list accounts five times as slowly as the command, which asks the nodes that hold them. A page of 1,000 names takes about 20 ms.
- A sum of a small prefix costs nearly as much as one of everything.
- Showing an account reads each expired hold that has not been swept. With 20,000 of them it took 10 to 25 ms in place of 4. Payments and new holds took 4 to 7 ms.

The import of the large ledger's 250,001 lines took 4.8 s, as the last of the three runs above.

## The faults of the trial of 0.3.1

Eighteen scripts from that trial and from a review of public reports were run again.

| Result | Scripts |
|---|---|
| Passed | Ten: the command's floor, erased values, the message for a large amount, slow listings, `NotYet`, one `put` blocking a month's end, payments in the metrics, netted currencies, TypeScript from afar, and many calls at once |
| Passed once their `transfer` had `--no-floor`, since its floor is now 0 | Five: a key with a hyphen, a Windows line end, two postings, a locked bucket, and 30 s of S3 errors |
| Passed after the fix of bug 855 | The largest accounts. Its second move names groups that are not on that node, in 0.3.1 too, so it was run with smaller ranges. So changed, it still fails without the fix. |
| Cannot run | The capture of an expired hold. It calls the guide's old recipe, which the servers' holds have replaced. The guide's test now covers that case. |
| **Still fails** | The next backup after 1% more payments is 99% of the first, since a changed group is copied whole. |

Those about threads' priorities, cgroups and Prometheus concern none of these features, and were not run.

## Recipes and the wallet

[The guide](../../docs/applications.md#further-recipes) says how each of TigerBeetle's eight recipes is done, and what cannot be expressed. The chief gaps are a ceiling as a rule, and moving as much as there is in one request.
[The wallet](../../examples/wallet.py) needed no check, retry or bookkeeping of its own. Its payroll is still not atomic beyond the employer's debit.
Each of the two tests passed 20 times of 20, in under 2 s.
