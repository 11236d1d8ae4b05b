//! What the benchmarks share: a node that is only a function, and threads whose CPU is counted.

use quillmark_gateway::{Admitted, Backend, Options, Removals};
use quillmark_proto::*;
use std::{fs, future, net::SocketAddr, sync::Arc};
use tokio::{
    net::TcpListener,
    runtime::{self, Runtime},
};
use tonic::Status;

/// Starts a gateway that hands its requests to `submit`.
pub(crate) fn serve(
    runtime: &Runtime,
    options: Options,
    submit: impl Fn(Vec<Admitted>) + Send + Sync + 'static,
) -> SocketAddr {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    let node = Arc::new(StandIn(submit, address));
    runtime.spawn(quillmark_gateway::serve(
        listener,
        node,
        Arc::default(),
        Options { allows_writes_without_id: true, ..options },
        future::pending(),
    ));
    address
}

struct StandIn<F>(F, SocketAddr);

impl<F: Fn(Vec<Admitted>) + Send + Sync + 'static> Backend for StandIn<F> {
    fn submit(&self, batch: impl Iterator<Item = Admitted>) {
        self.0(batch.collect());
    }
    fn groups(&self) -> u64 {
        80_000
    }
    fn client_address(&self, _: u32) -> Option<String> {
        None
    }
    fn map(&self, _: quillmark_proto::GetMapRequest) -> Option<ClusterMap> {
        let nodes = vec![Node { id: 1, client_address: self.1.to_string() }];
        let spans = vec![Span { start: 0, end: self.groups(), nodes: vec![1], interim_leader: 0 }];
        Some(ClusterMap {
            version: 1,
            groups: self.groups(),
            nodes,
            spans,
            ..ClusterMap::default()
        })
    }
    fn status(&self, _: &[u64]) -> NodeStatus {
        NodeStatus::default()
    }
    fn inspect(&self) -> Inspection {
        Inspection::default()
    }
    async fn start_move(&self, _: MoveRequest) -> Result<Removals, Status> {
        Err(Status::unimplemented("the stand-in only serves requests"))
    }
    async fn change(&self, _: ChangeRequest) -> Result<ChangeReply, Status> {
        Err(Status::unimplemented("the stand-in only serves requests"))
    }
    fn init(&self, _: InitRequest) -> Result<InitReply, Status> {
        Ok(InitReply::default())
    }

    fn inject_fault(&self, _: InjectFaultRequest) -> Result<(), Status> {
        Err(Status::unimplemented("the stand-in only serves requests"))
    }
}

pub(crate) fn threads(name: &str, count: usize) -> Runtime {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(count).thread_name(name).enable_all().build().unwrap()
}

/// Of the living threads of this name.
pub(crate) fn cpu_seconds(name: &str) -> f64 {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let stats = tasks.filter_map(|task| fs::read_to_string(task.path().join("stat")).ok());
    let ticks =
        |stat: String| stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>();
    stats.filter(|stat| stat.contains(&format!("({name})"))).map(ticks).sum::<f64>() / 100.0
}
