//! `quillmark chaos`

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use quillmark_chaos::{Fault, Options, Subject, Verdict};
use std::{path::PathBuf, time::Duration};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Decides the faults and the requests, though not their timing [default: a random one]
    #[arg(long)]
    seed: Option<u64>,
    /// How long load and faults go on
    #[arg(long, default_value = "60s", value_parser = crate::duration::parse)]
    duration: Duration,
    /// Also write the report to this file, as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// How many nodes to start; replicas can move only if a group leaves one out [default: two more than --replicas]
    #[arg(long)]
    nodes: Option<u32>,
    /// How many replicas each group has: 3 survive any one failure, and 5 any two
    #[arg(long, default_value_t = 3, value_parser = crate::support::replicas::parser())]
    replicas: usize,
    /// How many groups the cluster has
    #[arg(long, default_value_t = 1000)]
    groups: u64,
    /// Requests a second to the quiet groups; three hot groups share as many again, and a fifth as many go to the payments
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Inject only these faults, and go on until each has taken place [default: any, while time
    /// lasts; power cuts need root]
    #[arg(long, value_name = "FAULT,...", value_delimiter = ',', value_parser = fault_parser())]
    faults: Vec<Fault>,
    /// Inject nothing: load, move and check a running cluster that nothing else writes to
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
    #[arg(value_parser = quillmark_config::parse_address)]
    #[arg(conflicts_with_all = ["nodes", "replicas", "groups", "faults"])]
    cluster: Vec<String>,
}

fn fault_parser() -> impl TypedValueParser<Value = Fault> {
    PossibleValuesParser::new(Fault::ALL.iter().map(<&str>::from)).try_map(|name| name.parse())
}

pub(crate) fn run(arguments: Arguments) -> ! {
    let verdict = judge(arguments).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        let verdict = Verdict::of_error(&error);
        println!("{verdict}");
        verdict
    });
    std::process::exit(verdict.exit_code())
}

fn judge(arguments: Arguments) -> Result<Verdict> {
    let Arguments { seed, duration, json, nodes, replicas, groups, rate, faults, cluster } =
        arguments;
    let subject = if cluster.is_empty() {
        let nodes = nodes.unwrap_or(replicas as u32 + 2);
        Subject::Local { binary: std::env::current_exe()?, nodes, replicas, groups, faults }
    } else {
        Subject::Remote { addresses: cluster }
    };
    let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
    let options = Options { seed, duration, rate, subject };
    let report = quillmark_chaos::run(&options)?;
    if let Some(path) = json
        && let Err(error) = std::fs::write(&path, serde_json::to_string_pretty(&report)?)
    {
        eprintln!("error: cannot write {}: {error}", path.display());
    }
    println!("{report}");
    Ok(report.verdict)
}
