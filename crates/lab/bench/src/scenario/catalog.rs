//! The built-in scenarios, and how one scenario extends another.

use super::Scenario;
use anyhow::{Context, Result, bail};
use std::fs;
use toml::{Table, Value};

macro_rules! embed {
    ($($name:literal),* $(,)?) => {
        &[$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*]
    };
}

#[rustfmt::skip]
const BUILT_IN: &[(&str, &str)] = embed![
    "idle", "calm", "hot", "storm", "storm-full", "storm-large", "storm-shared", "storm-separate", "flicker",
    "storm-plain", "storm-shared-plain", "overload-shared",
    "hot-account", "hot-large", "hot-reads", "move-off", "move-on", "overload-2x", "overload-5x",
    "kill", "pause", "cut-off", "slow-disk", "catch-up", "second-failure", "empty-disk",
    "node-failures", "zone-failures",
    "merchant-restarts", "merchant-move", "cold", "soak", "peak", "grow-shrink", "rebuild", "versus",
    "rolling-restart", "repair",
    "backup", "peak-300", "hot-account-250", "quiet-reads", "execute", "overwrites",
    "payments", "payments-peak", "payments-kill", "storm-transfers", "market",
    "payments-failures", "payments-zone-failures", "payments-pause", "payments-slow-node",
    "payments-restart-all",
    "flood-writes", "flood-payments", "flood-cold",
    "storm-feed", "idle-feed", "feed-behind", "feed-kill",
    "full", "full-keys", "full-aged", "full-files", "full-disk-traffic",
];

/// The names that [`Scenario::load`] knows.
pub fn built_in_names() -> Vec<&'static str> {
    BUILT_IN.iter().map(|(name, _)| *name).collect()
}

impl Scenario {
    /// Reads a built-in scenario, or else a TOML file.
    pub fn load(name: &str) -> Result<Scenario> {
        let text = match built_in(name) {
            Some(text) => text.to_owned(),
            None => fs::read_to_string(name).with_context(|| {
                format!("`{name}` is neither a file nor one of {}", built_in_names().join(", "))
            })?,
        };
        parse(name, &text).with_context(|| format!("scenario `{name}` is not valid"))
    }
}

fn built_in(name: &str) -> Option<&'static str> {
    BUILT_IN.iter().find(|(known, _)| *known == name).map(|(_, text)| *text)
}

fn parse(name: &str, text: &str) -> Result<Scenario> {
    let scenario = Scenario { name: name.into(), ..resolve(text)?.try_into()? };
    scenario.validate()?;
    Ok(scenario)
}

/// Lays the scenario over the built-in one that it `extends`, if any.
fn resolve(text: &str) -> Result<Table> {
    let mut table: Table = text.parse()?;
    let Some(base) = table.remove("extends") else { return Ok(table) };
    let Some(base) = base.as_str().and_then(built_in) else { bail!("{base} is not built in") };
    let mut base = resolve(base)?;
    overlay(&mut base, table);
    Ok(base)
}

/// Tables merge; anything else, lists included, is replaced.
fn overlay(base: &mut Table, changes: Table) {
    for (key, change) in changes {
        match (base.get_mut(&key), change) {
            (Some(Value::Table(inner)), Value::Table(change)) => overlay(inner, change),
            (_, change) => drop(base.insert(key, change)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_scenario_loads() {
        for name in built_in_names() {
            Scenario::load(name).unwrap();
        }
    }

    #[test]
    fn an_extension_keeps_what_it_does_not_name() {
        let scenario = parse("mine", "extends = 'hot'\ncluster.nodes = 7").unwrap();
        assert_eq!((scenario.cluster.nodes, scenario.cluster.groups), (7, 400_000));
    }

    #[test]
    fn mistakes_are_refused() {
        let mistakes = [
            "cluster.nods = 7",
            "aims = ['elections = 0']",
            "loads.hot.set = 'none'",
            "loads.quiet.set = 'merchants'",
            "loads.quiet.sends = 'overwrites'",
            "cluster.turnover = 2",
            "windows = [{ name = 'few', loads = [], event = 'sparse-wave' }]",
        ];
        for mistake in mistakes {
            assert!(parse("mine", &format!("extends = 'hot'\n{mistake}")).is_err(), "{mistake}");
        }
    }
}
