//! The store as a node sees it, through crashes, power cuts and damage.

mod bad_blocks;
mod cleanup;
mod damage;
mod directory;
mod fixture;
mod full_disk;
mod lanes;
mod log;
mod manifest;
mod model;
mod recovery;
mod snapshots;
