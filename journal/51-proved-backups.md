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

## Measured

Three nodes held 100 groups: 10,000 accounts of 101 keys, in a backup of 153 MB. The builds had the `quick` profile, and ran by turns: 79fb89a9 three times, and this design four times, or three for `accounts`.
The machine's 32 cores had a load of 46 to 184, so times mean little. "Read" is what the three nodes read from files. Every export and listing gave the same bytes with both builds.

| | Read, MB, before | After | Nodes' CPU, s, before | After | Command's CPU, s, before | After | Time, s, before | After |
|---|---|---|---|---|---|---|---|---|
| First backup | 390 to 396 | 350 to 377 | 2.6 to 3.2 | 1.7 to 2.1 | 0.3 to 0.5 | 0.2 to 0.3 | 1.8 to 3.7 | 0.9 to 4.1 |
| Nothing changed | 25 to 39 | 26 to 58 | 0.3 to 0.4 | 0.4 to 0.5 | 0.2 | 0.2 to 0.3 | 0.4 to 0.7 | 0.5 to 2.1 |
| The same, after two restarts | 146 to 155 | 26 to 72 | 0.8 to 1.0 | 0.3 to 0.7 | 0.3 | 0.2 to 0.3 | 0.7 to 1.2 | 0.4 to 2.3 |
| `--verify` | | | | | 0.3 | 0.3 to 0.4 | 0.2 to 0.3 | 0.3 to 0.4 |
| `restore` | 118 to 146 | 98 to 159 | 15.9 to 17.8 | 19.8 to 23.3 | 1.7 to 1.8 | 1.8 to 2.3 | 8.5 to 10.4 | 5.7 to 15.2 |
| `export` | 179 to 180 | 178 to 181 | 1.1 to 1.3 | 1.3 to 1.4 | 0.4 to 0.5 | 0.5 to 0.6 | 1.4 to 4.0 | 2.0 to 6.2 |
| `accounts` | 639 to 733 | 359 to 363 | 2.2 to 3.4 | 1.5 to 2.0 | 0.04 | 0.1 to 0.2 | 2.5 to 15.0 | 1.4 to 4.2 |

A first backup reads the store once where it read it twice, and reads its 153 MB of parts back instead. A restore costs the nodes about a fifth more. That is probably the drafts and sums of its writes, and was not taken apart.
Nothing was measured at full size, or with S3.

**A wrong guess:** that a listing is cheap since it seeks from name to name. Each seek read about 60 kB, so the old listing read over three times as much as an export, and the first form of the new one read 1,036 to 1,340 MB.
It now scans, and seeks only past an account of more than 64 KiB. A group that holds nothing but accounts just over that size is read whole, on two nodes.

## Checked

- With each of three mistakes planted, a test failed: a listing that asks the same node twice, an export that does not look ahead, and an unadopted reading that is taken on trust.
- For 150 s, twelve groups took 104,445 postings while one copy of each suffered 330 injected faults of five kinds, and nodes were killed 13 times. All 116 backups, 116 exports and 116 listings exited 0.
  Every export and listing was right, as were ten of the backups, drawn at random and restored: each balance counted its entries, and no acknowledged write was missing. The author of the change ran this.

## What is left

- The same damage on both copies that a listing reads hides an account. A lost key alone is not found by a listing, unless it was its account's last.
- An unadopted copy is [not confirmed by its offspring](81-unadopted-copies.md) alone. If all three have inherited the same damage, they confirm it.
- An unadopted group over 64 MiB is printed before it is confirmed. If that fails, the export exits 1.
- An unchanged group is not read, so a backup no longer finds damage there. That is the scrubber's job, and the backup is right either way.
