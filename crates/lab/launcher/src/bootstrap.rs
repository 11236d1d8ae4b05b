//! Bootstrap the cluster, if its directory is new.

use crate::{Error, LocalCluster, error::failed_to};
use quillmark_client::{Init, InitError};
use std::{fs, path::PathBuf, pin::pin, time::Duration};

const WATCH_INTERVAL: Duration = Duration::from_millis(25);

impl LocalCluster {
    /// Exists from the first start until the bootstrap, so that an interruption between the two
    /// does not leave a directory that is neither new nor a cluster.
    fn unbootstrapped_marker(&self) -> PathBuf {
        self.options.directory.join("unbootstrapped")
    }

    /// Whether the directory has yet to be bootstrapped.
    pub fn is_new(&self) -> bool {
        self.unbootstrapped_marker().exists()
    }

    /// Call it before `cluster.toml` is written.
    pub(crate) fn mark_if_new(&self) -> Result<(), Error> {
        if self.cluster_file_path().exists() {
            return Ok(());
        }
        fs::write(self.unbootstrapped_marker(), "").map_err(failed_to("mark the directory as new"))
    }

    /// Does what `quillmark init` does. Fails at once if any node exits.
    pub(crate) async fn bootstrap_if_new(&mut self, timeout: Duration) -> Result<(), Error> {
        if !self.is_new() {
            return Ok(());
        }
        let init = Init {
            groups: self.file().groups,
            replicas: self.file().replicas as u32,
            witnesses: self.file().witnesses(),
            nodes: self.file().nodes.iter().map(|node| (node.id, node.client.clone())).collect(),
            tls: self.options.tls.clone(),
            timeout,
        };
        let mut bootstrap = pin!(init.run());
        loop {
            self.check_alive()?;
            match tokio::time::timeout(WATCH_INTERVAL, &mut bootstrap).await {
                Ok(Ok(_) | Err(InitError::AlreadyMember(_))) => break,
                Ok(Err(error)) => return Err(error.into()),
                Err(_) => {}
            }
        }
        fs::remove_file(self.unbootstrapped_marker())
            .map_err(failed_to("mark the cluster as bootstrapped"))
    }
}
