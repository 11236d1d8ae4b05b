//! The `quillmark` command. Each subcommand has a file of its own.

// It comes first, since its `println!` and the like take the place of the standard ones.
#[macro_use]
mod output;
mod payment;

mod account;
mod accounts;
mod add;
mod allocator;
mod audit;
mod backup;
mod bench;
mod certs;
mod change;
mod change_files;
mod changes;
mod chaos;
mod cluster;
mod confirm;
mod cursor_file;
mod cut;
mod delete;
mod execute;
mod exit;
mod export;
mod get;
mod help;
mod history;
mod hold;
mod init;
#[cfg(instrumented)]
mod instrumented;
mod limit;
mod logging;
mod missing_map;
mod move_groups;
mod names;
mod newest_map;
mod node;
mod own_addresses;
mod progress;
mod put;
#[cfg(test)]
mod reference;
mod replicas;
mod restore;
mod scan;
mod slow;
mod statement;
mod status;
mod survey;
mod target;
mod time;
mod torn_line;
mod transact;
mod transfer;
mod trial_balance;
mod up;

use anyhow::Result;
use clap::Parser;
use quillmark_config::duration;
use std::process::ExitCode;
use tokio::runtime::{Builder, Runtime};

/// A replicated ledger whose quiet accounts never wait for its busy ones.
#[derive(Parser)]
#[command(name = "quillmark", version, after_help = exit::CODES)]
enum Command {
    /// Run one node
    Node(node::Arguments),
    /// Bootstrap a new cluster from nodes that are running
    Init(init::Arguments),
    /// Run a cluster on this machine until interrupted
    Up(up::Arguments),
    /// Open an account with rules, change those, or show them
    Account(account::Arguments),
    /// Move money from one account to another
    Transfer(transfer::Arguments),
    /// Look up a transfer by its payer and its idempotency key
    Payment(payment::Arguments),
    /// Reserve some of an account's money for a time
    Hold(hold::Hold),
    /// Pay out of a hold
    Capture(hold::Capture),
    /// Free what is left of a hold
    Void(hold::Void),
    /// Run operations on several accounts, atomically
    Transact(transact::Arguments),
    /// Print an account's history, as one JSON object to a line
    Statement(statement::Arguments),
    /// Follow every account's changes, as one JSON object to a line
    Changes(changes::Arguments),
    /// Let old changes expire, or say for how long they are kept
    History(history::Arguments),
    /// Print the value at a key
    Get(get::Arguments),
    /// Set a key to a value
    Put(put::Arguments),
    /// Add to the number at a key, and print the sum
    Add(add::Arguments),
    /// Remove a key
    Delete(delete::Arguments),
    /// Run several operations on one account, atomically
    Execute(execute::Arguments),
    /// List an account's keys and values in order
    Scan(scan::Arguments),
    /// List every account's name
    Accounts(accounts::Arguments),
    /// Print every key of every account, as one JSON object to a line
    Export(export::Arguments),
    /// Print the sum of one key over all accounts, at one time
    TrialBalance(trial_balance::Arguments),
    /// List the transactions that have lost a leg in a recovery
    Audit(audit::Arguments),
    /// Back up a running cluster to a directory or to S3, or verify a backup
    Backup(backup::Arguments),
    /// Load a backup, or files of changes, or both, into a new, empty cluster
    Restore(restore::Arguments),
    /// Show how every node is doing, or one group's replicas
    Status(status::Arguments),
    /// Print the latest slow requests, each with its stages and cause, as one JSON object to a line
    Slow(slow::Arguments),
    /// Move replicas from one node to another
    Move(move_groups::Arguments),
    /// Add, drain and retire nodes, upgrade the cluster, and recover from failures
    Cluster(cluster::Arguments),
    /// Make certificates for mutual TLS
    Certs(certs::Arguments),
    /// Inject faults into a cluster under load, and check that it keeps its promises
    Chaos(chaos::Arguments),
    /// Load a cluster, check its answers, and judge its latency
    Bench(Box<bench::Arguments>),
    /// Measure the least latency that a machine or a network allows a write
    Limit(limit::Arguments),
}

fn main() -> ExitCode {
    #[cfg(instrumented)]
    instrumented::keep_saving();
    let outcome = match help::parse() {
        Command::Node(arguments) => node::run(arguments),
        Command::Init(arguments) => block_on(init::run(arguments)),
        Command::Up(arguments) => block_on(up::run(arguments)),
        Command::Transfer(arguments) => block_on(transfer::run(arguments)),
        Command::Payment(arguments) => {
            runtime().map_err(exit::unanswered).and_then(|it| it.block_on(payment::run(arguments)))
        }
        Command::Account(arguments) => block_on(account::run(arguments)),
        Command::Hold(arguments) => block_on(hold::place(arguments)),
        Command::Capture(arguments) => block_on(hold::capture(arguments)),
        Command::Void(arguments) => block_on(hold::void(arguments)),
        Command::Transact(arguments) => block_on(transact::run(arguments)),
        Command::Statement(arguments) => block_on(statement::run(arguments)),
        Command::Changes(arguments) => block_on(changes::run(arguments)),
        Command::History(arguments) => block_on(history::run(arguments)),
        Command::Get(arguments) => {
            runtime().map_err(exit::unanswered).and_then(|it| it.block_on(get::run(arguments)))
        }
        Command::Put(arguments) => block_on(put::run(arguments)),
        Command::Add(arguments) => block_on(add::run(arguments)),
        Command::Delete(arguments) => block_on(delete::run(arguments)),
        Command::Execute(arguments) => block_on(execute::run(arguments)),
        Command::Scan(arguments) => block_on(scan::run(arguments)),
        Command::Accounts(arguments) => block_on(accounts::run(arguments)),
        Command::Export(arguments) => block_on(export::run(arguments)),
        Command::TrialBalance(arguments) => block_on(trial_balance::run(arguments)),
        Command::Audit(arguments) => block_on(audit::run(arguments)),
        Command::Backup(arguments) => block_on(backup::run(arguments)),
        Command::Restore(arguments) => block_on(restore::run(arguments)),
        Command::Status(arguments) => block_on(status::run(arguments)),
        Command::Slow(arguments) => block_on(slow::run(arguments)),
        Command::Move(arguments) => block_on(move_groups::run(arguments)),
        Command::Cluster(arguments) => block_on(cluster::run(arguments)),
        Command::Certs(arguments) => certs::run(arguments),
        Command::Chaos(arguments) => chaos::run(arguments),
        Command::Bench(arguments) => bench::run(*arguments),
        Command::Limit(arguments) => limit::run(arguments),
    };
    exit::report(outcome)
}

/// Runs a command that needs no more than one thread.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    runtime()?.block_on(command)
}

fn runtime() -> Result<Runtime> {
    Ok(Builder::new_current_thread().enable_all().build()?)
}
