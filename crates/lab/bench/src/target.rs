//! One set of connections to the system under test, served by a thread of its own.
//!
//! With a thread each, a flood of replies to one load cannot delay the timing of another.

use crate::{answer::Answer, etcd, scenario::Load, unary::Unary};
use anyhow::Result;
use futures::{FutureExt, future::RemoteHandle};
use quillmark_client::{Client, Options};
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason, unix_micros};
use std::{sync::Arc, thread};
use tokio::{runtime, sync::oneshot};

/// The time allowed to a request that is not timed.
const UNTIMED_DEADLINE_MICROS: u64 = 10_000_000;

/// How to reach the system under test.
#[derive(Clone)]
pub(crate) enum Address {
    Quillmark { seeds: Vec<String>, options: Box<Options>, is_unary: bool, retries_busy: bool },
    Etcd(etcd::Leader),
}

impl Address {
    /// The same, for the connections of `load`.
    pub(crate) fn for_load(&self, load: &Load) -> Address {
        let mut address = self.clone();
        match &mut address {
            Address::Quillmark { options, is_unary, retries_busy, .. } => {
                (options.follow_windows, *is_unary) = (!load.ignores_credits, load.unary);
                *retries_busy = load.retries_busy;
            }
            Address::Etcd(leader) => leader.is_hot = load.set.is_some(),
        }
        address
    }
}

#[derive(Clone)]
pub(crate) struct Target {
    connections: Connections,
    runtime: runtime::Handle,
    /// The thread ends when the last clone drops this.
    _thread: Arc<oneshot::Sender<()>>,
}

#[derive(Clone)]
enum Connections {
    Quillmark(Client),
    Unary(Unary),
    Etcd(etcd::Client),
}

impl Target {
    pub(crate) async fn connect(address: &Address) -> Result<Target> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let connecting = runtime.spawn(Connections::open(address.clone()));
        let handle = runtime.handle().clone();
        let (keep, dropped) = oneshot::channel();
        thread::Builder::new()
            .name("bench-client".into())
            .spawn(move || runtime.block_on(dropped))?;
        Ok(Target { connections: connecting.await??, runtime: handle, _thread: Arc::new(keep) })
    }

    /// Starts `work` at once on the connections' own thread, where submitting wakes no other.
    /// Dropping what this returns ends it.
    pub(crate) fn run<Work>(&self, work: Work) -> RemoteHandle<Work::Output>
    where
        Work: Future<Output: Send> + Send + 'static,
    {
        let (work, outcome) = work.remote_handle();
        self.runtime.spawn(work);
        outcome
    }

    /// Sends `request` without blocking, and calls `done` once, soon after its deadline at most.
    pub(crate) fn submit(&self, request: Request, done: impl FnOnce(Answer) + Send + 'static) {
        match &self.connections {
            Connections::Quillmark(client) => client.submit(request, |reply| done(reply.into())),
            Connections::Unary(unary) => drop(self.runtime.spawn(unary.call(request).map(done))),
            Connections::Etcd(client) => client.submit(request, done),
        }
    }

    /// Runs a request that is not timed.
    pub(crate) async fn call(&self, request: Request) -> Answer {
        let (sender, answer) = oneshot::channel();
        self.submit(untimed(request), |answer| drop(sender.send(answer)));
        answer.await.unwrap_or(Answer::Unknown)
    }

    /// Like [`Target::submit`], for what only Quillmark's client can send.
    pub(crate) fn send(&self, request: Request, done: impl FnOnce(Reply) + Send + 'static) {
        match self.client() {
            Some(client) => client.submit(request, done),
            None => {
                done(Refusal::new(Reason::Invalid, "this system cannot be sent payments").into())
            }
        }
    }

    pub(crate) fn client(&self) -> Option<&Client> {
        if let Connections::Quillmark(client) = &self.connections { Some(client) } else { None }
    }

    /// The same, for [`Target::call`].
    pub(crate) async fn ask(&self, request: Request) -> Reply {
        let (sender, reply) = oneshot::channel();
        self.send(untimed(request), |reply| drop(sender.send(reply)));
        reply.await.unwrap_or_default()
    }
}

fn untimed(request: Request) -> Request {
    Request { deadline_unix_micros: unix_micros() + UNTIMED_DEADLINE_MICROS, ..request }
}

impl Connections {
    async fn open(address: Address) -> Result<Connections> {
        Ok(match address {
            Address::Quillmark { seeds, options, is_unary, retries_busy: retry_busy } => {
                // A load that ignores windows tests the node, so every BUSY must come from there.
                let max_in_flight =
                    if options.follow_windows { options.max_in_flight } else { 1 << 24 };
                let options = Options { retry_busy, max_in_flight, ..*options };
                let client = Client::connect(seeds, options).await?;
                match is_unary {
                    true => Connections::Unary(Unary::connect(client).await?),
                    false => Connections::Quillmark(client),
                }
            }
            Address::Etcd(leader) => Connections::Etcd(etcd::Client::connect(leader).await?),
        })
    }
}
