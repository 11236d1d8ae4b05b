# Standard words in replication, membership and networking

**Status:** done in version 0.4. It changes no behaviour, format or public name.

## The problem

A review of 0.3.1 found that the code spoke a private language. Worse, it used standard words for other things.
The *coordinator* was the control plane, a *witness* was a peer that confirms a restart, and a *floor* was a peer's log position.
Version 0.4 added real witness nodes and floors on balances, so each of those words had two meanings in one program.
Two folders were also flat: a replica's `member/` had 33 files, and `placement` had about 50.

## The words

Earlier entries of this journal use the words on the left.

| Was | Is | Was | Is |
|---|---|---|---|
| coordinator | control plane | receipt | state hash |
| boot | incarnation | opinion | reported hash |
| roll, edition | incarnation table, its version | agreement | cross-check |
| note | control message | parked | quiesced |
| recovery (after a restart) | rejoin | steady path | fast path |
| vote floor | peer log position | laggard | lagging follower |
| mark | fence record | refill, voice | catch-up throttle, snapshot readiness |
| parting | shutdown fence | delegation | follower snapshot |
| witness (of a restart) | confirming peer | proof | verification |
| urge | early fence request | custody | export check |
| voucher | read confirmation | condemned or stopped | quarantined |
| currency | map freshness | care, debris | repair policy, undecodable records |
| detour | relay route | revival | forced recovery |
| fitness, willingness | eligibility to lead | draft (of the map) | map edit |
| limp, testimony | gray failure, peer report | heat | load report |
| strain | backpressure | given up on | declared dead |
| seat, lobby | thread assignment, handshake queue | roll call (gateway) | cancellation check |
| lease (of memory) | reservation | patience | timeout |

## The options

| Option | Outcome |
|---|---|
| Rename the public names too, and keep aliases | Declined. An alias is a second word for one thing. So metrics, flags, JSON keys and Protobuf names still say `boot`, `limping`, `Condemn`, `Revive` and `leap`. |
| Replace every listed word | Declined where the word is public and is used throughout the code as well (census, handover, mend, adopt, seal), or is short and defined where it is met (copy, draft, review). Their modules name the standard term. |
| Rename by a script that tells code, comments and strings apart | Chosen. Strings are left alone, so stored keys and messages cannot change. Each planted bug was applied first, put through the same script, and made into a patch again. |

## What went wrong

- **A new name can shadow an old one, and still compile.** A `draft` of the map was to become `edit`, but several files already had a variable `edit`, for a span or a closure.
  The script therefore reports each file that has both names. It became `map_edit`.
- **One planted bug no longer compiled.** An earlier refit with fuzz had put the line of `acknowledge-before-sync` into another function.
  The lint only checks that a patch applies. The patch is mended, and all the others were applied and type-checked.
- **Grouping ends few import cycles.** Five pairs of modules needed only one item moved.
  Most of the rest join a message type to the code that handles it, or the map to its planners, and were left.
- **The profile for release builds goes by the names of functions.** It must be [renewed](250-profile-guided-optimisation.md) after a change like this.
