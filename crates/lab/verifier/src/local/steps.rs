//! The steps that an episode is made of.

use super::{CLONE, Cluster, NODES};
use crate::record::Event;
use crate::recorder::now;
use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal;
use std::{fs, time::Duration};
use tokio::time::sleep;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a command that must not succeed may wait for the cluster. It is well within `--repair-after`.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

impl Cluster {
    pub(super) async fn step(&mut self, step: &str) -> Result<()> {
        let (verb, rest) = step.split_once(' ').unwrap_or((step, ""));
        let nodes: Vec<u32> = rest.split(' ').filter_map(|word| word.parse().ok()).collect();
        match (verb, &nodes[..]) {
            ("sleep", _) => sleep(Duration::from_secs_f64(rest.parse()?)).await,
            ("serve", _) => self.recorder.demand("with a majority of every group connected").await,
            ("hold", _) => {
                self.recorder.hold_moves().await;
                self.placement = self.recorder.placement().await?;
            }
            ("serve-unless-on", [_, ..]) => {
                let is_on_all = |on: &[u32]| nodes.iter().all(|node| on.contains(node));
                let excused = self.placement.iter().filter(|it| is_on_all(&it.1)).map(|it| it.0);
                self.recorder.demand_except(step, excused.collect()).await
            }
            ("timeouts", _) => self.recorder.send_timeouts(true),
            ("clock", &[node, ..]) => {
                let seconds_ahead = rest.rsplit(' ').next().unwrap_or_default().parse()?;
                self.recorder.log(&Event::ClockSet { node, at: now(), seconds_ahead });
                self.nodes[node as usize - 1].set_clock(seconds_ahead)?;
            }
            ("damage", [_, ..]) => {
                self.recorder.damage(rest.split(' ').next().unwrap_or_default(), &nodes).await?
            }
            ("clone", &[node]) => self.prepare_clone(node).await?,
            ("ousted", _) => {
                let gave_up = self.await_ousting().await?;
                self.expect(gave_up, step);
            }
            ("end-clone", _) => self.end_clone().await?,
            ("settle", _) => drop(self.recorder.settle().await),
            ("export", _) => self.recorder.export().await?,
            ("must", _) => self.command(rest, Some(true), COMMAND_TIMEOUT).await,
            ("must-not", _) if rest == "cluster wait" => {
                self.command(rest, Some(false), REFUSAL_TIMEOUT).await
            }
            ("must-not", _) if rest == "status" => {
                let line = format!("status --timeout {REFUSAL_TIMEOUT:?}");
                self.command(&line, Some(false), COMMAND_TIMEOUT).await
            }
            ("must-not", _) => self.command(rest, Some(false), COMMAND_TIMEOUT).await,
            ("may", _) => self.command(rest, None, COMMAND_TIMEOUT).await,
            ("misplace", &[node, owner]) => {
                let [node, owner] = [node, owner].map(|id| &self.nodes[id as usize - 1]);
                self.expect(node.refuses_disk_of(owner).await?, step);
            }
            ("cut" | "isolate" | "split" | "heal", _) => self.change_network(verb, &nodes)?,
            (_, []) => bail!("no such step"),
            _ => {
                for &id in &nodes {
                    self.change_node(verb, id).await?;
                }
            }
        }
        Ok(())
    }

    async fn change_node(&mut self, verb: &str, id: u32) -> Result<()> {
        let node = self.nodes.get_mut(id as usize - 1).context("no such node")?;
        match verb {
            "start" => node.start()?,
            "kill" => node.kill().await?,
            "stop" => {
                let was_clean = node.stop().await?;
                self.expect(was_clean, &format!("stop {id}"));
            }
            "refused" => {
                let was_refused = node.is_refused().await?;
                self.recorder.log(&Event::Disowned { node: id, until: now() });
                self.expect(was_refused, &format!("refused {id}"));
            }
            "pause" => {
                node.pause().await?;
                node.paused_since = Some(now());
            }
            "resume" => {
                let from = node.paused_since.take().context("the node is not paused")?;
                self.recorder.log(&Event::Paused { node: id, from, to: now() });
                node.signal(Signal::SIGCONT)?;
            }
            "condemn" => _ = self.recorder.condemn(id).await,
            "prove" => self.recorder.prove(id).await?,
            "copy" => node.copy_disk().await?,
            "unmount" => node.unmount()?,
            "put-back" => node.put_back()?,
            "wipe" => fs::remove_dir_all(&node.data)?,
            _ => bail!("no such step"),
        }
        Ok(())
    }

    fn change_network(&mut self, verb: &str, nodes: &[u32]) -> Result<()> {
        let network = self.network.as_mut().context("this step needs --cuts")?;
        match (verb, nodes) {
            ("cut", [from, to @ ..]) => to.iter().try_for_each(|to| network.cut(*from, *to)),
            ("isolate", &[node]) => {
                (1..=NODES).filter(|&other| other != node).try_for_each(|other| {
                    network.cut(node, other)?;
                    network.cut(other, node)
                })
            }
            ("split", side) => {
                (1..=CLONE).filter(|other| !side.contains(other)).try_for_each(|other| {
                    side.iter().try_for_each(|&node| {
                        network.cut(node, other)?;
                        network.cut(other, node)
                    })
                })
            }
            _ => network.heal(),
        }
    }

    async fn command(&self, line: &str, must_succeed: Option<bool>, limit: Duration) {
        let line = match line {
            "init" => &format!("init --cluster {}", self.file.display()),
            _ => line,
        };
        let disks = self.disks_to_name(line).await;
        if disks.is_empty() {
            self.recorder.command(line, must_succeed, limit).await;
        }
        for disk in disks {
            self.recorder.command(&format!("{line} --disk {disk}"), must_succeed, limit).await;
        }
    }

    /// The disks among which `cluster destroyed` will not choose, as after earlier episodes on that
    /// node. Those that an episode has discarded never return. Without `--yes` it changes nothing.
    async fn disks_to_name(&self, line: &str) -> Vec<String> {
        let question = line.strip_suffix(" --yes").filter(|it| it.starts_with("cluster destroyed"));
        let Some(question) = question else { return Vec::new() };
        // A node that is still starting would have its own disk counted among the absent ones.
        let id = question.rsplit(' ').next().and_then(|id| id.parse::<u32>().ok()).unwrap_or(0);
        let node = (1..).zip(&self.nodes).find(|&(number, _)| number == id).map(|(_, node)| node);
        if node.is_some_and(|node| node.process.is_some() && node.paused_since.is_none()) {
            self.recorder.await_map(id).await;
        }
        let (_, answer) =
            self.recorder.run(&format!("{question} --timeout 1s"), COMMAND_TIMEOUT).await;
        let names = answer.split_once("with --disk:").map_or("", |(_, names)| names);
        names.split_whitespace().map(String::from).collect()
    }

    fn expect(&self, held: bool, step: &str) {
        if !held {
            let what = format!("the process did not exit as it should, at `{step}`");
            self.recorder.log(&Event::Misbehaved { at: now(), what });
        }
    }
}
