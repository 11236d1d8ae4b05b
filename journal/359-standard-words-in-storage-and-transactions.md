# Standard words in storage, time, transactions and backups

**Status:** done in version 0.4. It changes no behaviour, format or public name. [Entry 358](358-standard-words-in-replication.md) has the other half, and the method.

## The problem

A review of 0.3.1 found standard words in use for other things. A *commit* of the log was a batch of writes, a *cohort* was no participant of a transaction,
a *lease* was an object from a pool, and a change that had *settled* had nothing to do with settling a payment.
The word "two-phase commit" did not occur where that was implemented. The command line had 53 modules side by side, and the backup crate 46.

## The words

Earlier entries of this journal use the words on the left.

| Was | Is | Was | Is |
|---|---|---|---|
| commit (of the log), label, tip | log batch, header, last-synced marker | manager | transaction coordinator |
| ballot, apart | compact hard state, out of line | coordination | two-phase commit |
| vouching (store) | cross-check | first coordinator, successor | original and recovery coordinator |
| sieve | filter index | gate, passage | latch, waiter |
| gaps | tombstone ranges | bar | abort watermark |
| thinning, weeding | expiry and tombstone compaction | post | escrow add |
| settle, join (files) | single-file compaction, small-file merge | look | read |
| props, steering | placeholder files, cancellation | thrift | last agent |
| anchor | directory handle | inquiry | status query |
| governor, calm | background throttle, baseline | leftover, search | orphan, orphan scan |
| haste, duty | mail priority, worker role | retraction | vote withdrawal |
| present | write time | trace, witnesses | outcome lookup, lookup accounts |
| hear (a time) | observe | cohort | bucket of a vote summary |
| horizon | latest observed | settle, standing (of a key) | finalize, finalized value |
| ceiling | timestamp bound | trail, stretch, extent | changed keys, time range, history bounds |
| timekeeper | timestamp service | news, errand | recent changes, history RPC |
| closing | closed timestamp | hold (on history) | protected timestamp |
| bulletin, stance | poll state, replica role | desk, books | apply context, transaction store |
| stride, outlet | catch-up window, send buffer | lease, shelf (ledger) | pooled, free list |
| bookmark, claim | restore checkpoint, restore lock | heading | entry header |
| freezer, walk | snapshot limiter, range reader | legibility, portable | decodability, backup record |

## The options

| Option | Outcome |
|---|---|
| Call the *present* "agreed wall time", as the review proposed | Declined. The cluster clock now has two agreed times, so each is named for its use: the time of day for deadlines, and the write time. |
| Replace every listed word | Declined for public words that the code also uses throughout (cut, home, step, born, lingering, posting), and for draft, head, outcome, cutoff, permit and series. Most of their modules name the standard term. |
| One module `compat` at the root of each crate | Done for backups. The store's and the ledger's old formats use private parts of the log, the catalogue and history, so each of those has a `compat` of its own. |

## What went wrong

- **A verb does not always survive a replacement.** A change "settles" by itself, but "is finalized". The plural "recent changes" also needs other verbs than "news". So the changed comments were read, and mended by phrase.
- **Grouping files makes cycles between folders.** The backup crate's modules had four pairs that imported each other. Its new folders at first had six.
  Moving a constant, an error type and two functions ended all but those with `compat`. The ledger's cycles join history, entries and transactions, and were left.
- **A module and a function of one name** (`set_aside`) compile, but make links in the documentation ambiguous. Only `cargo doc` shows that.
