//! The report's tables, as cells that the text and the HTML both lay out.

use super::{
    Report,
    figures::{self, number},
    judged::{Judged, JudgedThreshold},
};
use crate::{
    monitor::STEPS,
    scenario::QUIET,
    threads::{QUEUED, RUNNING},
};
use std::{cmp::Reverse, collections::BTreeSet};

/// Threads that use less of a core than this are not listed.
const LEAST_CORES_LISTED: f64 = 0.05;
/// Of a large cluster, only this many nodes are listed. The JSON has them all.
const NODES_LISTED: usize = 12;

pub(super) struct Table {
    pub title: String,
    /// The headings first.
    pub rows: Vec<Vec<String>>,
}

impl Table {
    pub(super) fn new(
        title: &str,
        headings: &[&str],
        rows: impl IntoIterator<Item = Vec<String>>,
    ) -> Table {
        let headings = headings.iter().map(|&heading| heading.into()).collect();
        Table { title: title.into(), rows: [headings].into_iter().chain(rows).collect() }
    }
}

impl Report {
    pub(super) fn tables(&self) -> Vec<Table> {
        let mut tables = vec![self.quiet_table(), self.load_table(), self.window_table()];
        tables.extend([
            self.write_cost_table(),
            self.host_table(),
            self.slow_table(),
            self.stall_table(),
            self.thread_table(),
            self.node_table(),
            self.stage_table(),
            self.threshold_table("Promises", true),
            self.threshold_table("Further aims", false),
        ]);
        tables.retain(|table| table.rows.len() > 1);
        tables
    }

    /// The windows worth a row. A lone window is the whole run.
    pub(super) fn listed_windows(&self) -> &[Judged] {
        &self.windows[..if self.windows.len() == 2 { 1 } else { self.windows.len() }]
    }

    fn quiet_table(&self) -> Table {
        let whats =
            ["served_per_second", "p50_ms", "p99_ms", "p999_ms", "worst_second_p99_ms", "missed"];
        let rows = self.listed_windows().iter().flat_map(|window| {
            ["stressed", "staying", "others", QUIET]
                .into_iter()
                .filter_map(|who| row(window, who, &whats))
        });
        let title = format!(
            "Quiet writes, in ms from the intended send (stressed: groups led by node {}; quiet: all)",
            self.record.stressed
        );
        let headings =
            ["window", "groups", "served/s", "p50", "p99", "p99.9", "worst second", "missed"];
        Table::new(&title, &headings, rows)
    }

    fn load_table(&self) -> Table {
        let whats = [
            "offered_per_second",
            "served_per_second",
            "busy_per_second",
            "neither_served_nor_busy",
            "served_p50_ms",
            "p99_ms",
        ];
        let mut rows = Vec::new();
        for window in self.listed_windows() {
            for load in self.record.scenario.loads.keys().filter(|&load| load != QUIET) {
                let Some(mut row) = row(window, load, &whats) else { continue };
                let groups = figures::by_group(&self.record, load, &window.span).into_iter();
                let rates =
                    groups.map(|it| it.served.count() as f64 / figures::seconds(&window.span));
                row.push(rates.map(|rate| format!("{rate:.0}")).collect::<Vec<_>>().join(" "));
                rows.push(row);
            }
        }
        let headings = [
            "window",
            "load",
            "offered/s",
            "served/s",
            "busy/s",
            "failed",
            "served p50",
            "p99",
            "served/s by group",
        ];
        Table::new("Other loads", &headings, rows)
    }

    fn window_table(&self) -> Table {
        let columns = [
            ("event s", "event.seconds"),
            ("most cores", "nodes.most_cores"),
            ("CPU µs/write", "nodes.cpu_micros_per_write"),
            ("peak GiB", "nodes.peak_gib"),
            ("peak disk GB", "nodes.peak_disk_gb"),
            ("elections", "nodes.elections"),
            ("needless", "nodes.needless_elections"),
        ];
        let row = |window: &Judged| {
            let seconds = Some(figures::seconds(&window.span));
            let values = [seconds].into_iter().chain(columns.map(|(_, name)| window.figure(name)));
            [window.name.clone()].into_iter().chain(values.map(number)).collect()
        };
        let headings = [&["window", "seconds"][..], &columns.map(|(heading, _)| heading)].concat();
        Table::new("Windows", &headings, self.listed_windows().iter().map(row))
    }

    fn write_cost_table(&self) -> Table {
        let usage = ["cpu_micros", "disk_reads", "read_bytes", "written_bytes", "logged_bytes"];
        let names = [&usage[..], &STEPS.map(|(name, _)| name)].concat();
        let row = |window: &Judged| {
            let values: Vec<_> =
                names.iter().map(|it| window.figure(&format!("write.{it}"))).collect();
            let cells = [window.name.clone()].into_iter().chain(values.iter().copied().map(number));
            values.iter().any(Option::is_some).then(|| cells.collect())
        };
        let title = "For each request that was served, over all nodes";
        Table::new(
            title,
            &[&["window"], &names[..]].concat(),
            self.listed_windows().iter().filter_map(row),
        )
    }

