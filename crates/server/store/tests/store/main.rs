//! The store as a node sees it, through crashes, power cuts and damage.

mod account_scans;
mod anchors;
mod bad_blocks;
mod bad_blocks_at_random;
mod cleanup;
mod damage;
mod deletions;
mod directory;
mod erasure;
mod expiry;
mod fixture;
mod footers;
mod full_disk;
mod gaps;
mod in_memory;
mod lingering;
mod log;
mod manifest;
mod merges;
mod model;
mod recovery;
mod salvage;
mod snapshot_reads;
mod snapshots;
mod unapplied;
mod warming;
