//! A second process of one node, on a copy of its disk and at an address of its own.

use super::{CLONE, Cluster};
use crate::record::{Cloned, Event};
use crate::recorder::now;
use anyhow::{Context, Result};
use std::{fs, time::Duration};

/// The original must first hear of its clone, perhaps over connections that were long cut.
const OUSTING_TIMEOUT: Duration = Duration::from_secs(30);
const SPARE: usize = CLONE as usize - 1;

impl Cluster {
    /// Copies the node's disk, and makes ready to start the clone on it.
    pub(super) async fn prepare_clone(&mut self, node: u32) -> Result<()> {
        let index = node as usize - 1;
        let original = self.nodes.get(index).context("no such node")?;
        original.copy_disk().await?;
        self.nodes[SPARE].take_disk(&original.beside("kept")).await?;

        let mut text = fs::read_to_string(&self.file)?;
        for (own, spare) in self.addresses[index].iter().zip(&self.addresses[SPARE]) {
            text = text.replace(&format!("\"{own}\""), &format!("\"{spare}\""));
        }
        let file = self.nodes[SPARE].beside("toml");
        fs::write(&file, text)?;
        let word = |word: &String| match word.starts_with("--cluster=") {
            true => format!("--cluster={}", file.display()),
            false => word.clone(),
        };
        self.nodes[SPARE].command = original.command.iter().map(word).collect();
        let alias = self.recorder.use_spare_address(true);
        self.cloned = Some(Cloned { node, alias, from: now(), ousted: 0, to: 0 });
        Ok(())
    }

    /// Says if the original exits with an error in time.
    pub(super) async fn await_ousting(&mut self) -> Result<bool> {
        let cloned = self.cloned.as_mut().context("there is no clone")?;
        let gave_up = self.nodes[cloned.node as usize - 1].gives_up_within(OUSTING_TIMEOUT).await;
        cloned.ousted = now();
        gave_up
    }

    /// Kills the clone, and gives its disk to the original.
    pub(super) async fn end_clone(&mut self) -> Result<()> {
        let cloned = self.cloned.take().filter(|it| it.ousted > 0).context("none was ousted")?;
        self.nodes[SPARE].kill().await?;
        self.recorder.use_spare_address(false);
        self.recorder.log(&Event::Cloned(Cloned { to: now(), ..cloned }));
        self.nodes[cloned.node as usize - 1].take_disk(&self.nodes[SPARE].data).await
    }
}
