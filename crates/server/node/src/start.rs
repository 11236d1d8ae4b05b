//! Puts a node together.

use crate::{
    Error, Node, Settings,
    backend::NodeBackend,
    clock::Clock,
    control::{Control, Driver, Mailbox, Report},
    cpu_limit::heavy_threads,
    feed::{self, Feed},
    gauges,
    integrity::{self, Copies, compat::adoption::Adoptions},
    metrics::Metrics,
    path::{Appliers, ApplyWorker, Lanes, Mailboxes, Peers, Synced, Worker, lane, lanes_among},
    snapshots::{self, Snapshots},
    stop,
};
use quillmark_config::is_loopback;
use quillmark_control::{ControlPlane, StartError, next_incarnation};
use quillmark_model::DiskId;
use quillmark_priority::Priority;
use quillmark_replica::{Budget, Limits};
use quillmark_scheduler::{Config, Pool};
use quillmark_store::{Descriptors, DirectoryHandle, OpenError, Recovered, Store};
use quillmark_telemetry::Telemetry;
use quillmark_tls::{Identity, Role};
use quillmark_transport::Transport;
use std::{
    future::pending, io, mem::ManuallyDrop, net::TcpListener, ops::RangeInclusive, sync::Arc,
    thread,
};
use tokio::{
    runtime::{self, Handle, Runtime},
    sync::oneshot,
};

/// They wait on cold reads, so there are more of them than there is work for when all is cached.
const QUIET_APPLIERS: usize = 5;
const OTHER_APPLIERS: usize = 11;
/// A node has a lane for so many of its cores, within these bounds, and as many other workers.
const CORES_PER_LANE: usize = 5;
const LANES: RangeInclusive<usize> = 4..=6;
/// How many tasks a runtime runs between looks at its sockets. On a lane, any more wait a beat.
const TASKS_PER_POLL: u32 = 256;

/// Runs a node until it is told to stop or cannot go on.
///
/// Its threads are still running on return: every start is a recovery from a crash, so there is
/// nothing to gain by winding them down. End the process, with [`exit_at_once`](crate::exit_at_once).
pub fn run(settings: Settings) -> Result<(), Error> {
    let watchdog = stop::Watchdog::start()?;
    let entry = settings.cluster.node(settings.id).ok_or(StartError::NotListed(settings.id))?;
    let identity = settings
        .tls
        .as_deref()
        .map(|directory| Identity::load(directory, Role::Node(settings.id)))
        .transpose()?;
    crate::reload::on_hangup(identity.clone())?;
    let client = settings.listen_client.as_ref().unwrap_or(&entry.client);
    let peer = settings.listen_peer.as_ref().unwrap_or(&entry.peer);
    if identity.is_none()
        && !settings.insecure
        && let Some(exposed) =
            [client, peer, &entry.client, &entry.peer].into_iter().find(|it| !is_loopback(it))
    {
        return Err(Error::Insecure(exposed.clone()));
    }
    crate::memory::check(settings.memory.bytes(), settings.replicas(), settings.cluster.groups)
        .map_err(Error::Memory)?;
    let descriptors = Descriptors::claim();
    let nodes = settings.cluster.nodes.len();
    descriptors.check_cluster(nodes).map_err(Error::Limit)?;
    let telemetry = Arc::new(Telemetry::new());
    let (store, recovered) = open_store(&settings, &telemetry)?;
    let (client_port, peer_port) = (listen(client)?, listen(peer)?);
    let probe_port = settings.listen_probes.as_deref().map(listen).transpose()?;
    tracing::info!(
        id = settings.id,
        client = entry.client,
        groups = recovered.groups.len(),
        memory_mib = settings.memory.bytes() >> 20,
        "starting"
    );

    let links = (0..lanes_among(settings.workers))
        .map(|_| single_threaded("links"))
        .collect::<io::Result<Vec<_>>>()?;
    let (node, control_plane, mailbox) =
        assemble(settings, identity, telemetry, &store, recovered, &links)?;
    let workers = start_workers(&node, links)?;
    // One may wait for the disk while the others work.
    let appliers = QUIET_APPLIERS + 1 + heavy_threads(OTHER_APPLIERS - 1);
    let appliers =
        Pool::start(&node.appliers, "apply", appliers, |_| ApplyWorker::new(node.clone()));
    gauges::register(&node, workers.busy());
    node.transport.start(peer_port, Arc::new(Peers(node.clone())))?;
    crate::recorder::start(node.clone())?;
    integrity::start(&node);
    feed::start(&node);
    let (runtime, coordinating) = (single_threaded("manager")?, node.clone());
    let coordinate = move || runtime.block_on(crate::coordinator::run(coordinating));
    thread::Builder::new().name("manager".into()).spawn(coordinate)?;
    let store = Arc::new(store);
    let _running = ManuallyDrop::new((workers, appliers, store.clone()));

    let (end, stopped) = oneshot::channel();
    let driver = Driver::new(node.clone(), store, control_plane);
    thread::Builder::new()
        .name("control".into())
        .spawn(move || end.send(driver.run(&mailbox)).is_ok())?;

    let runtimes = (0..threads(3)).map(|_| start_alone("gateway")).collect::<Result<_, _>>()?;
    single_threaded("admin")?.block_on(async {
        let usual = node.settings.shares().client_port();
        let options = quillmark_gateway::Options {
            connections: usual.connections.min(descriptors.clients(nodes)),
            kept_connections: usual.kept_connections + 2 * nodes,
            tls: node.identity.clone(),
            allows_writes_without_id: node.settings.allows_writes_without_id,
            runtimes,
            lanes: node.lanes.of_gateway.clone(),
            ..usual
        };
        let (front, telemetry) =
            (Arc::new(NodeBackend(node.clone())), node.metrics.telemetry.clone());
        let (close, closed) = oneshot::channel::<()>();
        let ports = quillmark_gateway::Ports {
            clients: client_port.try_into()?,
            probes: probe_port.map(TryInto::try_into).transpose()?,
        };
        let gateway =
            tokio::spawn(quillmark_gateway::serve(ports, front, telemetry, options, async {
                closed.await.unwrap_or(())
            }));
        let counting = node.clone();
        tokio::spawn(async move { counting.lanes.follow_cores().await });
        stop::await_end(&node, &watchdog, stopped).await?;
        drop(close);
        Ok(gateway.await.map_err(io::Error::other)?)
    })
}

