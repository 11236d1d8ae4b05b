# Layers of the state store, and one meaning for each word

Status: adopted in part.

## The problem

A count of `impl` blocks and fields found these to be the largest objects. Short files had hidden them.

| Type | Methods | Files | Fields |
|---|---|---|---|
| `sim::Simulation` | 400 | 68 | 24 |
| `store::State` | 152 | 34 | 28 |
| `placement::Map` | 89 | 16 | 9 |
| `replica::Member` | 81 | 12 | 12 |
| `Coordinator` | 55 | 9 | 25 |
| `gateway::Backend` | 40 | 1 | |
| `node::Node` | | | 29 |

In `State`, any part could reach any other, so nothing showed that compaction needs no buffer, or that a flush knows no copy.
The glossary had about 90 terms, and eight words named several things each.

## The options

1. **Views that borrow the whole.** Each part would get a type of its own, but still hold all of `State`. It moves the fewest lines, and enforces nothing. Not built.
2. **Layers that own only what lies beneath them.** The compiler then keeps the order. A lookup follows up to three more pointers. That was not timed.

The second was chosen: database, caches, tables, engine, catalogue. Methods kept their bodies.

For disk space, leases from one pool would have changed when writers stop. Instead the fractions that compaction, the spool and start-up had each worked out moved into `Room`, unchanged, under one table of who stops first.

## Words

The lesser meanings of survey, sweep, lane, detour, gate, receipt, mark and witness were renamed. *Condemned* and *note* stay, since the API and the metrics have them.
The glossary keeps the 25 terms that cross crates. Most others still exist, and are explained where they are used.

## What was not done

The other objects in the table are as they were. A search that follows re-exports, and counts a folder as one module, found about 60 circles of imports where a reading had found 11.
Those in the store are gone. Moving items to break the others was begun, and not finished.
