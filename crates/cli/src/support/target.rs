//! The flags that say which cluster a command talks to.

use crate::support::{exit, missing_map::explain_missing_map, newest_map, own_addresses};
use anyhow::{Context, Result, anyhow, ensure};
use quillmark_backup::Reader;
use quillmark_client::{Client, NodeConnection, Options};
use quillmark_config::{ClusterFile, parse_address};
use quillmark_proto::{Credentials, Refusal, refusal::Reason};
use quillmark_tls::{Identity, Role};
use std::{
    cell::Cell,
    env,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};
use tonic::{Code, Response, Status};

pub(crate) const TLS_VARIABLE: &str = "QUILLMARK_TLS";
const ADDRESS_VARIABLE: &str = "QUILLMARK_ADDRESS";
const DEFAULT_ADDRESSES: &str = "127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103";

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Reaching the cluster")]
pub(crate) struct Target {
    /// Any node's client address; several may be given, with commas
    /// [env: QUILLMARK_ADDRESS] [default: 127.0.0.1:7101 to 7103]
    #[arg(long, global = true, value_name = "HOST:PORT", value_delimiter = ',')]
    #[arg(value_parser = parse_address)]
    address: Vec<String>,
    /// Without --address, take the addresses from this cluster.toml [env: QUILLMARK_CLUSTER]
    #[arg(long, global = true, value_name = "FILE")]
    cluster: Option<PathBuf>,
    // Gains the way into a cluster that uses TLS. Off because nodes are plain by default. Turn it
    // on when they have `--tls`. Its cost here was not measured; journal/27-peer-links.md has it
    // between nodes.
    /// Use mutual TLS, with certificates from `quillmark certs` [env: QUILLMARK_TLS]
    #[arg(long, global = true, value_name = "CERTDIR")]
    tls: Option<PathBuf>,
    /// How long to wait for each answer
    #[arg(long, global = true, default_value = "5s", value_parser = crate::duration::parse)]
    timeout: Duration,
    /// The name of the cluster that the command first reached. It talks to no other afterwards.
    #[arg(skip)]
    reached: Arc<OnceLock<String>>,
}

/// The command's addresses have passed to another cluster while it ran.
#[derive(Debug, thiserror::Error)]
#[error("another cluster now answers at these addresses")]
pub(crate) struct Supplanted;

impl Target {
    /// The cluster's file. The environment has no say once a flag names a cluster in either way.
    pub(crate) fn cluster_file(&self) -> Option<PathBuf> {
        let inherited = inherited_path("QUILLMARK_CLUSTER");
        self.cluster.clone().or(inherited.filter(|_| self.address.is_empty()))
    }

    /// The directory of certificates, if TLS is to be used.
    pub(crate) fn tls(&self) -> Option<PathBuf> {
        self.tls.clone().or_else(|| inherited_path(TLS_VARIABLE))
    }

    /// Whether its certificate is limited to a prefix of account names.
    pub(crate) fn is_tenant(&self) -> Result<bool> {
        self.tls().map_or(Ok(false), |directory| Ok(identity(&directory)?.is_tenant()))
    }

    /// For a command that concerns the whole cluster. It would take each node's refusal of a tenant for an outage.
    pub(crate) fn refuse_tenant(&self) -> Result<()> {
        ensure!(
            !self.is_tenant()?,
            "this command concerns the whole cluster, so a certificate that is limited to a prefix may not give it"
        );
        Ok(())
    }

    /// The addresses to try first.
    pub(crate) fn seeds(&self) -> Result<Vec<String>> {
        if !self.address.is_empty() {
            return Ok(self.address.clone());
        }
        if let Some(path) = self.cluster_file() {
            return Ok(ClusterFile::load(&path)?.nodes.into_iter().map(|it| it.client).collect());
        }
        let inherited = env::var_os(ADDRESS_VARIABLE).filter(|list| !list.is_empty());
        let list = inherited.as_ref().map_or(DEFAULT_ADDRESSES.into(), |it| it.to_string_lossy());
        list.split(',').map(|address| parse_address(address).context(ADDRESS_VARIABLE)).collect()
    }

