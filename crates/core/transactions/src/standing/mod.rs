//! Payments under [standing prepares](quillmark_ledger::StandingPrepare), which take one entry in the payer's group.
//!
//! | Part | Where it runs | What it does |
//! |---|---|---|
//! | [`Holder`] | The payer's leader | Opens prepares for busy accounts, begins and ends payments, and deposits their credits |
//! | [`Neighbour`] | Another node | Remembers in which groups a holder has lately paid |
//! | `Readers` | The credited group's leader | Pauses the holders for strict reads |
//! | `SilentHolders` | The same | Finds the prepares whose holders have fallen silent |
//! | `Recovery` | The same | Seals such a prepare, collects its credits and deposits them |
//! | `Reconciliation` | A revived payer's leader | Completes the payments that only its forced recovery has committed |
//!
//! No timer bears on safety here either. A prepare may be recovered at any time, by any number of nodes at once.

mod announcer;
mod busy_accounts;
mod group_filter;
mod held_prepare;
mod holder;
mod intake;
mod neighbour;
mod owed;
mod pacing;
mod pause;
mod paying;
mod readers;
mod reconciliation;
mod recovery;
mod silent_holders;
mod upkeep;

pub use holder::{Context, Holder, Output};
pub use neighbour::{Neighbour, address_of, addressee};
pub use pacing::Load;
pub use paying::{Paying, Unbegun};
pub(crate) use readers::{Read, Readers};
pub(crate) use silent_holders::SilentHolders;

use quillmark_ledger::STANDING_TERM_NANOS;
use quillmark_model::{IncarnationId, NodeId};
use std::time::Duration;

/// A prepare that has not been renewed for this long is neither used nor waited for.
const TERM: Duration = Duration::from_nanos(STANDING_TERM_NANOS);

/// A node, in one of its incarnations.
pub type Process = (NodeId, IncarnationId);

/// When a node pays under standing prepares. It bears on no answer, as the simulator checks.
#[derive(Debug, Clone, Copy)]
pub struct Policy {
    /// An account gets a prepare once it has had so many credits from this node in one `period`.
    /// It keeps that for as long as it has a quarter as many.
    pub busy_credits: u32,
    /// See above.
    pub period: Duration,
    /// How often credits are deposited, unless a request waits for them.
    pub interval: Duration,
    /// How long a payment waits for the neighbour, or in a pause.
    pub patience: Duration,
    /// Without a neighbour, each recovery is a sweep.
    pub has_neighbour: bool,
}

impl Default for Policy {
    /// Deposits cost about as much as 80 payments a second save.
    fn default() -> Policy {
        Policy {
            busy_credits: 32,
            period: Duration::from_millis(400),
            interval: Duration::from_millis(10),
            patience: Duration::from_millis(150),
            has_neighbour: true,
        }
    }
}
