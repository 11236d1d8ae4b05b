//! `quillmark bench`

use crate::support::target::credentials;
use anyhow::{Context, Result, ensure};
use quillmark_bench::{
    Against, EtcdLimits, Overrides, Record, Report, Scenario, Setup, Share, Verdict,
};
use quillmark_client::Options;
use std::{env, fs, num::NonZero, path::PathBuf, time::Duration};

/// Enough for the proxies of the `cut-off` scenario. The load has threads of its own.
const RUNTIME_THREADS: usize = 4;
/// Certificates for this many nodes beyond the initial nodes, for scenarios that add some.
const SPARE_NODES: u32 = 16;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    merge: Option<Merge>,
    #[arg(default_value = "storm", help = scenario_help())]
    scenario: String,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    size: Size,
    #[command(flatten)]
    system: System,
}

#[derive(clap::Subcommand)]
enum Merge {
    /// Join the --json files of all the shares of a run into one report
    Merge {
        /// One file from each share
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
}

#[derive(clap::Args)]
struct Output {
    /// Also write the figures, the verdicts and the raw record here
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write the full report, with a plot, here [default: a new file in the temporary directory]
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    // Gains the tables that explain a miss; there is nothing to measure. Off to keep the verdict in
    // sight. Turn it on to find where the time went. No journal entry covers it.
    /// Print every table, and keep every line of progress
    #[arg(long, short)]
    verbose: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Changing the scenario")]
struct Size {
    /// Multiply the groups, rates and moves by this [default: what fits this machine, 1 at most]
    #[arg(long)]
    scale: Option<f64>,
    /// How many nodes to start
    #[arg(long, conflicts_with = "cluster")]
    nodes: Option<u32>,
    /// How many groups they hold
    #[arg(long, conflicts_with = "cluster")]
    groups: Option<u64>,
    /// How many replicas each group has: 3 survive any one failure, and 5 any two
    #[arg(long, conflicts_with_all = ["cluster", "against"], value_parser = crate::support::replicas::parser())]
    replicas: Option<usize>,
    /// Quiet writes a second, over the whole cluster
    #[arg(long)]
    rate: Option<f64>,
    /// Measure for this long in all, by stretching or cutting the last window
    #[arg(long, value_parser = crate::duration::parse)]
    duration: Option<Duration>,
    // Gains the wait for cleanup, which was not measured by itself. Off because the fourth promise
    // holds during all of cleanup too. Turn it on to compare builds, as in
    // journal/checks/cost-of-the-fixes.md.
    /// Do not wait for the end of cleanup
    #[arg(long)]
    short: bool,
    /// Pass a flag to every node, as in --node-arg=--workers=4; it replaces the scenario's
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true, conflicts_with = "cluster")]
    node_arg: Vec<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Choosing the cluster")]
struct System {
    /// Keep the cluster's data in a new directory under this one [default: the temporary one]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
    /// Give the nodes these directories in turn for their data, so that each can have its own disk
    #[arg(long, value_name = "DIR", value_delimiter = ',', conflicts_with_all = ["cluster", "against"])]
    node_disks: Vec<PathBuf>,
    // Gains the nodes' logs and data after a run; there is nothing to measure. Off because they
    // would fill the disk. Turn it on to look into a failed run. No journal entry covers it.
    /// Leave that directory, with the nodes' logs, in place afterwards
    #[arg(long)]
    keep_data: bool,
    /// Start the nodes from another build
    #[arg(long, value_name = "FILE", group = "subject")]
    node_binary: Option<PathBuf>,
    /// Start three members of another system instead
    #[arg(long, value_name = "SYSTEM", value_parser = ["etcd"], group = "subject")]
    against: Option<String>,
    /// The most hot requests that are open at etcd. Fewer spare its quiet writes, and serve less
    #[arg(long, value_name = "COUNT", default_value = "32", requires = "against")]
    etcd_hot_requests: NonZero<usize>,
    /// The most transactions in flight on each connection to etcd. With fewer, each carries more
    #[arg(long, value_name = "COUNT", default_value = "1", requires = "against")]
    etcd_transactions: NonZero<usize>,
    /// Drive a cluster that is already running, and that nothing else writes to
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', group = "subject")]
    #[arg(value_parser = quillmark_config::parse_address)]
    cluster: Vec<String>,
    // Gains figures that include encryption. Off because nodes are plain by default. Turn it on to
    // size a cluster that uses TLS. Two undisturbed storms with it had a quiet p99 of 13.1 and 13.4
    // ms: journal/investigations/five-machines.md.
    /// Use mutual TLS. For a cluster that the benchmark starts, missing certificates are made
    #[arg(long, value_name = "CERTDIR", conflicts_with = "against")]
    tls: Option<PathBuf>,
    /// Be one of COUNT load machines, numbered from 0, all given the same other flags
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["cluster", "start_at", "duration"])]
    share: Option<Share>,
    /// Begin the warm-up then. Leave time for writing to every group first
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u64>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let verdict = judge(arguments).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        let verdict = Verdict::of_error(&error);
        println!("{verdict}");
        verdict
    });
    std::process::exit(verdict.exit_code().into())
}

