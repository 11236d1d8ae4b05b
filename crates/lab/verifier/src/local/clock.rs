//! A time of day for each node, through a library that is preloaded into it.

use super::node::Node;
use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

/// Compiles the library into the directory, and returns its path.
pub(super) fn build_library(directory: &Path) -> Result<PathBuf> {
    let (source, library) = (directory.join("clock.c"), directory.join("clock.so"));
    fs::write(&source, include_str!("clock.c"))?;
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-O2"]).arg(source).args(["-ldl", "-o"]).arg(&library);
    ensure!(compile.status().context("wrong clocks need `cc`")?.success(), "`cc` failed");
    Ok(library.canonicalize()?)
}

impl Node {
    pub(super) fn set_clock(&self, seconds_ahead: i64) -> Result<()> {
        // The node has the file mapped, so it must never be shorter.
        let mut options = File::options();
        let file = options.write(true).create(true).truncate(false).open(self.beside("clock"))?;
        Ok(file.write_all_at(&seconds_ahead.to_ne_bytes(), 0)?)
    }
}
