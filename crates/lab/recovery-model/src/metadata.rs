//! The metadata group, as a linearizable register of maps. Its versions reach each disk arbitrarily late.

use crate::disks::{Set, has};
use zerocopy::{Immutable, IntoBytes};

const MAX_VERSIONS: usize = 9;

/// What one version of the map says about the group.
#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Map {
    pub(crate) wanted: Set,
    /// Those who were wanted once, and may be members until the move is done.
    pub(crate) leaving: Set,
    /// Those who were listed once, and never will be again.
    pub(crate) dropped: Set,
    /// How many moves have been started.
    pub(crate) epoch: u8,
    /// Whether the last of them is under way.
    pub(crate) moving: bool,
    /// The disks that everyone is to shut out.
    pub(crate) fenced: Set,
    /// What the metadata group knew when it made this version. Whoever passes it on tells that too.
    pub(crate) latest_incarnation: u8,
}

impl Map {
    pub(crate) fn listed(&self) -> Set {
        self.wanted | self.leaving
    }
}

#[derive(Clone, Copy, Default, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Metadata {
    pub(crate) version: u8,
    /// The latest incarnation that a reader has told it, of the disk that has two processes.
    pub(crate) latest_incarnation: u8,
    maps: [Map; MAX_VERSIONS],
}

impl Metadata {
    pub(crate) fn bootstrapped(initial: Set) -> Metadata {
        let mut metadata = Metadata::default();
        metadata.maps[0].wanted = initial;
        metadata
    }

    pub(crate) fn at(&self, version: u8) -> &Map {
        &self.maps[version as usize]
    }

    pub(crate) fn latest(&self) -> &Map {
        self.at(self.version)
    }

    pub(crate) fn edit(&mut self, map: Map) {
        self.version += 1;
        self.maps[self.version as usize] =
            Map { latest_incarnation: self.latest_incarnation, ..map };
    }

    /// The version that first listed `disk`, which is the version of its replica.
    pub(crate) fn arrival(&self, disk: usize) -> u8 {
        (0..=self.version).find(|&v| has(self.at(v).listed(), disk)).expect("it has been listed")
    }

    /// The version that raised the fence of `disk` which stands in `version`, or 0 if none does.
    pub(crate) fn fence(&self, version: u8, disk: usize) -> u8 {
        (1..=version).rev().take_while(|&v| has(self.at(v).fenced, disk)).last().unwrap_or(0)
    }
}
