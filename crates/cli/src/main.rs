//! The `quillmark` command. Each subcommand has a file of its own, in `data`, `backup`, `cluster`
//! or `lab`.

// It comes first, since `output`'s `println!` and the like take the place of the standard ones.
#[macro_use]
mod support;

mod backup;
mod cluster;
mod data;
mod lab;

use anyhow::Result;
use clap::Parser;
use quillmark_config::duration;
use std::process::ExitCode;
use tokio::runtime::{Builder, Runtime};

/// A replicated ledger whose quiet accounts never wait for its busy ones.
#[derive(Parser)]
#[command(name = "quillmark", version, after_help = support::exit::CODES)]
enum Command {
    /// Run one node
    Node(cluster::node::Arguments),
    /// Bootstrap a new cluster from nodes that are running
    Init(cluster::init::Arguments),
    /// Run a cluster on this machine until interrupted
    Up(cluster::up::Arguments),
    /// Open an account with rules, change those, or show them
    Account(data::account::Arguments),
    /// Move money from one account to another
    Transfer(data::transfer::Arguments),
    /// Look up a transfer by its payer and its idempotency key
    Payment(data::payment::Arguments),
    /// Reserve some of an account's money for a time
    Hold(data::hold::Hold),
    /// Pay out of a hold
    Capture(data::hold::Capture),
    /// Free what is left of a hold
    Void(data::hold::Void),
    /// Run operations on several accounts, atomically
    Transact(data::transact::Arguments),
    /// Print an account's history, as one JSON object to a line
    Statement(data::statement::Arguments),
    /// Follow every account's changes, as one JSON object to a line
    Changes(data::changes::Arguments),
    /// Let old changes expire, or say for how long they are kept
    History(cluster::history::Arguments),
    /// Print the value at a key
    Get(data::get::Arguments),
    /// Set a key to a value
    Put(data::put::Arguments),
    /// Add to the number at a key, and print the sum
    Add(data::add::Arguments),
    /// Remove a key
    Delete(data::delete::Arguments),
    /// Run several operations on one account, atomically
    Execute(data::execute::Arguments),
    /// List an account's keys and values in order
    Scan(data::scan::Arguments),
    /// List every account's name
    Accounts(data::accounts::Arguments),
    /// Print every key of every account, as one JSON object to a line
    Export(backup::export::Arguments),
    /// Print the sum of one key over all accounts, at one time
    TrialBalance(backup::trial_balance::Arguments),
    /// List the transactions that have lost a leg in a recovery
    Audit(backup::audit::Arguments),
    /// Back up a running cluster to a directory or to S3, or verify a backup
    Backup(backup::Arguments),
    /// Load a backup, or files of changes, or both, into a new, empty cluster
    Restore(backup::restore::Arguments),
    /// Show how every node is doing, or one group's replicas
    Status(cluster::status::Arguments),
    /// Print the latest slow requests, each with its stages and cause, as one JSON object to a line
    Slow(cluster::slow::Arguments),
    /// Move replicas from one node to another
    Move(cluster::move_groups::Arguments),
    /// Add, drain and retire nodes, upgrade the cluster, and recover from failures
    Cluster(cluster::Arguments),
    /// Make certificates for mutual TLS
    Certs(cluster::certs::Arguments),
    /// Inject faults into a cluster under load, and check that it keeps its promises
    Chaos(lab::chaos::Arguments),
    /// Load a cluster, check its answers, and judge its latency
    Bench(Box<lab::bench::Arguments>),
    /// Measure the least latency that a machine or a network allows a write
    Limit(lab::limit::Arguments),
}

fn main() -> ExitCode {
    #[cfg(instrumented)]
    support::instrumented::keep_saving();
    let outcome = match support::help::parse() {
        Command::Node(arguments) => cluster::node::run(arguments),
        Command::Init(arguments) => block_on(cluster::init::run(arguments)),
        Command::Up(arguments) => block_on(cluster::up::run(arguments)),
        Command::Transfer(arguments) => block_on(data::transfer::run(arguments)),
        Command::Payment(arguments) => runtime()
            .map_err(support::exit::unanswered)
            .and_then(|it| it.block_on(data::payment::run(arguments))),
        Command::Account(arguments) => block_on(data::account::run(arguments)),
        Command::Hold(arguments) => block_on(data::hold::place(arguments)),
        Command::Capture(arguments) => block_on(data::hold::capture(arguments)),
        Command::Void(arguments) => block_on(data::hold::void(arguments)),
        Command::Transact(arguments) => block_on(data::transact::run(arguments)),
        Command::Statement(arguments) => block_on(data::statement::run(arguments)),
        Command::Changes(arguments) => block_on(data::changes::run(arguments)),
        Command::History(arguments) => block_on(cluster::history::run(arguments)),
        Command::Get(arguments) => runtime()
            .map_err(support::exit::unanswered)
            .and_then(|it| it.block_on(data::get::run(arguments))),
        Command::Put(arguments) => block_on(data::put::run(arguments)),
        Command::Add(arguments) => block_on(data::add::run(arguments)),
        Command::Delete(arguments) => block_on(data::delete::run(arguments)),
        Command::Execute(arguments) => block_on(data::execute::run(arguments)),
        Command::Scan(arguments) => block_on(data::scan::run(arguments)),
        Command::Accounts(arguments) => block_on(data::accounts::run(arguments)),
        Command::Export(arguments) => block_on(backup::export::run(arguments)),
        Command::TrialBalance(arguments) => block_on(backup::trial_balance::run(arguments)),
        Command::Audit(arguments) => block_on(backup::audit::run(arguments)),
        Command::Backup(arguments) => block_on(backup::run(arguments)),
        Command::Restore(arguments) => block_on(backup::restore::run(arguments)),
        Command::Status(arguments) => block_on(cluster::status::run(arguments)),
        Command::Slow(arguments) => block_on(cluster::slow::run(arguments)),
        Command::Move(arguments) => block_on(cluster::move_groups::run(arguments)),
        Command::Cluster(arguments) => block_on(cluster::run(arguments)),
        Command::Certs(arguments) => cluster::certs::run(arguments),
        Command::Chaos(arguments) => lab::chaos::run(arguments),
        Command::Bench(arguments) => lab::bench::run(*arguments),
        Command::Limit(arguments) => lab::limit::run(arguments),
    };
    support::exit::report(outcome)
}

/// Runs a command that needs no more than one thread.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    runtime()?.block_on(command)
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}