fn assemble(
    settings: Settings,
    identity: Option<Identity>,
    telemetry: Arc<Telemetry>,
    store: &Store,
    recovered: Recovered,
    links: &[Runtime],
) -> Result<(Arc<Node>, ControlPlane, Mailbox), Error> {
    let Recovered { groups, values, unproved } = recovered;
    let clock = Clock::start();
    let incarnation =
        next_incarnation(settings.id, &values, quillmark_proto::unix_micros(), rand::random());
    let control_settings = quillmark_control::Settings {
        node: settings.id,
        file: settings.cluster.clone(),
        repair_after: settings.repair_after,
        incarnation,
        disk: DiskId(rand::random()),
        versions: settings.versions,
    };
    let last_backup = crate::admin::figures::LastBackup::recover(&values);
    let beginning = crate::beginning::recover(&values);
    let control_plane = ControlPlane::start(control_settings, values, clock.now())?;
    let frame_filter = control_plane.frame_filter();

    let lanes = Vec::from_iter(links.iter().map(|it| it.handle().clone()));
    let usual = quillmark_transport::Options::default();
    let connection_limit =
        usual.connection_limit.min(Descriptors::now().peers(settings.cluster.nodes.len()));
    let transport_options = quillmark_transport::Options {
        tls: identity.clone(),
        connection_limit,
        lane_runtimes: lanes[1..].to_vec(),
        hot_runtime: Some(start_alone("hot-links")?),
        ..usual
    };
    let transport =
        Transport::new(settings.id, transport_options, telemetry.clone(), lanes[0].clone());
    transport.set_versions(settings.versions);
    let lanes = Lanes::new(&lanes, settings.min_lanes, &telemetry);
    let (control, mailbox) = Control::new(Report::of(&control_plane));
    let bulk_runtime = start_runtime("snapshot", threads(2), Some(Priority::Bulk))?;
    // Its priority is the usual one, since a poll holds replicas' locks for a moment.
    let feed_runtime = start_runtime("feed", threads(2), None)?;
    let feed = Feed::new(feed_runtime, &telemetry);
    let snapshots =
        Snapshots::new(bulk_runtime.clone(), store.state().engine().max_readers_ahead());
    let expected_groups = settings.replicas() as usize;
    let is_inherited = store.state().legacy().is_inherited();
    let inherited = groups.iter().filter(|_| is_inherited);
    let copies = Copies::new(Adoptions::new(&store.state(), inherited, unproved));
    let upgraded = is_inherited.then(|| store.formatted_unix_nanos().unwrap_or(u64::MAX));
    let material =
        crate::beginning::Material::recovered(&groups, settings.cluster.groups, upgraded);
    let node = Arc::new_cyclic(|this| Node {
        this: this.clone(),
        budget: Budget::new(Limits {
            hot_bytes_per_second: settings.usual_hot_bytes_per_second(),
            ..settings.shares().entries()
        }),
        metrics: Metrics::new(telemetry),
        view: Default::default(),
        unloaded: groups.into_iter().collect(),
        loaded: false.into(),
        watches: Default::default(),
        last_backup,
        replicas: Mailboxes::new(Config {
            expected_groups,
            lane_batch: 192,
            min_batch: 32,
            max_batch: 64,
            ..Config::default()
        }),
        lanes,
        appliers: Appliers::new(Config {
            expected_groups,
            reserved_workers: QUIET_APPLIERS,
            ..Config::blocking()
        }),
        log: store.start_log(Synced { node: this.clone() }),
        state: store.state(),
        spool: store.spool(),
        snapshots,
        copies,
        feed,
        beginning: Default::default(),
        pause_detector: Default::default(),
        archive: quillmark_backup::Server::new(bulk_runtime),
        settings,
        identity,
        incarnation,
        disk: control_plane.disk().id,
        clock,
        frame_filter,
        transport,
        coordinator: Default::default(),
        payments: quillmark_runtime::Payments::new(rand::random(), Default::default()),
        control,
        calls: Default::default(),
        client_ports: Default::default(),
    });
    node.budget.set_disk_headroom(node.state.headroom_bytes());
    if !node.unloaded.is_empty() {
        node.budget.protected_timestamps.note_gap(node.clock.now());
    }
    snapshots::await_resumption(&node);
    crate::beginning::start(&node, material, beginning);
    Ok((node, control_plane, mailbox))
}

