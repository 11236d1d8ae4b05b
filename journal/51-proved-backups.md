# A backup proves the blocks that it stores

**Status:** in use, in `backup/copies.rs`, `walk.rs`, `unadopted.rs` and `listing.rs`.

## The problem

A backup read one copy, and then had the copies compared. Ten bugs had been mended in that comparison, which had grown to suspects, witnesses and arbiters, and [bug 253](bugs/253-backup-rests-on-one-copy.md) was still open:
what was compared was not what had been read. Exports and listings compared nothing. With the leader's copy damaged, `export` gave 101 for 100 and exited 0.

Each copy now carries sums on which two copies have agreed, so a reading can be judged by itself.

## Options

Only the chosen ones were built. The others were judged on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| What is added up | The records that decode from each block, after its checksum was made. The checksum then travels with the block. | The records as they are scanned, which misses damage in the encoding. A scan of the live copy afterwards, which is bug 253 again. |
| Who reads a part back | Whoever wrote it, past the page cache. The command checks that it is there. | The command. All of a backup would then cross one machine, and its rate would no longer grow with the cluster. |
| No copy passes | The backup is stored with that group marked, and exits 1. | Failing outright, which leaves every other group without a backup just when the cluster is in trouble. |
| An export of a group over 64 MiB | The node proves the rest of the same frozen copy before it sends more. | Failing at the end, though another copy is sound. A file on the command's disk, which may need hundreds of GB. Proving first, which reads every small group twice. |
| Listings | Names from two copies, and an ordinary read for any that only one has. | Proving, which reads a merchant's whole group for each page. Demanding that two lists are equal, which they never are while accounts are opened. |
| Groups that are not yet adopted | A second node adds its copy up, sends nothing, and must have the same surplus. | Keeping the comparison at one index, which was most of the old code. |
| `export --node` | It starts no repair. | Telling the node, as a backup does. Looking at a bad copy would then destroy it, also in the tests that look to see that their damage has landed. |

The plan keeps format 1. An earlier command takes a plan that it cannot read for a damaged one, and would then add a drill's backup to the real series. Indexes and manifests have format 2, which it refuses.
A failed proof also ends the call with an error, since an earlier command takes a piece that it does not know for a heartbeat.

## What is left

- The same damage on both copies that a listing reads hides an account. A lost key alone is not found by a listing, unless it was its account's last.
- Two unadopted copies that inherited the same damage confirm each other, as they did before.
- An unadopted group over 64 MiB is printed before it is confirmed. If that fails, the export exits 1.
- An unchanged group is not read, so a backup no longer finds damage there. That is the scrubber's job, and the backup is right either way.
