//! All nodes die at once and one stays away, so the others need an operator's word to serve.

use super::{Fault, Nemesis};
use crate::{Violation, clients::sweeps};
use anyhow::Result;
use tokio::time::{Instant, timeout};

impl Nemesis {
    /// Leaves `absent` stopped, with its disk as it was.
    pub(super) async fn black_out(&mut self, absent: u32) -> Result<bool> {
        // The word is true only once every disk that was put back in time has caught up.
        let run = self.run.clone();
        if !self.await_whole().await {
            return Ok(false);
        }
        let no_moves = timeout(run.patience(), run.moves.write()).await;
        if !self.operate("cluster wait").await? {
            return Ok(false);
        }
        drop(no_moves);
        self.wait(0..1000).await;

        run.removals.lock().expect_unasked_moves();
        self.rebuilding = true;
        let mut others = self.cluster.running();
        if self.deck.has(Fault::PowerCutAll) {
            self.cluster.cut_power(&others).await?;
        } else {
            self.cluster.kill_all().await?;
        }
        others.retain(|&node| node != absent);
        for &node in &others {
            self.cluster.restart(node).await?;
            self.restarts.insert(node, Instant::now());
        }
        let end = Instant::now() + run.patience();
        for node in others.iter().filter_map(|&id| run.nodes.get(id)) {
            while node.map().await.is_err() && Instant::now() < end {
                self.wait(100..200).await;
            }
        }
        if self.operate("cluster trust-disks --yes --no-wait --timeout 30s").await? {
            let silent = sweeps::open(&run).await;
            if silent > 0 {
                let detail =
                    format!("{silent} groups took no write, though their disks are trusted");
                run.report(Violation::GroupUnavailable, detail);
            }
        }
        Ok(true)
    }

    /// Gives a command, which must succeed. Returns whether it did.
    async fn operate(&self, line: &str) -> Result<bool> {
        self.run.say(format_args!("  quillmark {line}"));
        let problem = match timeout(self.run.patience(), self.cluster.command(line))
            .await
            .ok()
            .transpose()?
        {
            Some(output) if output.status.success() => return Ok(true),
            Some(output) => String::from_utf8_lossy(&output.stderr).into_owned(),
            None => "it never ended".into(),
        };
        self.run.report(Violation::Stuck, format!("`{line}` failed: {problem}"));
        Ok(false)
    }
}
