# Profile-guided optimisation

**Status:** in use. It changes [the choice of units](160-build-time.md) for builds from a checkout.

## The problem

A write runs about 2,000 cache lines of code in the core alone, and the processor's first cache holds 512. Most of those lines are only partly used,
since rare branches lie between the usual ones. No function has 4% of the whole, so [tuning by hand](190-due-concerns.md) had little left to gain.

## The design

`scripts/renew-profile` builds an instrumented program, and runs writes, payments, reads, `Execute` calls, a wave, a flood and a failover through it.
The counts are checked in, as `.cargo/quillmark.profdata`. A wrapper for rustc hands them to `cargo build --release`, so a user needs no further tool.

| Trap | What the wrapper or the script does |
|---|---|
| rustc needs the profile's absolute path, which `Cargo.toml` cannot give. | A wrapper adds it, and leaves every other build as it is. |
| A symbol holds a hash of Cargo's metadata, which changes with any feature, setting or dependency. | The wrapper puts the package's name in its place. So only a function that has itself changed loses its counts. |
| A private function's name also holds the number of its code generation unit. | Each crate is one unit. |
| Another compiler makes other symbols, and may not know the flags. | The profile is used only if `rustc -vV` says what it said then. That includes the host's architecture. |
| A node never makes an orderly exit, at which LLVM would save its counters. | An instrumented program saves them every second. |
| One counter comes out above 10¹⁸, probably where LLVM counts a choice by a value that is not initialised. All other code would look cold. | That function is left out. |

`cargo install --git` does not read a repository's `.cargo`, and so builds without the profile. So does `RUSTC_WRAPPER= cargo build --release`.

## What it gained

The same source was built with and without the profile, and run by turns on an otherwise idle virtual machine with 32 EPYC cores. Every answer was right.
[The next entry](251-waiting-for-memory.md) describes the loads, and [the raw runs](data/cpu-of-a-write.md) have the rest.

| | Without | With |
|---|---|---|
| At the peak: writes a second | 153,700, 164,900, 165,400 | 195,500, 185,800, 191,300 |
| CPU for each, µs | 124, 118, 118 | 100, 100, 102 |
| The limit's p99, ms; CPU stolen by the host, % | 2.8, 2.7, 2.8; 0.9, 0.7, 0.0 | 2.8, 2.8, 2.6; 1.7, 5.1, 1.9 |
| A calm write on three nodes, µs (one run) | 203 | 165 |
| Its median, ms | 3.26 | 2.82 |
| An `Execute` call, µs (one run) | 158 | 123 |
| A read, µs (one run) | 32.1 | 27.6 |

That is the gain of all the wrapper's flags together. The single units, the splitting of cold blocks, their layout and the longer inline copies were not timed apart.
The training had other sizes and rates than these loads, but the same kind of posting.

**It costs build time.** A clean build took 674 s, beside two other builds, against 222 s without the profile. Most of that was one thread on the command line's crate.
That crate has since been given its 16 units back, which was not timed.

## Options that were not taken

| Option | Why not |
|---|---|
| Counters that live in their file, so that a killed node leaves them | That mode has no value profiles, by which calls through `dyn Data` and `dyn World` become direct. |
| Sampling a running program (AutoFDO, BOLT) | Both want the processor's record of branches, which these virtual machines lack. BOLT would also be a further tool for every user. |
| A newer instruction set | The program must run on any x86-64 machine. |
| Sixteen units for every crate | The build would be much shorter, but a small edit could renumber them, and silently lose most of a crate's counts. |