/// How many threads run consensus, unless an operator says. A CPU limit lowers that.
pub fn default_workers() -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    2 * heavy_threads((cores / CORES_PER_LANE).clamp(*LANES.start(), *LANES.end()))
}

/// The first of them are the lanes, each of which runs the tasks of one of `links`.
fn start_workers(node: &Arc<Node>, links: Vec<Runtime>) -> io::Result<Pool> {
    let ringing = node.clone();
    let (pool, lanes) = Pool::start_with_lanes(
        &node.replicas,
        "worker",
        (node.settings.workers, links.len()),
        |_| Worker::new(node.clone()),
        move |lane| ringing.lanes.port(lane).ring(),
    );
    for (lane, runtime) in lanes.into_iter().zip(links) {
        let rounds = runtime.spawn(lane::run(node.clone(), lane));
        let poll = move || runtime.block_on(rounds).expect("a lane never ends");
        thread::Builder::new().name("poller".into()).spawn(poll)?;
    }
    Ok(pool)
}

/// A damaged directory is treated like an emptied one, except that its contents are kept until the
/// peers have rebuilt it.
fn open_store(
    settings: &Settings,
    telemetry: &Arc<Telemetry>,
) -> Result<(Store, Recovered), Error> {
    let refused = |cause| Error::Store { path: settings.data.clone(), cause };
    // Or a disk that is mounted meanwhile would be set aside for the damage of another.
    let data = &*DirectoryHandle::create(&settings.data).map_err(|error| refused(error.into()))?;
    let open = || {
        let Settings { id, sync_delay, delete_delay, state_file_bytes, .. } = *settings;
        let fit = quillmark_store::Options::fitting(id, settings.shares().store(), data);
        let spool_bytes = settings.spool_bytes.unwrap_or(fit.spool_bytes);
        let options = quillmark_store::Options {
            sync_delay,
            delete_delay,
            spool_bytes,
            state_file_bytes,
            merges_per_table: 1 + heavy_threads(fit.merges_per_table - 1),
            shelving: quillmark_integrity::compat::adoption::shelves,
            ..fit
        };
        let (store, recovered) = Store::open(data, options, telemetry.clone())?;
        match recovered.groups.iter().find(|(_, it)| !quillmark_replica::is_loadable(it)) {
            Some((group, _)) => {
                Err(OpenError::Damaged(format!("group {group} has a malformed log or head")))
            }
            None => Ok((store, recovered)),
        }
    };
    let opened = match open() {
        Err(OpenError::Damaged(damage)) => {
            tracing::error!(
                damage,
                "the data directory is damaged: setting it aside, to be rebuilt from peers; check the disk"
            );
            quillmark_store::set_aside(data).and_then(|()| open())
        }
        opened => opened,
    };
    opened.map_err(refused)
}

fn listen(address: &str) -> Result<TcpListener, Error> {
    let bind = || {
        let listener = TcpListener::bind(address)?;
        // The kernel's own limit, for the usual 128. One of a crowd that finds no room waits a second.
        socket2::SockRef::from(&listener).listen(i32::MAX)?;
        listener.set_nonblocking(true)?;
        Ok(listener)
    };
    bind().map_err(|cause| Error::Listen { address: address.into(), cause })
}

/// Fewer on a small machine.
fn threads(most: usize) -> usize {
    thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(2)).min(most)
}

/// `name` is for the threads that it starts for blocking calls.
fn single_threaded(name: &str) -> io::Result<Runtime> {
    let mut builder = runtime::Builder::new_current_thread();
    builder.event_interval(TASKS_PER_POLL).thread_name(name).enable_all().build()
}

/// A runtime with one thread. Threads that share a runtime wake each other to look for work, which
/// costs more than a small request does.
fn start_alone(name: &str) -> io::Result<Handle> {
    let runtime = single_threaded("admin")?;
    let handle = runtime.handle().clone();
    thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(pending::<()>()))?;
    Ok(handle)
}

/// Each kind of network work has its own threads, so that none waits behind another.
fn start_runtime(name: &str, threads: usize, priority: Option<Priority>) -> io::Result<Handle> {
    let runtime = runtime::Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(threads)
        .on_thread_start(move || priority.into_iter().for_each(Priority::apply))
        .enable_all()
        .build()?;
    Ok(ManuallyDrop::new(runtime).handle().clone())
}
