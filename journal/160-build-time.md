# 160. Thin link-time optimisation

**Status:** in use. A build from a checkout now also uses [a profile](250-profile-guided-optimisation.md), and takes longer.

## The problem

A release build took 11.5 minutes on 32 idle cores. Most of that was one thread, which optimised the whole program as a single unit. Every new user waits for
it, and so does every comparison of two builds.

## The options

| Profile | A clean build on 32 cores | CPU for a write |
|---|---|---|
| Fat link-time optimisation, one code generation unit | 690 s | The reference |
| Thin, 16 units | 222 s, of which RocksDB takes 130 | About 4% more |

The figures come from an earlier trial on nearly the same code, whose raw runs were not kept.

## The choice

Thin. The 4% is small beside what the write path itself wastes, and three times as many comparisons fit into a day. To have the other, set
`CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. Measure both again once the build uses a profile of a real load, which lays code out across units too.
