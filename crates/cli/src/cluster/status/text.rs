//! The reports, as tables.

use super::{
    group::Group,
    overview::{Figures, Node, Overview},
};
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use std::{
    cmp::Ordering,
    fmt::{self, Display, Formatter},
};

const NODE_COLUMNS: [&str; 16] = [
    "NODE",
    "ADDRESS",
    "STANDING",
    "HEALTH",
    "REPLICAS",
    "LEADERS",
    "ELECTIONS",
    "HANDOVERS",
    "CLEANUPS",
    "QUIET P99",
    "WORKERS",
    "CPU",
    "MEMORY",
    "DISK FREE",
    "SPOOL",
    "ZONE",
];

impl Display for Overview {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "The cluster is {}: {}.", self.health.verdict, self.health.summary)?;
        self.health.details.iter().try_for_each(|line| writeln!(out, "  {line}"))?;
        let is_full = |node: &&Node| node.figures.as_ref().is_some_and(|it| it.disk_full);
        for Node { id, .. } in self.nodes.iter().filter(is_full) {
            writeln!(out, "  The disk of node {id} is full, so its groups refuse to add data.")?;
        }
        for Node { id, figures, .. } in &self.nodes {
            if let Some(Figures {
                stuck_groups: count @ 1.., first_stuck_group: Some(group), ..
            }) = figures
            {
                writeln!(
                    out,
                    "  Transactions stay undecided in {count} of node {id}'s groups, such as {group}. \
                     Reads of their keys wait until all their groups serve. If one never will, or they all do, \
                     run `quillmark cluster intents`."
                )?;
            }
        }
        let rebalancer = if self.rebalancer_paused { "paused" } else { "on" };
        writeln!(
            out,
            "\n{} groups, {} moving; rebalancer {rebalancer}; map version {}, kept by nodes {}",
            self.groups,
            self.groups_moving,
            self.map_version,
            list(&self.metadata)
        )?;
        if self.replicas_per_group > 3 {
            writeln!(out, "Each group has {} replicas.", self.replicas_per_group)?;
        }
        for Node { id, .. } in self.nodes.iter().filter(|node| node.witness) {
            writeln!(out, "Node {id} is a witness, and holds no accounts.")?;
        }
        if !self.leader_zones.is_empty() {
            let zones: Vec<_> = self.leader_zones.iter().map(|it| format!("{it:?}")).collect();
            writeln!(out, "Leaders prefer zone {}.", zones.join(" or "))?;
        }
        self.unfinished.iter().try_for_each(|it| writeln!(out, "{it}"))?;
        writeln!(out, "{}\n", versions(self))?;
        writeln!(out, "{}\n", table(&NODE_COLUMNS, self.nodes.iter().map(node_row)))?;
        if !self.hottest.is_empty() {
            let rows = self.hottest.iter().map(|spot| {
                cells([&spot.group, &spot.account, &spot.node, &spot.requests_per_second])
            });
            writeln!(
                out,
                "{}\n",
                table(&["HOTTEST GROUP", "ACCOUNT", "NODE", "PER SECOND"], rows)
            )?;
        }
        // What the others wait for has been said at the top.
        for node in self.nodes.iter().filter(|node| node.figures.is_none()) {
            node.waiting.iter().try_for_each(|why| writeln!(out, "node {}: {why}", node.id))?;
        }
        Ok(())
    }
}

/// The cluster's version, and how far an upgrade has got.
fn versions(Overview { cluster_version, nodes, .. }: &Overview) -> String {
    let whose_newest = |order: Ordering| -> Vec<u32> {
        let fits = |it: &Figures| it.newest_version.cmp(cluster_version) == order;
        nodes.iter().filter(|it| it.figures.as_ref().is_some_and(fits)).map(|it| it.id).collect()
    };
    let (behind, ahead) = (whose_newest(Ordering::Less), whose_newest(Ordering::Greater));
    let remark = match ahead.len() {
        _ if !behind.is_empty() => format!("; too old a build is on nodes {}", list(&behind)),
        0 => String::new(),
        all if all == nodes.len() => "; `quillmark cluster upgrade` can raise it".into(),
        _ => format!("; a newer build is on nodes {}", list(&ahead)),
    };
    format!("cluster version {cluster_version}{remark}")
}

impl Display for Group {
    fn fmt(&self, out: &mut Formatter) -> fmt::Result {
        writeln!(out, "Group {} belongs on nodes {}\n", self.group, list(&self.wanted_on))?;
        let rows = self.replicas.iter().map(|replica| {
            cells([&replica.node, &replica.role, &or_dash(replica.term), &or_dash(replica.applied)])
        });
        writeln!(out, "{}", table(&["NODE", "ROLE", "TERM", "APPLIED"], rows))
    }
}

fn node_row(node: &Node) -> Vec<String> {
    let mut row = cells([&node.id, &node.address, &node.standing, &node.health]);
    row.extend(node.figures.iter().flat_map(figure_cells));
    row.resize(NODE_COLUMNS.len() - 1, String::new());
    row.push(or_dash((!node.zone.is_empty()).then(|| node.zone.escape_debug())));
    row
}

fn figure_cells(figures: &Figures) -> Vec<String> {
    let percent = |share: f64| format!("{:.0}%", share * 100.0);
    cells([
        &figures.replicas,
        &figures.leaders,
        &figures.elections.saturating_sub(figures.handovers),
        &figures.handovers,
        &figures.cleanups_pending,
        &or_dash(figures.quiet_p99_micros.map(|micros| format!("{:.1} ms", micros as f64 / 1e3))),
        &or_dash(figures.worker_use.map(percent)),
        &percent(figures.cpu_cores),
        &format!("{} MiB", figures.resident_bytes >> 20),
        &ByteSize(figures.disk_free_bytes),
        &format!("{} of {}", ByteSize(figures.spool_bytes), ByteSize(figures.spool_limit_bytes)),
    ])
}

fn table(header: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

fn cells<const COUNT: usize>(values: [&dyn Display; COUNT]) -> Vec<String> {
    values.map(ToString::to_string).into()
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

fn list(nodes: &[u32]) -> String {
    nodes.iter().map(u32::to_string).collect::<Vec<_>>().join(", ")
}
