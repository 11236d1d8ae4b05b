# True power loss

`kill -9` keeps the page cache, so it proves nothing about syncs. Here the machines lost power: their
programs died without closing a connection, and whatever had been written without a sync was dropped.

One run, at a2dcec8. Five nodes held 1,000 groups, each on a 4-core virtual machine of its own, with no
injected sync delay and 400 ms on each deletion. A sixth machine, which was never cut, ran

    quillmark chaos --seed 1 --duration 270s --rate 2000 --cluster store1:7100,...,store5:7100

The cuts were drawn at random, 4 to 11 s apart, and the nodes were started again 1 s after each, with
their usual command line. Replicas were being moved throughout.

| Machines cut at once | 1 | 2 | 3 | All 5 | In all |
|---|---|---|---|---|---|
| Cuts | 7 | 5 | 10 | 5 | 27 cuts, 72 restarts |

| Behind the zeros | |
|---|---|
| Requests; attempts | 1,181,027; 3,655,945 |
| Writes acknowledged; reads answered | 514,896; 444,546 |
| Writes of unknown outcome that ran; that did not | 2,313; 14,067 |
| Writes refused at every attempt; aborted | 77,852; 94,837 |
| Moves finished; removals acknowledged | 345; 3,973 |
| Attempts at removed replicas | 143,728 |
| Accounts searched by porcupine; too hot for it, and checked by version alone | 1,889; 111 |
| Groups that took a write afterwards and were listed in full | 1,000 of 1,000 |

All fifteen kinds of violation were zero: among them acknowledged writes lost, refused writes applied,
non-linearizable accounts, and answers from removed replicas.

The cuts did tear the logs: recovery cut off a broken tail or header 101 times. No node took that for
damage or for a disk that had gone back in time, none logged an error, and none panicked.

## Limits

The virtual disk never leaves a 4 KiB block half written, and a sync of any file saves every pending
create and rename. A missing sync of a directory would therefore not have shown here.
