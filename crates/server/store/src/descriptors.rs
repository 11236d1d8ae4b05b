//! How the process's file descriptors are shared out.
//!
//! A failure to open a file ends the process, so nothing that holds descriptors may grow without
//! regard to their limit.

use crate::{OpenError, files::names};
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};
use std::{fs::File, io, path::Path};

/// With fewer, what the shares leave would not be enough.
const LEAST: usize = 1024;
/// Every other node has a link to this one, and at times a hot link and some bulk streams.
const LEAST_PER_NODE: usize = 64;
/// In a large cluster few have more than the connections below, which get about a third of the limit.
const LEAST_PER_DISTANT_NODE: usize = 17;
/// Beside its link: one the other way, two for the steps of transactions, and one to its client port.
const SOCKETS_PER_NODE: usize = 4;
/// The most that a node takes of each.
const HOT_LINKS: usize = 64;
const BULK_STREAMS: usize = 256;
/// What a node holds open beside its tables, before it has any connection.
const FIXED: usize = 128;
/// Four times the tables of a full node. It takes 1 MiB in the kernel.
const PREPARED: usize = 1 << 17;

/// The most descriptors that the process may have.
#[derive(Debug, Clone, Copy)]
pub struct Descriptors(usize);

impl Descriptors {
    /// Raises the limit as far as it goes, since the customary 1,024 would hold only about 10 GB.
    ///
    /// Linux doubles a process's table of descriptors as it fills, and whoever opens anything meanwhile
    /// waits for tens of milliseconds. That may be the log, so the table is grown here, once.
    pub fn claim() -> Descriptors {
        let raise = || -> io::Result<()> {
            let most = getrlimit(Resource::Nofile).maximum;
            setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
            let highest = Descriptors::now().0.min(PREPARED) - 1;
            fcntl_dupfd_cloexec(File::open("/")?, highest as i32)?;
            Ok(())
        };
        if let Err(error) = raise() {
            tracing::warn!(%error, "could not make room for many open files");
        }
        Descriptors::now()
    }

    /// The limit as it stands.
    pub fn now() -> Descriptors {
        Descriptors(getrlimit(Resource::Nofile).current.map_or(usize::MAX, |most| most as usize))
    }

    /// Fails unless they are enough for a node in a cluster of so many.
    pub fn check_cluster(self, nodes: usize) -> Result<(), OpenError> {
        self.require(
            (nodes * LEAST_PER_NODE).clamp(LEAST, 2 * LEAST + nodes * LEAST_PER_DISTANT_NODE),
        )
    }

    /// Fails unless all tables in `directory` can be open. RocksDB would start without some, and
    /// reads of those would then pass for bad blocks.
    pub(crate) fn check_tables(self, directory: &Path) -> Result<(), OpenError> {
        self.require(count_tables(directory)? + FIXED)
    }

    fn require(self, needed: usize) -> Result<(), OpenError> {
        if self.0 < needed {
            Err(OpenError::FewDescriptors { limit: self.0, needed })
        } else {
            Ok(())
        }
    }

    /// For connections to the client port, in a cluster of so many: what the other shares leave.
    /// Flushes and merges add some tables even once new data is refused, and readers keep replaced ones open.
    pub fn clients(self, nodes: usize) -> usize {
        let files = FIXED + self.tables() + self.0 / 32 + self.0 / 16 + self.segments();
        let peers = self.peers(nodes);
        let sockets = peers + peers.min(BULK_STREAMS) + nodes * SOCKETS_PER_NODE + HOT_LINKS;
        self.0.saturating_sub(files + sockets).max(LEAST / 8)
    }

    /// For connections to the peer port.
    pub fn peers(self, nodes: usize) -> usize {
        (self.0 / 16).max(nodes + nodes.min(HOT_LINKS))
    }

    /// Every table stays open. With more than this many, the disk counts as full.
    pub(crate) fn tables(self) -> usize {
        self.0 / 2
    }

    /// For the files of the spool.
    pub(crate) fn segments(self) -> usize {
        self.0 / 32
    }
}

fn count_tables(directory: &Path) -> io::Result<usize> {
    Ok(names(directory)?.iter().filter(|it| it.ends_with(".sst")).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_thousand_are_enough_for_a_thousand_nodes_or_for_five_thousand_clients() {
        let limit = Descriptors(20_000);
        assert!(limit.check_cluster(1_000).is_ok() && limit.clients(1_000) > 1_500);
        assert!(limit.check_cluster(1_200).is_err());
        assert!(limit.clients(3) > 5_500);
    }
}
