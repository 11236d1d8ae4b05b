# What the fixes cost the storm

**Status:** a running record. [Each bug's file](../bugs/README.md) says what its own fix cost.

`quillmark bench storm --short --scale 1`, with release builds of 7c70588 and 80bcfd1 taking turns on one 32-core machine that did nothing else.
80bcfd1 has the first fix of every bug but 54, 68 and 75, and few of the changes that their reviews brought.

| | 7c70588 | 80bcfd1 |
|---|---|---|
| Quiet p99 on the stressed node, calm, ms | 5.12, 4.29, 5.31 | 4.86, 5.12, 4.35 |
| The same beside the hot groups | 6.98, 5.31, 6.02 | 5.82, 6.66, 5.50 |
| The same in the wave | 8.70, 7.04, 7.17 | 7.55, 8.58, 6.53 |
| The wave's worst second | 9.98, 7.81, 7.87 | 8.32, 16, 6.91 |
| CPU for a calm write, µs | 278, 258, 277 | 274, 278, 262 |
| Wrong answers, of over 3 million in each run | 0 | 0 |

The difference is within the spread of the runs. The storm does not use plain `Execute`, backups, second moves or TLS, where the fixes added most work, and those were not timed.