    pub(crate) async fn connect(&self) -> Result<Client> {
        self.connect_at(self.seeds()?).await
    }

    /// Connects, for a command that decides by the map.
    pub(crate) async fn connect_by_newest_map(&self) -> Result<Client> {
        let mut client = self.connect().await?;
        let members = |it: &Client| Vec::from_iter(it.map().nodes().iter().map(|node| node.id));
        while let Some(address) = newest_map::holder_of_newer(&client).await {
            let Ok(newer) = self.connect_at(vec![address]).await else { break };
            // A busy cluster always has a newer map, so only other members are a reason to ask again.
            if members(&newer) == members(&client) {
                return Ok(newer);
            }
            client = newer;
        }
        Ok(client)
    }

    async fn connect_at(&self, seeds: Vec<String>) -> Result<Client> {
        let tls = self.tls().as_deref().map(credentials).transpose()?;
        let options = Options { timeout: self.timeout, tls, ..Options::default() };
        let error = match Client::connect(&seeds, options.clone()).await {
            Ok(client) => {
                let map = client.map();
                let first = self.reached.get_or_init(|| map.cluster().into());
                ensure!(first == map.cluster(), Supplanted);
                return Ok(client);
            }
            Err(error) => error,
        };
        if error.reason.ends_with("different clusters") {
            return Err(anyhow!("{}. Name only the nodes of one.", error.reason));
        }
        let advice = match options.tls {
            Some(_) => {
                "If those nodes are up, they may have refused this certificate. Their audit logs \
                 say why."
            }
            None => {
                "Start a cluster with `quillmark up`, or name one with --address or --cluster. \
                 One that uses TLS needs --tls."
            }
        };
        let explanation = explain_missing_map(&seeds, options.tls.as_ref()).await;
        Err(explanation.unwrap_or_else(|| anyhow!("{error}\n{advice}")))
    }

    /// Connects, for a command that asks particular nodes.
    pub(crate) async fn connect_to_nodes(&self) -> Result<Client> {
        let client = self.connect_by_newest_map().await?;
        own_addresses::require_any(&client, &self.seeds()?).await?;
        Ok(client)
    }

    /// Connects, to read whole groups.
    pub(crate) async fn reader(&self) -> Result<Reader> {
        Ok(Reader::new(self.connect_to_nodes().await?, self.timeout))
    }

    /// The same cluster, for a call that may take as long as `timeout`.
    pub(crate) fn with_timeout(&self, timeout: Duration) -> Target {
        Target { timeout: self.timeout.max(timeout), ..self.clone() }
    }

