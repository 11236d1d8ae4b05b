//! What to test, how hard, and for how long.

use crate::Fault;
use std::{path::PathBuf, time::Duration};

/// The settings of one run.
#[derive(Debug, Clone)]
pub struct Options {
    /// Decides the faults, the moves and the requests.
    pub seed: u64,
    /// How long load and faults go on. A fault that has begun is seen through.
    pub duration: Duration,
    /// Requests a second to the quiet groups. The hot groups get as many again, and the payments a fifth as many.
    pub rate: u32,
    /// The cluster under test.
    pub subject: Subject,
}

/// The cluster under test.
#[derive(Debug, Clone)]
pub enum Subject {
    /// A new cluster on this machine.
    Local {
        /// The `quillmark` binary.
        binary: PathBuf,
        /// How many nodes found it.
        nodes: u32,
        /// How many replicas each group has.
        replicas: usize,
        /// How many groups it has.
        groups: u64,
        /// Faults that must each take place, even if that outlasts the duration. If there are
        /// none, the run draws from all that this machine allows, for as long as it lasts.
        faults: Vec<Fault>,
    },
    /// A cluster that someone else runs and hurts. Nothing else may write to it meanwhile.
    Remote {
        /// The client addresses of one or more nodes.
        addresses: Vec<String>,
    },
}
