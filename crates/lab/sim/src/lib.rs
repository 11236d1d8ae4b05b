//! A whole cluster, its faults and its clients, run from a seed in virtual time.
//!
//! Everything that decides is the production code: replicas, appliers, the ledger, the control
//! plane with its liveness and placement, the rules for copies, and the runtime crate between them.
//! Threads, disks and the network are models.
//!
//! A seed is a few *storms* of faults, during which an oracle checks every promise. In the
//! *lull* after each, only the long absences are left, and every connected majority must serve. At
//! the end the cluster must recover in full, with an operator only where the guarantees call for one.
//!
//! ```text
//! cargo run --release -p quillmark-sim --example simulate -- --seeds 100000
//! cargo run --release -p quillmark-sim --example simulate -- --replay 17
//! ```

/// Adds a line to the replay of a seed.
macro_rules! trace {
    ($simulation:expr, $($line:tt)+) => {
        if $simulation.tracing {
            println!("{:>10.6} {}", $simulation.event_queue.now() as f64 / 1e6, format_args!($($line)+));
        }
    };
}

mod absences;
mod accidents;
mod aging;
mod backups;
mod clients;
mod clocks;
mod counts;
mod damage;
mod disasters;
mod disk;
mod event_queue;
mod faults;
mod feed;
mod founding;
mod health;
mod heritage;
mod leaders;
mod lulls;
mod network;
mod node;
mod operator;
mod oracle;
mod payments;
mod recovery;
mod removals;
mod rescue;
mod revival;
mod rng;
mod runner;
mod scenario;
mod simulation;
mod space;
#[cfg(test)]
mod staged;
mod surrender;
mod trust;
mod twins;
mod waits;
mod world;
mod wrong_clocks;

pub use counts::Counts;
pub use founding::{Founder, found};
pub use runner::{Failure, Report, replay, run, run_all};
pub use scenario::{
    FIRST_SEED_WITH_BAD_COPIES, FIRST_SEED_WITH_DISASTERS, SEEDS_WITH_A_WITNESS, SEEDS_WITH_AGING,
    SEEDS_WITH_CONSUMERS, SEEDS_WITH_DAMAGE, SEEDS_WITH_FIVE_REPLICAS, SEEDS_WITH_LARGE_CLUSTERS,
    SEEDS_WITH_LAST_AGENT, SEEDS_WITH_LAST_AGENT_IN_DISASTERS, SEEDS_WITH_LIMPS,
    SEEDS_WITH_ONE_WRONG_CLOCK, SEEDS_WITH_PAYMENTS, SEEDS_WITH_PAYMENTS_IN_DISASTERS,
    SEEDS_WITH_RULES, SEEDS_WITH_SMALL_DISKS, SEEDS_WITH_STEERED_LEADERS, SEEDS_WITH_SURRENDERS,
    SEEDS_WITH_TRUST, SEEDS_WITH_UNADOPTED_DAMAGE, SEEDS_WITH_WRONG_CLOCKS,
};
