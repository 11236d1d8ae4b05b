//! The kinds of damage that no read reports, and the record of what has been done.

use crate::event_queue::Micros;
use quillmark_ledger::{Adoption, Flaw};
use quillmark_model::{GroupId, NodeId};
use std::collections::BTreeMap;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Damage {
    /// A stored record is wrong from now on.
    Record,
    /// The store is wrong about a record now and then.
    Store(Flaw),
    Head,
    /// An entry that is kept for a laggard is wrong from now on.
    Spool,
    /// For a while, what a node sends may be damaged on its way.
    Transit(Cargo),
    /// No damage, but an order to replace a copy, or to give that up. Either must be harmless.
    Condemn,
    Resume,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cargo {
    Entry,
    StateHash,
    Snapshot,
}

impl Damage {
    /// Some come twice, to be drawn more often.
    pub(crate) const ALL: [Damage; 15] = [
        Damage::Record,
        Damage::Record,
        Damage::Record,
        Damage::Store(Flaw::Filter),
        Damage::Store(Flaw::Cache),
        Damage::Store(Flaw::OneRead),
        Damage::Store(Flaw::OneRead),
        Damage::Store(Flaw::OneWrite),
        Damage::Head,
        Damage::Spool,
        Damage::Transit(Cargo::Entry),
        Damage::Transit(Cargo::StateHash),
        Damage::Transit(Cargo::Snapshot),
        Damage::Condemn,
        Damage::Resume,
    ];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Damage::Record => "damage: a stored record",
            Damage::Store(Flaw::Filter) => "damage: a filter",
            Damage::Store(Flaw::Cache) => "damage: a cache",
            Damage::Store(Flaw::OneRead) => "damage: one read",
            Damage::Store(Flaw::OneWrite) => "damage: between a draft and the store",
            Damage::Head => "damage: a head",
            Damage::Spool => "damage: an entry in the spool",
            Damage::Transit(Cargo::Entry) => "damage: an entry on its way",
            Damage::Transit(Cargo::StateHash) => "damage: a receipt on its way",
            Damage::Transit(Cargo::Snapshot) => "damage: a snapshot on its way",
            Damage::Condemn => "damage: an order to condemn",
            Damage::Resume => "damage: an order to resume",
        }
    }
}

#[derive(Default)]
pub(crate) struct Damages {
    /// The one node on which each key may be damaged in a way that another could repeat.
    pub(crate) owners: BTreeMap<(GroupId, Vec<u8>), NodeId>,
    /// The groups of which an operator has accepted a copy.
    pub(crate) accepted: BTreeMap<GroupId, Adoption>,
    /// Until when each node's cargo is in danger.
    pub(crate) in_transit: BTreeMap<(NodeId, Cargo), Micros>,
}
