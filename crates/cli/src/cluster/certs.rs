//! `quillmark certs`

use crate::support::names;
use anyhow::{Result, ensure};
use quillmark_config::ClusterFile;
use quillmark_tls::{Authority, Permission, Prefix, Revoked, Role};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("task").required(true))]
#[command(after_help = "Files that exist are kept, so run it again to add nodes. A machine needs \
                        only authority.crt and its own pair. Keep authority.key off the nodes.")]
pub(crate) struct Arguments {
    /// Receives the authority, and a certificate and key for each role and node
    #[arg(value_name = "CERTDIR")]
    directory: PathBuf,
    /// Cover the nodes from 1 to this
    #[arg(long, group = "task")]
    nodes: Option<u32>,
    /// Cover the nodes in this cluster.toml
    #[arg(long, value_name = "FILE", group = "task")]
    cluster: Option<PathBuf>,
    /// Make a certificate for one application, in CERTDIR/NAME
    #[arg(long, value_name = "NAME", group = "task")]
    application: Option<String>,
    // Gains a certificate that can change nothing; there is nothing to measure. Off because most
    // applications write. Turn it on for reports and audits.
    // journal/bugs/68-reader-exhausts-memory.md shows what a reader can still cost a node.
    /// Let that application only read
    #[arg(long, conflicts_with_all = ["nodes", "cluster", "operator", "revoke"])]
    read_only: bool,
    // Gains an application that can open accounts; there is nothing to measure. Off because it could
    // then lift a freeze, or open an account with no floor and pay from it. Turn it on for the service
    // that manages accounts: journal/230-rules-and-holds.md.
    /// Let that application also open accounts and change their rules
    #[arg(long, conflicts_with_all = ["nodes", "cluster", "operator", "revoke", "read_only"])]
    set_rules: bool,
    /// Let that application use only the accounts whose names begin with this, such as `acme/`
    #[arg(long, conflicts_with_all = ["nodes", "cluster", "operator", "revoke"])]
    #[arg(value_parser = prefix)]
    prefix: Option<String>,
    /// Make an admin's certificate for one person, in CERTDIR/NAME
    #[arg(long, value_name = "NAME", group = "task")]
    operator: Option<String>,
    /// Add this certificate to the list in CERTDIR/revoked, and to its copy in each CERTDIR/NAME
    #[arg(long, value_name = "FILE", group = "task")]
    revoke: Option<PathBuf>,
}

pub(crate) fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        directory,
        nodes,
        cluster,
        application,
        read_only,
        set_rules,
        prefix,
        operator,
        revoke,
    } = arguments;
    if let Some(certificate) = revoke {
        let Revoked { list, folders } = quillmark_tls::revoke(&directory, &certificate)?;
        println!("Copy {} to every node's CERTDIR, and send each node SIGHUP.", list.display());
        for folder in folders {
            println!(
                "The list in {} is up to date too. Give it to its holder, who must then restart.",
                folder.display()
            );
        }
        return Ok(());
    }
    let holder = application.map(|it| (it, Role::Client)).or(operator.map(|it| (it, Role::Admin)));
    if let Some((name, role)) = holder {
        ensure!(
            directory.join("authority.key").try_exists()?,
            "{} holds no authority",
            directory.display()
        );
        let permission = match (read_only, set_rules) {
            (true, _) => Permission::Read,
            (_, true) => Permission::SetRules,
            _ => Permission::Write,
        };
        let authority = Authority::open(&directory)?;
        let folder = match prefix {
            Some(prefix) => authority.issue_to_tenant(&name, &Prefix::new(prefix)?, permission)?,
            None => authority.issue_to(&name, role, permission)?,
        };
        println!("Give {} to {name}, who passes it as `--tls`.", folder.display());
        return Ok(());
    }
    let nodes: Vec<u32> = match cluster {
        Some(path) => ClusterFile::load(path)?.nodes.iter().map(|node| node.id).collect(),
        None => (1..=nodes.unwrap_or_default()).collect(),
    };
    quillmark_tls::generate(&directory, nodes.iter().copied())?;
    let directory = directory.display();
    println!("{directory} has certificates for an admin, a client and {} nodes.", nodes.len());
    println!("Pass `--tls {directory}` to the nodes and to every command.");
    Ok(())
}

/// A prefix may end in a space, as the middle of a name may have one. Other flaws are refused as in any name.
fn prefix(word: &str) -> Result<String, String> {
    match names::flaw(&format!("{word}.")) {
        Some(flaw) => Err(format!("it has {flaw}, and so is not the prefix that it looks like")),
        None => Ok(word.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prefix_from_a_file_with_windows_line_ends_or_a_byte_order_mark_is_refused() {
        for word in ["acme/\r", "\u{feff}acme/", " acme/"] {
            assert!(prefix(word).is_err(), "{word:?}");
        }
        assert_eq!(prefix("Acme Ltd ").unwrap(), "Acme Ltd ");
    }
}
