//! Fits a scenario to the command line and the machine, noting every change for the report.

use super::{Event, Pace, QUIET, Scenario, Threshold, Window};
use crate::limit::LocalLimit;
use anyhow::Result;
use std::time::Duration;

/// How long `short` lets a window wait for cleanup.
const SHORT_CLEANUP: Duration = Duration::from_secs(15);
/// Fewer groups than this would make the busiest quiet ones hot.
const LEAST_GROUPS: u64 = 2_000;

const LIMIT_DURATION: Duration = Duration::from_secs(5);
/// The probe serves all that it is offered. So it is offered only this much of the hot load, which in
/// the storm is 60,000 a second.
const LIMIT_HOT_SHARE: f64 = 0.4;

/// Changes to a scenario.
#[derive(Debug, Clone, Default)]
pub struct Overrides {
    /// Multiplies the groups, the rates and the wave, before the other changes.
    pub scale: Option<f64>,
    /// The number of nodes.
    pub nodes: Option<u32>,
    /// The number of groups.
    pub groups: Option<u64>,
    /// The replicas of each.
    pub replicas: Option<usize>,
    /// Quiet writes a second, over the whole cluster.
    pub rate: Option<f64>,
    /// The length of the whole measurement.
    pub duration: Option<Duration>,
    /// Does not wait for the end of cleanup.
    pub short: bool,
    /// Flags for every node, which replace the scenario's flags of the same name.
    pub node_args: Vec<String>,
}

impl Scenario {
    /// Applies `overrides`.
    pub fn adjust(&mut self, overrides: &Overrides) {
        if let Some(scale) = overrides.scale.filter(|&scale| scale != 1.0) {
            self.scale(scale);
        }
        self.cluster.nodes = overrides.nodes.unwrap_or(self.cluster.nodes);
        self.cluster.groups = overrides.groups.unwrap_or(self.cluster.groups);
        if let Some(replicas) = overrides.replicas {
            self.cluster.disk_gb *= replicas as f64 / self.cluster.replicas.unwrap_or(3) as f64;
            self.cluster.replicas = Some(replicas);
            self.notes.push(format!("each group has {replicas} replicas"));
        }
        if let (Some(rate), Some(quiet)) = (overrides.rate, self.loads.get_mut(QUIET)) {
            quiet.pace = Pace::PerSecond(rate);
        }
        if let Some(duration) = overrides.duration {
            self.fit_to(duration);
        }
        if overrides.short {
            let cleanups = self
                .windows
                .iter_mut()
                .filter(|w| matches!(w.event, Some(Event::AwaitCleanup | Event::AwaitSpace)));
            cleanups.for_each(|window| window.cut_after = Some(SHORT_CLEANUP));
        }
        let replaced: Vec<_> = overrides.node_args.iter().map(|arg| flag_name(arg)).collect();
        self.cluster.node_args.retain(|arg| !replaced.contains(&flag_name(arg)));
        self.cluster.node_args.extend(overrides.node_args.iter().cloned());
    }

    /// The same nodes, quiet load, hot spot and sync delay, for the probe of the machine's limit.
    pub(crate) fn limit(&self) -> Result<LocalLimit> {
        let rate = |name: &str| match self.loads.get(name).map(|load| load.pace) {
            Some(Pace::PerSecond(rate)) => rate,
            _ => 0.0,
        };
        let is_hot = self.windows.iter().any(|window| window.loads.iter().any(|it| it == "hot"));
        let mut flags = self.cluster.node_args.iter();
        let delay = flags.find_map(|flag| flag.strip_prefix("--inject-fsync-delay="));
        Ok(LocalLimit {
            nodes: self.cluster.nodes as usize,
            quiet_per_second: rate(QUIET).max(1_000.0),
            hot_per_second: if is_hot { rate("hot") * LIMIT_HOT_SHARE } else { 0.0 },
            sync_delay: delay
                .map(quillmark_config::duration::parse)
                .transpose()?
                .unwrap_or_default(),
            duration: LIMIT_DURATION,
        })
    }

    /// What the load machines other than the first run: one window, judged after the merge.
    pub(crate) fn keep_quiet_load_only(&mut self) {
        self.windows =
            vec![Window::plain("share", vec![QUIET.into()], self.duration.unwrap_or_default())];
        self.promises.clear();
        self.aims.clear();
    }

    fn scale(&mut self, scale: f64) {
        let scaled = |count: usize| (count as f64 * scale).ceil() as usize;
        let groups = scaled(self.cluster.groups as usize) as u64;
        // Groups that are too many for the scale are made smaller instead.
        self.cluster.groups = groups.max(LEAST_GROUPS.min(self.cluster.groups));
        self.cluster.fill_bytes =
            (self.cluster.fill_bytes as u64 * groups / self.cluster.groups) as usize;
        self.cluster.disk_gb *= scale;
        for set in self.sets.values_mut() {
            match set.led_by_stressed {
                true => set.fill_bytes = scaled(set.fill_bytes),
                false => set.count = scaled(set.count),
            }
        }
        for window in &mut self.windows {
            if let Some(Event::FillMib(mib)) = &mut window.event {
                *mib = scaled(*mib);
            }
        }
        for load in self.loads.values_mut() {
            match &mut load.pace {
                Pace::PerSecond(rate) => *rate *= scale,
                Pace::InFlight(requests) => *requests = scaled(*requests),
                Pace::TimesFirstWindow(_) => {}
            }
            load.senders = scaled(load.senders);
        }
        if let Some(wave) = &mut self.wave {
            (wave.groups, wave.full) = (scaled(wave.groups), scaled(wave.full));
        }
        if let Some(traffic) = &mut self.disk_traffic {
            traffic.written_mb_per_second *= scale;
            traffic.read_mb_per_second *= scale;
        }
        self.sized_down = scale < 1.0;
        self.notes.push(format!("sized to {scale:.3} of the groups, data, rates and moves"));
    }

    /// Lets the last window run to the end. One that waits for an event keeps its meaning, and
    /// gets a successor for the remaining time.
    fn fit_to(&mut self, duration: Duration) {
        self.duration = Some(duration);
        let Some(last) = self.windows.last_mut().filter(|_| !self.repeat) else { return };
        if last.event.is_none() {
            last.lasts = duration;
        } else {
            let lasting = |thresholds: &[Threshold]| {
                thresholds
                    .iter()
                    .filter(|threshold| !threshold.figure.starts_with("event."))
                    .cloned()
                    .collect()
            };
            let rest = Window {
                promises: lasting(&last.promises),
                aims: lasting(&last.aims),
                ..Window::plain("after", last.loads.clone(), duration)
            };
            self.windows.push(rest);
        }
    }
}

impl Window {
    fn plain(name: &str, loads: Vec<String>, lasts: Duration) -> Window {
        Window { name: name.into(), loads, lasts, ..Window::default() }
    }
}

fn flag_name(argument: &str) -> &str {
    argument.split_once('=').map_or(argument, |(name, _)| name)
}
