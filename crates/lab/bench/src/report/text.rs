//! The report for a terminal: a short summary that ends in what matters most, and on request every table.

use super::{Judged, Report, figures, figures::number, tables::Table};
use crate::{
    record::WindowRecord,
    scenario::{QUIET, Sends},
};
use std::{
    fmt::{self, Display, Formatter},
    path::Path,
};

/// A run with more windows is summed up in one row.
const MAX_SUMMARY_WINDOWS: usize = 12;
const MAX_SUMMARY_MISSES: usize = 3;
/// The latency that the main job must stay under.
const TARGET_MS: f64 = 10.0;

impl Report {
    /// Every table.
    pub fn details(&self) -> String {
        self.tables().iter().map(|table| format!("{table}\n")).collect()
    }

    /// Where the full report is, the figures that matter most, and last the verdict.
    pub fn summary(&self, html: Option<&Path>) -> String {
        let (record, scenario) = (&self.record, &self.record.scenario);
        let (cluster, checks) = (&scenario.cluster, &record.checks);
        let flags = cluster.node_args.join(" ");
        let mut lines = vec![format!(
            "{}: {} nodes, {} groups {flags}",
            scenario.name, cluster.nodes, cluster.groups
        )];
        lines.extend(scenario.notes.iter().map(|note| format!("note: {note}")));
        lines.extend(html.map(|path| format!("full report: {}", path.display())));
        lines.push(format!(
            "answers: {} checked, {} wrong, {} of unknown outcome; {} accounts read back, {} unreadable",
            checks.answers,
            checks.wrong,
            checks.unknown_outcomes,
            checks.accounts_read_back,
            checks.accounts_unread,
        ));
        lines.extend(checks.examples.iter().map(|it| format!("WRONG ANSWER: {it}")));
        lines.extend(record.failures.iter().map(|it| format!("FAILURE: {it}")));
        lines.extend(self.threshold_lines("further aims", false));
        lines.extend(self.threshold_lines("promises", true));
        lines.push(self.summary_table().to_string().trim_end().into());
        lines.extend(self.write_cost_lines());
        lines.extend(self.summary_windows().iter().filter_map(wave_cost_line));
        lines.extend(self.limit_line());
        lines.push(self.figures_line());
        lines.push(self.verdict.to_string());
        lines.join("\n")
    }

    fn summary_windows(&self) -> &[Judged] {
        let (windows, whole) = self.windows.split_at(self.windows.len() - 1);
        if windows.len() > MAX_SUMMARY_WINDOWS { whole } else { windows }
    }

    fn summary_table(&self) -> Table {
        let row = |window: &Judged| {
            let figure = |name: &str| number(window.figure(name));
            let cut = if window.cut_short { ", cut short" } else { "" };
            let loads = self.record.scenario.loads.keys().filter(|&load| load != QUIET);
            let others =
                loads.filter_map(|load| window.figure(&format!("{load}.served_per_second")));
            vec![
                window.name.clone(),
                format!("{:.1}{cut}", figures::seconds(&window.span)),
                figure("stressed.p99_ms"),
                figure("stressed.worst_second_p99_ms"),
                figure("quiet.p99_ms"),
                window.figure("quiet.served_share").map_or("-".into(), percent),
                number(others.reduce(|a, b| a + b).map(f64::round).filter(|&rate| rate >= 100.0)),
                number(window.figure("nodes.cpu_micros_per_write").map(f64::round)),
                disturbance(window),
            ]
        };
        let headings = [
            "window",
            "seconds",
            "stressed p99",
            "worst second",
            "all p99",
            "served",
            "other load/s",
            "CPU µs/write",
            "stolen, others' writes",
        ];
        let title = "Quiet writes, in ms, on the stressed node and on all:";
        Table::new(title, &headings, self.summary_windows().iter().map(row))
    }

    /// In the first window.
    fn write_cost_lines(&self) -> impl Iterator<Item = String> {
        let usage = [
            ("cpu_micros", "µs"),
            ("disk_reads", "disk reads"),
            ("read_bytes", "bytes read"),
            ("written_bytes", "written"),
            ("logged_bytes", "logged"),
        ];
        let steps = [
            ("turns", "turns"),
            ("mail", "mail"),
            ("rebuilds", "rebuilds"),
            ("messages", "messages"),
            ("lookups", "lookups"),
            ("uncached_lookups", "uncached"),
        ];
        let window = &self.windows[0];
        let lines = [("costs", &usage[..]), ("takes", &steps)].map(|(verb, parts)| {
            Some(format!("a write {verb}: {}", list(window, "write", parts)?))
        });
        lines.into_iter().flatten()
    }

    fn limit_line(&self) -> Option<String> {
        let p99 = self.quiet_p99_ms?;
        let Some(limit) = self.record.limit_p99_ms() else {
            return Some(format!("quiet p99: {p99:.2} ms"));
        };
        let comparison = match limit < TARGET_MS {
            true => format!("{:.1} times this machine's limit of {limit:.2} ms", p99 / limit),
            false => format!(
                "but this machine is itself too slow for {TARGET_MS} ms: its limit is {limit:.2} ms"
            ),
        };
        Some(format!("quiet p99: {p99:.2} ms, {comparison}"))
    }