    fn host_table(&self) -> Table {
        let columns = [
            ("user %", "user_percent"),
            ("kernel %", "kernel_percent"),
            ("network %", "network_percent"),
            ("idle %", "idle_percent"),
            ("stolen %", "stolen_percent"),
            ("disk busy %", "disk_busy_percent"),
            ("read MB/s", "disk_read_mb_per_second"),
            ("written", "disk_written_mb_per_second"),
            ("discarded", "disk_discarded_mb_per_second"),
            ("by others", "foreign_mb_per_second"),
        ];
        let row = |window: &Judged| {
            window.figure("host.idle_percent")?;
            let cells = columns.map(|(_, what)| number(window.figure(&format!("host.{what}"))));
            Some([window.name.clone()].into_iter().chain(cells).collect())
        };
        let headings = [&["window"][..], &columns.map(|(heading, _)| heading)].concat();
        Table::new("The machine", &headings, self.listed_windows().iter().filter_map(row))
    }

    fn thread_table(&self) -> Table {
        let windows = self.listed_windows();
        let figures = windows.iter().flat_map(|window| &window.figures);
        let busy = figures.filter(|&(_, &cores)| cores >= LEAST_CORES_LISTED);
        let names: BTreeSet<_> = busy.filter_map(|(name, _)| name.strip_prefix(RUNNING)).collect();
        let row = |name: &str| {
            let cells = windows.iter().map(|window| {
                let [running, queued] = [RUNNING, QUEUED]
                    .map(|prefix| window.figure(&format!("{prefix}{name}")).unwrap_or_default());
                format!("{running:.2}/{queued:.2}")
            });
            [name.trim_end_matches(".cores").into()].into_iter().chain(cells).collect()
        };
        let headings: Vec<_> =
            ["threads"].into_iter().chain(windows.iter().map(|it| it.name.as_str())).collect();
        let title = "Threads of all nodes that are running/waiting for a core, on average";
        Table::new(title, &headings, names.into_iter().map(row))
    }

    fn node_table(&self) -> Table {
        let mut gaps = figures::longest_gaps(&self.record, &self.record.measured());
        let unloaded = self.nodes.keys().filter(|id| !self.record.gaps.contains_key(id));
        gaps.extend(unloaded.map(|&id| (id, 0)));
        gaps.sort_by_key(|&(id, gap)| (id != self.record.stressed, Reverse(gap)));
        let rows = gaps.into_iter().take(NODES_LISTED).map(|(id, gap)| {
            let node = self.nodes.get(&id);
            let values = [
                node.map(|node| node.cores),
                node.map(|node| node.peak_gib),
                node.map(|node| node.elections as f64),
                node.map(|node| node.handovers as f64),
                node.map(|node| node.leaders_at_end as f64),
                (gap > 0).then_some(gap as f64),
            ];
            [id.to_string()].into_iter().chain(values.map(number)).collect()
        });
        let headings = ["node", "cores", "peak GiB", "elections", "hand-overs", "leads", "gap ms"];
        Table::new(
            "Nodes, by the longest gap in successful writes to their groups",
            &headings,
            rows,
        )
    }

    fn stage_table(&self) -> Table {
        let stages = self.record.windows.iter().flat_map(|window| &window.inside.stages);
        let mut names = Vec::new();
        stages.for_each(|it| names.extend((!names.contains(&&*it.name)).then_some(&*it.name)));
        let mut rows = Vec::new();
        for (ran, window) in self.record.windows.iter().zip(&self.windows) {
            for (hot, class) in [(false, "quiet"), (true, "hot")] {
                let cell = |name: &&str| {
                    let mut stages = ran.inside.stages.iter();
                    let waits = &stages.find(|it| it.name == *name && it.hot == hot)?.waits;
                    let (p50, p99) = (waits.quantile_ms(0.5, 0)?, waits.quantile_ms(0.99, 0)?);
                    Some(format!("{p50:.2}/{p99:.2}"))
                };
                let cells: Vec<_> = names.iter().map(cell).collect();
                if cells.iter().any(Option::is_some) {
                    let cells = cells.into_iter().map(|cell| cell.unwrap_or("-".into()));
                    rows.push(
                        [window.name.clone(), class.into()].into_iter().chain(cells).collect(),
                    );
                }
            }
        }
        let headings = [&["window", "groups"][..], &names].concat();
        Table::new("Waits inside the stressed node, p50/p99 in ms", &headings, rows)
    }

    fn threshold_table(&self, title: &str, promises: bool) -> Table {
        let thresholds = self.thresholds().filter(|(_, it)| it.is_promise == promises);
        let rows = thresholds.map(|(window, verdict)| {
            let word = verdict.met.map_or("not judged", |met| if met { "met" } else { "MISSED" });
            let values = [verdict.value, verdict.limit].map(number);
            [[window.into(), verdict.threshold.text.clone()], values]
                .concat()
                .into_iter()
                .chain([word.into()])
                .collect()
        });
        Table::new(title, &["window", "threshold", "value", "limit", "verdict"], rows)
    }

    pub(super) fn thresholds(&self) -> impl Iterator<Item = (&str, &JudgedThreshold)> {
        self.windows
            .iter()
            .flat_map(|window| window.thresholds.iter().map(|it| (&*window.name, it)))
    }
}

/// The figures `whats` about `who`, if it sent anything in the window.
fn row(window: &Judged, who: &str, whats: &[&str]) -> Option<Vec<String>> {
    let values = whats.iter().map(|what| window.figure(&format!("{who}.{what}")));
    let values: Vec<_> = values.map(|value| value.map(Some).map(number)).collect::<Option<_>>()?;
    Some([vec![window.name.clone(), who.into()], values].concat())
}