fn judge(Arguments { merge, scenario, output, size, system }: Arguments) -> Result<Verdict> {
    if let Some(Merge::Merge { files, output }) = merge {
        let read = |path: &PathBuf| {
            let record = fs::read_to_string(path).map_err(Into::into);
            let record = record.and_then(|text| Record::from_json(&text));
            record.with_context(|| format!("cannot read {}", path.display()))
        };
        return output.publish(Record::merge(files.iter().map(read).collect::<Result<_>>()?)?);
    }
    if output.verbose {
        quillmark_bench::keep_status_lines();
    }
    let mut scenario = Scenario::load(&scenario)?;
    let mut overrides = size.into_overrides()?;
    if system.cluster.is_empty() {
        overrides.scale.get_or_insert_with(quillmark_bench::fitting_scale);
        if let Some(directory) = &system.tls {
            quillmark_tls::generate(directory, 1..=overrides.nodes.unwrap_or(0) + SPARE_NODES)?;
            overrides.node_args.push(format!("--tls={}", directory.display()));
        }
    }
    scenario.adjust(&overrides);
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(RUNTIME_THREADS).enable_all().build()?;
    output.publish(runtime.block_on(quillmark_bench::run(scenario, &system.into_setup()?))?)
}

fn scenario_help() -> String {
    format!("A TOML file, or one of: {}", quillmark_bench::built_in_names().join(", "))
}

impl Size {
    fn into_overrides(self) -> Result<Overrides> {
        let Size { scale, nodes, groups, replicas, rate, duration, short, node_arg } = self;
        let is_positive = scale.into_iter().chain(rate).all(|it| it > 0.0 && it.is_finite());
        ensure!(is_positive, "--scale and --rate must be above 0");
        Ok(Overrides { scale, nodes, groups, replicas, rate, duration, short, node_args: node_arg })
    }
}

impl System {
    fn into_setup(self) -> Result<Setup> {
        let against = match (self.against, self.node_binary) {
            (Some(_), _) => Against::Etcd(EtcdLimits {
                hot_requests: self.etcd_hot_requests,
                transactions: self.etcd_transactions,
            }),
            (_, Some(binary)) => Against::LocalCluster(binary),
            _ if self.cluster.is_empty() => Against::LocalCluster(env::current_exe()?),
            _ => Against::RunningCluster(self.cluster),
        };
        let tls = self.tls.as_deref().map(credentials).transpose()?;
        Ok(Setup {
            against,
            data: self.data.unwrap_or_else(env::temp_dir),
            node_disks: self.node_disks,
            keep_data: self.keep_data,
            client: Options { tls, ..Options::default() },
            share: self.share.unwrap_or(Share::WHOLE),
            start_at: self.start_at,
        })
    }
}

impl Output {
    fn publish(self, record: Record) -> Result<Verdict> {
        let report = Report::new(record);
        if self.verbose {
            print!("{}", report.details());
        }
        let write = |path: &PathBuf, contents: String| {
            fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()))
        };
        if let Some(path) = &self.json {
            write(path, report.to_json()?)?;
        }
        let name = format!("quillmark-bench-{}.html", std::process::id());
        let html = self.html.unwrap_or_else(|| env::temp_dir().join(name));
        write(&html, report.to_html())?;
        println!("{}", report.summary(Some(&html)));
        Ok(report.verdict().clone())
    }
}
