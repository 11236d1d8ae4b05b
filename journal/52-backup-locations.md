# A backup's location is taken literally, closed to others, and passed on only by order

**Status:** in use, in `backup/location.rs`, `bucket.rs`, `bucket/http.rs`, `local.rs` and `ownership.rs`. A series is now passed on by [numbered files](171-one-owner-for-a-series.md).

## The problem

Other systems' public bug reports, and a reading of the S3 library, suggested eight faults. The first three rows were shown by scripts, and the next four were reproduced with 79fb89a9 against a local server.

| What was done | 79fb89a9 | Now |
|---|---|---|
| `backup s3:/bucket/x` | Exit 0, into the local folder `s3:` | Refused |
| The prefix `ledger~1` | Went to `ledger%7E1` | Kept |
| A file `Icon\r` beside the backups | Every command failed | Ignored |
| Umask 022 | Modes 644 and 755 | 640 and 750 |
| A drill's cluster was backed up to the real series | Exit 0, and the real cluster was then refused | The drill is refused |
| One conditional write had its connection reset | Failed in 6 ms | Succeeds, with every file's first write reset |
| One listing was not answered | Failed after 30 s, with one request sent | Sent again after 20 s |
| `AWS_PROFILE` without keys | By the library's source, the machine's role is used. It was not run, as that asks a metadata service. | Refused by name |

## Options

**Near-URLs.** Refusing every colon would refuse `backup-12:30`. Demanding that the directory exists would break the first command of the manual. So a list of shapes is refused, and `file://` with an absolute path is always taken as it is.
A first list looked only at the beginning, but `realpath` puts the working directory in front. So any folder whose name ends in a colon is refused.

**Prefixes.** An old series is under the encoded spelling, and one that another tool has uploaded is under the literal one. If both exist, either choice could restore a stale ledger with exit 0, so that is refused. It costs one or two listings, for odd prefixes only.

**Stray keys in S3.** The library refuses a whole listing for one key that is no path to it. Listing by the prefixes `0` to `9` takes ten requests, and still trips over `2027\r`. Signing our own request needs a second client.
So the answer loses all but the backups' folders before the library reads it. A key with a byte that XML cannot hold was not tried: the test server cannot list one.

**Modes.** With 600, a node's parts could not be read by an operator of another user. So the group keeps its rights, and files take the location's group. The library cannot set a mode, so small files are now written by our own code, as parts were.

**Drills.** Nothing in a restored cluster shows whether the old one is alive, and asking it fails in just the cases that matter. So it takes the operator's word, `restore --take-over`.
A flag of `backup` was the alternative. It would end up in the scheduled job, which a drill copies. Whoever forgets the flag loses nothing: `restore` and the refused backup both name the file that says the same.

**Timeouts.** The library's limit covers a whole request, so on a slow link every attempt fails. Its read timeout also runs during an upload. So we bound silence ourselves, give an upload time by its size, and report each such failure as the kind that is always repeated.
That is safe for conditional writes, since whoever finds a file there reads it and goes by that.

**Profiles.** Reading them properly means single sign-on, helper processes and assumed roles, which is the AWS SDK's whole configuration stack. One command turns any profile into keys, and the refusal names it.
