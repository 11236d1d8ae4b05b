# Each table has its own threads for merges

**Status:** in use.

**The problem.** On [six machines](investigations/six-machines.md), a wave of 111 s took four nodes' debt of compaction past 20 runs, two of them on quiet hosts, and 12% of quiet writes were refused or late.
Merges yield to a wave, down to a twentieth of their pace, and hasten again only for their own table's debt. But the small tables shared two threads, which also merged entries and rewrote single files.
So a slow merge without debt kept a table in debt from merging at all. Shorter waves had ended before that showed.

| Option | Verdict |
|---|---|
| Every merge hastens for the greatest debt of any table | Not built. A pile of tiny runs would set gigabytes of merging going in the middle of a wave. |
| Hand a thread over between steps | Not built. One step can take minutes at that pace. |
| **Threads for each table, and one for rewrites of single files** | Built: 15 in place of 6, which mostly sleep. |

**By itself,** in `slow_merges_of_some_tables_do_not_let_the_runs_of_another_pile_up`, the store was overrun after 27 flushes, and now is not.
In the later waves on those machines, the greatest debt that was sampled was 14.