    /// For scripts. The windows' p99s are the stressed node's, and the CPU and the quiet rate are
    /// those of the first window. Another load's figures are those of its worst window.
    fn figures_line(&self) -> String {
        let whole = self.windows.last();
        let of = |window: Option<&Judged>, name| window?.figure(name);
        let p99 =
            |window: &Judged| (format!("{}_p99_ms", window.name), window.figure("stressed.p99_ms"));
        let most = |name| self.windows.iter().filter_map(|it| it.figure(name)).reduce(f64::max);
        let others = [
            ("limit_p99_ms", self.record.limit_p99_ms()),
            ("most_stolen_percent", most("host.stolen_percent")),
            ("most_foreign_mb_per_second", most("host.foreign_mb_per_second")),
            ("worst_second_ms", of(whole, "stressed.worst_second_p99_ms")),
            (
                "cpu_us_per_write",
                of(self.windows.first(), "nodes.cpu_micros_per_write").map(f64::round),
            ),
            (
                "quiet_per_second",
                of(self.windows.first(), "quiet.served_per_second").map(f64::round),
            ),
            ("lag_p99_ms", self.record.lag.quantile_ms(0.99, 0)),
            ("lag_max_ms", self.record.lag.quantile_ms(1.0, 0)),
            ("generator_cores", self.record.generator_cores),
        ];
        let others = others.map(|(name, value)| (name.to_owned(), value));
        let pairs = self.summary_windows().iter().map(p99).chain(others).chain(self.load_figures());
        let pairs =
            pairs.map(|(name, value)| format!(" {}={}", name.replace(' ', "_"), number(value)));
        format!("figures:{}", pairs.collect::<String>())
    }

    /// The rates of the loads on sets, and the latencies of the others.
    fn load_figures(&self) -> Vec<(String, Option<f64>)> {
        let mut figures = Vec::new();
        for (name, load) in self.record.scenario.loads.iter().filter(|(name, _)| *name != QUIET) {
            // A window that does not run it may still hold its last few requests.
            let runs =
                |it: &WindowRecord| self.record.scenario.windows[it.index].loads.contains(name);
            let values = |what: &str| {
                let windows =
                    self.record.windows.iter().zip(&self.windows).filter(|(it, _)| runs(it));
                let figure = format!("{name}.{what}");
                windows.filter_map(move |(_, it)| it.figure(&figure))
            };
            let least = |what| values(what).reduce(f64::min).map(f64::round);
            let most = |what| values(what).reduce(f64::max);
            let own = match load.set {
                Some(_) => [
                    ("per_second", least("served_per_second")),
                    ("slowest_group_per_second", least("least_group_served_per_second")),
                ],
                None => [("load_p50_ms", most("p50_ms")), ("load_p99_ms", most("p99_ms"))],
            };
            let rate =
                (load.sends == Sends::Payments).then(|| ("per_second", least("served_per_second")));
            let known = own.into_iter().chain(rate).filter(|(_, value)| value.is_some());
            figures.extend(known.map(|(what, value)| (format!("{name}_{what}"), value)));
        }
        figures
    }

    fn threshold_lines(&self, title: &str, promises: bool) -> Vec<String> {
        let with = |met| {
            self.thresholds().filter(move |(_, it)| it.is_promise == promises && it.met == met)
        };
        let [met, missed, unjudged] = [Some(true), Some(false), None].map(|met| with(met).count());
        let counts = format!("{title}: {met} met, {missed} missed, {unjudged} not judged");
        let missed = with(Some(false)).take(MAX_SUMMARY_MISSES).map(|(window, it)| {
            format!("  missed in {window}: {} ({})", it.threshold.text, number(it.value))
        });
        [counts].into_iter().chain(missed).collect()
    }
}

/// What the host took of the cores' time, and what other programs wrote.
fn disturbance(window: &Judged) -> String {
    let figure = |what: &str| window.figure(&format!("host.{what}"));
    let Some((stolen, foreign)) = figure("stolen_percent").zip(figure("foreign_mb_per_second"))
    else {
        return "-".into();
    };
    let mark = if figure("disturbed") == Some(1.0) { ": disturbed" } else { "" };
    format!("{stolen:.1}%, {foreign:.0} MB/s{mark}")
}

fn wave_cost_line(window: &Judged) -> Option<String> {
    let parts = [("cpu_ms", "ms"), ("read_mib", "MiB read"), ("written_mib", "written")];
    let (name, moved) = (&window.name, list(window, "move", &parts)?);
    let removed = list(window, "removal", &parts).unwrap_or("not finished".into());
    Some(format!("{name}: a move {moved}; a removal {removed}"))
}

/// Those of the figures about `who` that are known, each before its unit.
fn list(window: &Judged, who: &str, parts: &[(&str, &str)]) -> Option<String> {
    let part = |(what, unit): &(&str, &str)| {
        let value = window.figure(&format!("{who}.{what}"))?;
        Some(format!("{} {unit}", number(Some(if value < 100.0 { value } else { value.round() }))))
    };
    Some(parts.iter().filter_map(part).collect::<Vec<_>>().join(", ")).filter(|it| !it.is_empty())
}

/// Rounded down, so that 100% means all.
fn percent(share: f64) -> String {
    format!("{}%", (share * 1e4).floor() / 1e2)
}

impl Display for Table {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let width = |column: usize| self.rows.iter().map(|row| row[column].chars().count()).max();
        let widths: Vec<usize> = (0..self.rows[0].len()).filter_map(width).collect();
        writeln!(out, "{}", self.title)?;
        for row in &self.rows {
            let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("  {cell:width$}"));
            writeln!(out, "{}", cells.collect::<String>().trim_end())?;
        }
        Ok(())
    }
}
