//! Faults in a file system, as one process sees it.

use super::{run, scratch};
use std::ffi::OsString;
use tempfile::TempDir;
use tokio::process::Command;

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/black_box/harness/fsync_fault.c");

pub(crate) struct FsyncFault {
    /// For the process that is to suffer it.
    pub(crate) environment: Vec<(OsString, OsString)>,
    _directory: TempDir,
}

impl FsyncFault {
    /// `fsync_fault.c` lists the faults. It strikes the paths that have `words` in them.
    pub(crate) async fn new(fault: &str, words: &str) -> FsyncFault {
        let directory = scratch();
        let library = directory.path().join("fault.so");
        let mut compile = Command::new("cc");
        run(compile.args(["-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(&library))
            .await
            .succeeds();
        let environment = vec![
            ("LD_PRELOAD".into(), library.into()),
            ("FSYNC_FAULT".into(), fault.into()),
            ("FSYNC_PATH".into(), words.into()),
        ];
        FsyncFault { environment, _directory: directory }
    }
}