    /// Makes one call to one node, within the timeout.
    pub(crate) async fn ask<T>(
        &self,
        client: &Client,
        node: u32,
        call: impl AsyncFnOnce(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let exchange = async { call(client.node(node).await?).await.map_err(explain) };
        let answer = tokio::time::timeout(self.timeout, exchange).await;
        if !matches!(answer, Ok(Ok(_))) {
            client.suspect_stale_map();
        }
        Ok(answer.ok().with_context(|| format!("node {node} did not answer"))??.into_inner())
    }

    /// The same, for a call that changes something. Once it is sent, any failure but a refusal
    /// leaves the outcome unknown.
    pub(crate) async fn order<T>(
        &self,
        client: &Client,
        node: u32,
        call: impl AsyncFnOnce(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let is_open = Cell::new(false);
        let send = async |connection| {
            is_open.set(true);
            call(connection).await.inspect_err(|status| is_open.set(!is_turned_away(status)))
        };
        let answer = self.ask(client, node, send).await;
        answer.map_err(|error| if is_open.get() { unknown_unless_refused(error) } else { error })
    }

    /// Connects to whichever node of the cluster is at `address`.
    pub(crate) async fn open(&self, address: &str) -> Result<NodeConnection> {
        let tls = self.tls().as_deref().map(credentials).transpose()?;
        let node = NodeConnection::open(address, tls.as_ref()).await?;
        Ok(node.only_in(self.reached.get().map_or("", String::as_str)))
    }

    /// Makes one call to whichever node of the cluster is at `address`, within the timeout.
    pub(crate) async fn ask_at<T>(
        &self,
        address: &str,
        call: impl AsyncFnOnce(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let exchange = async { call(self.open(address).await?).await.map_err(explain) };
        let answer = tokio::time::timeout(self.timeout, exchange).await;
        Ok(answer.ok().with_context(|| format!("{address} did not answer"))??.into_inner())
    }

    /// Makes one call to the first node that answers it or refuses it for a lasting reason. If
    /// any node gave no such answer, a failure leaves the outcome unknown.
    pub(crate) async fn ask_any<T>(
        &self,
        client: &Client,
        call: impl AsyncFn(NodeConnection) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let (mut failure, is_unknown) = (anyhow!("the cluster has no nodes"), Cell::new(false));
        for node in client.map().nodes() {
            let was_unknown = is_unknown.get();
            let send = async |connection| {
                is_unknown.set(true);
                call(connection).await
            };
            match self.ask(client, node.id, send).await {
                Ok(answer) => return Ok(answer),
                Err(error) => failure = error,
            }
            if failure.is::<Refused>() {
                is_unknown.set(was_unknown);
                break;
            }
        }
        Err(if is_unknown.get() { exit::unknown(failure) } else { failure })
    }
}

/// A path from the environment. An empty variable counts as unset.
pub(crate) fn inherited_path(variable: &str) -> Option<PathBuf> {
    env::var_os(variable).filter(|path| !path.is_empty()).map(PathBuf::from)
}

/// The admin's certificate if `directory` has it, or else the client's.
fn identity(directory: &Path) -> Result<Identity> {
    let identity = match Identity::load(directory, Role::Admin) {
        Err(quillmark_tls::Error::File { .. }) => Identity::load(directory, Role::Client),
        admin => admin,
    };
    Ok(identity?)
}

pub(crate) fn credentials(directory: &Path) -> Result<Credentials> {
    Ok(identity(directory)?.credentials())
}

/// An answer that asking again, or asking another node, would not change.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Refused(String);

/// Whether the call was not even read, as when another node or cluster has taken the address.
fn is_turned_away(status: &Status) -> bool {
    Refusal::from(status.clone()).reason() == Reason::NotLeader
}

/// The failure of a change that has been sent.
fn unknown_unless_refused(error: anyhow::Error) -> anyhow::Error {
    if error.is::<Refused>() { error } else { exit::unknown(error) }
}

/// A gRPC status in words for a person.
pub(crate) fn explain(status: Status) -> anyhow::Error {
    let message = if status.message().is_empty() {
        status.code().description().to_owned()
    } else {
        status.message().to_owned()
    };
    match status.code() {
        Code::InvalidArgument
        | Code::FailedPrecondition
        | Code::Aborted
        | Code::NotFound
        | Code::AlreadyExists
        | Code::OutOfRange
        | Code::PermissionDenied
        | Code::Unauthenticated
        | Code::Unimplemented => Refused(message).into(),
        _ => anyhow!(message),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_was_sent_has_an_unknown_outcome_unless_it_was_refused() {
        let code = |error| exit::report(Err(unknown_unless_refused(error)));
        assert_eq!(code(anyhow!("node 1 did not answer")), 4.into());
        assert_eq!(code(explain(Status::unavailable("the node is stopping"))), 4.into());
        assert_eq!(code(explain(Status::failed_precondition("it is not condemned"))), 1.into());
    }

    #[test]
    fn a_move_that_was_called_off_is_not_asked_for_again() {
        assert!(explain(Status::aborted("1 groups stay")).is::<Refused>());
        assert!(!explain(Status::unavailable("no leader")).is::<Refused>());
    }
}
