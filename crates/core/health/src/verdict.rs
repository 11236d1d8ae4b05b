//! Sums the cluster's health up in words, for the command line, the probes and the status page.

use quillmark_proto::ClusterHealth;

/// A cluster's health in one word, from worst to best.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// Some group cannot serve.
    Unavailable,
    /// Every group can serve, but stopping another node might end that.
    Degraded,
    /// Every group has all its copies, and they have caught up, so any one node may be stopped.
    Healthy,
}

impl Verdict {
    /// The metadata group counts as a group.
    pub fn of(health: &ClusterHealth) -> Verdict {
        if health.unavailable > 0 || !health.metadata_serves {
            Verdict::Unavailable
        } else if health.under_replicated > 0 || !health.metadata_replicated {
            Verdict::Degraded
        } else {
            Verdict::Healthy
        }
    }

    /// Its name for programs.
    pub fn name(self) -> &'static str {
        match self {
            Verdict::Unavailable => "unavailable",
            Verdict::Degraded => "degraded",
            Verdict::Healthy => "healthy",
        }
    }

    /// Both counts, in one line.
    pub fn summary(health: &ClusterHealth) -> String {
        let ClusterHealth { groups, unavailable, under_replicated, .. } = health;
        let metadata = match (health.metadata_serves, health.metadata_replicated) {
            (false, _) => "; the metadata group cannot serve",
            (true, false) => "; the metadata group is short of a copy",
            (true, true) => "",
        };
        format!(
            "{unavailable} of {groups} groups cannot serve, \
             and {under_replicated} are short of a copy{metadata}"
        )
    }

    /// What is known of the causes, a line for each.
    pub fn details(health: &ClusterHealth) -> Vec<String> {
        let troubles = health.conditions.iter().filter(|&(condition, &count)| {
            count > 0 && !condition.starts_with("leading") && condition != "following"
        });
        let troubles = troubles.map(|(condition, count)| format!("{count} {condition}"));
        let lists = [
            ("Nodes that do not answer", list(&health.unreachable, 0)),
            ("Nodes that are awaited", list(&health.awaited, 0)),
            ("Groups that cannot serve", list(&health.unavailable_examples, health.unavailable)),
            (
                "Groups short of a copy",
                list(&health.under_replicated_examples, health.under_replicated),
            ),
            ("Replicas", list(&troubles.collect::<Vec<_>>(), 0).replace('_', " ")),
        ];
        let lists = lists.into_iter().filter(|(_, items)| !items.is_empty());
        let lines = lists.map(|(title, items)| format!("{title}: {items}"));
        let said = [&health.waiting, &health.warnings, &health.notices];
        lines.chain(said.into_iter().flatten().cloned()).collect()
    }
}

/// `items`, and how many more there are if they are examples out of `total`.
pub(crate) fn list(items: &[impl ToString], total: u64) -> String {
    let named = items.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match total.saturating_sub(items.len() as u64) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
