//! Sockets: accepts them, learns who is calling, and speaks HTTP/1.1 or HTTP/2 on them.

use crate::{
    Options,
    calls::{Service, meter},
    connection::{
        EXECUTE_PATH, Failure, PIPELINE_PATH,
        backlog::Backlog,
        caller::Caller,
        cancellation_check::CancellationCheck,
        frames::PREFACE,
        http1,
        http2::Http2,
        proxy_detection::note_indirect,
        round_trip::{age_of_new, is_empty},
        slots::Slots,
        thread_assignment::{CALL_STAY, Socket, ThreadAssignment},
        unread_time::LOOK_INTERVAL,
    },
    shared::Shared,
};
use axum::extract::Request;
use futures::task::AtomicWaker;
use quillmark_telemetry::Counter;
use quillmark_tls::{HandshakeQueue, Identity, PendingConnection, audit, shake_hands};
use std::{
    convert::Infallible,
    future::{pending, poll_fn},
    net,
    os::fd::{AsRawFd, RawFd},
    pin::{Pin, pin},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader},
    net::TcpListener,
    runtime::Handle,
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

/// Failing to accept usually means no file descriptors, which retrying at once will not cure.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);
const DRAIN_TIME: Duration = Duration::from_secs(1);

/// Tells the time, as [`Backend::unix_micros`](crate::Backend::unix_micros) does.
type Clock = Arc<dyn Fn() -> u64 + Send + Sync>;

/// Serves `routes` until `closing`.
pub(crate) async fn accept(
    listener: TcpListener,
    routes: Service,
    clock: Clock,
    options: &Options,
    shared: Arc<Shared>,
    closing: CancellationToken,
) {
    let telemetry = &shared.telemetry;
    let open = telemetry.gauge("client_connections", "Connections to the client port");
    let refused = telemetry.counter(
        "client_connections_refused_total",
        "Connections refused at the limit on connections",
    );
    let server = Server {
        routes,
        clock,
        tls: options.tls.clone(),
        stall_timeout: options.stall_timeout,
        closing,
        slots: Arc::new(Slots::new(options)),
        handshake_queue: HandshakeQueue::default(),
        refused: refused.clone(),
        evicted: telemetry.counter(
            "client_connections_evicted_total",
            "Connections closed for holding the most memory",
        ),
        shared,
    };
    let (mut connections, handshake_queue) = (JoinSet::new(), &server.handshake_queue);
    let (mut runtimes, own_runtime) = (options.runtimes.iter().cycle(), Handle::current());
    for id in 0.. {
        open.set(connections.len() as u64);
        let accepted = tokio::select! {
            biased;
            () = server.closing.cancelled() => break,
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted,
        };
        match accepted {
            Ok(_) if connections.len() >= options.connections && !handshake_queue.evict_one() => {
                refused.add(1)
            }
            Ok((socket, address)) => {
                if connections.len() >= options.connections {
                    refused.add(1);
                    connections.join_next().await;
                }
                let pending_connection =
                    options.tls.is_some().then(|| handshake_queue.enter(address.ip()));
                let server = server.clone();
                let home = runtimes.next().unwrap_or(&own_runtime).clone();
                let assignment = ThreadAssignment::new(home, options.lanes.clone());
                let round_trip = crate::connection::round_trip::of_handshake(&socket);
                let caller = Caller {
                    connection: id,
                    address,
                    round_trip,
                    arrived_unix_micros: 0,
                    cancellation_check: CancellationCheck::default(),
                    holder: None,
                };
                let (socket, its_seat) = (socket.into_std(), assignment.clone());
                let serve = async move {
                    let served =
                        async { server.greet(socket?, caller, pending_connection, its_seat).await };
                    if let Err(error) = served.await {
                        tracing::debug!(%address, %error, "a client's connection failed");
                    }
                };
                connections.spawn(assignment.spawn(serve));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client's connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    drop(listener);
    _ = timeout(DRAIN_TIME, connections.join_all()).await;
}

#[derive(Clone)]
struct Server {
    routes: Service,
    clock: Clock,
    tls: Option<Identity>,
    stall_timeout: Duration,
    closing: CancellationToken,
    slots: Arc<Slots>,
    handshake_queue: HandshakeQueue,
    refused: Counter,
    evicted: Counter,
    shared: Arc<Shared>,
}

impl Server {
    async fn greet(
        &self,
        socket: net::TcpStream,
        mut caller: Caller,
        pending_connection: Option<PendingConnection>,
        assignment: ThreadAssignment,
    ) -> Result<(), Failure> {
        socket.set_nodelay(true)?;
        let descriptor = socket.as_raw_fd();
        let now = Instant::now();
        let mut opened = now.checked_sub(age_of_new(descriptor)).unwrap_or(now);
        let socket = Socket::new(socket, assignment.clone())?;
        let Some((identity, pending_connection)) = self.tls.as_ref().zip(pending_connection) else {
            return self.converse(socket, descriptor, opened, caller, assignment).await;
        };
        let (from, tls) = (caller.address, TlsAcceptor::from(identity.http_server_config()));
        let mut accept = tls.accept(socket);
        let next_look = Arc::new(AtomicWaker::new());
        let looks = keep_waking(next_look.clone());
        // No request has come while the handshake still waits for the client. After a stall, it may
        // also wait only because the runtime has yet to hear of what is in the socket.
        let accept = poll_fn(move |context| {
            next_look.register(context.waker());
            let (now, poll) = (Instant::now(), Pin::new(&mut accept).poll(context));
            opened = if poll.is_pending() && is_empty(descriptor) { now } else { opened };
            poll.map(|stream| (stream, opened))
        });
        let handshake = async {
            tokio::select! {
                shaken = shake_hands(Some(from.ip()), accept) => shaken,
                never = looks => match never {},
            }
        };
        let (stream, opened) =
            timeout(self.stall_timeout, pending_connection.prove(handshake)).await??;
        let stream = stream.inspect_err(|error| audit::handshake_failure("client", from, error))?;
        let holder = identity.admit(stream.get_ref().1.peer_certificates());
        let holder = Arc::new(holder.inspect_err(|why| audit::refusal("client", from, why))?);
        caller.holder = Some(holder.clone());
        tokio::select! {
            ended = self.converse(stream, descriptor, opened, caller, assignment) => ended,
            why = identity.lapse_of(&holder) => {
                audit::refusal("client", from, why);
                Ok(())
            }
        }
    }

    async fn converse(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        descriptor: RawFd,
        opened: Instant,
        caller: Caller,
        assignment: ThreadAssignment,
    ) -> Result<(), Failure> {
        let evicted = CancellationToken::new();
        let (pending_connection, slot) = (
            self.handshake_queue.enter(caller.address.ip()),
            self.slots.of(&caller, evicted.clone()),
        );
        let memory = Arc::new(self.shared.calls.reserve(caller.owner(), &evicted));
        let stream =
            caller.cancellation_check.attend(stream, descriptor, opened, caller.round_trip);
        let (used, backlog) =
            (AtomicBool::new(false), Backlog::new(self.shared.clone(), memory.clone()));
        let call = |mut request: Request| {
            used.store(true, Relaxed);
            let arrived_unix_micros = caller.cancellation_check.last_arrival((self.clock)());
            request.extensions_mut().insert(Caller { arrived_unix_micros, ..caller.clone() });
            let pass = slot.admit(&request);
            request.extensions_mut().insert((memory.clone(), pass));
            if request.uri().path() == PIPELINE_PATH {
                request.extensions_mut().insert(assignment.clone());
            } else {
                assignment.go_home(CALL_STAY);
            }
            let wait = (request.uri().path() == EXECUTE_PATH).then(|| backlog.join());
            let is_indirect = wait.is_some() && !caller.cancellation_check.is_direct();
            let (routes, shared) = (self.routes.clone(), self.shared.clone());
            async move {
                if let Some(wait) = wait {
                    let waited = wait.await;
                    request.extensions_mut().insert(waited);
                }
                let mut response = meter::count(&shared, request, &*routes).await;
                if is_indirect {
                    note_indirect(response.headers_mut());
                }
                Ok(response)
            }
        };
        // Neither protocol's own timeouts run until the first bytes have told the two apart.
        let never_used = async {
            sleep(self.stall_timeout).await;
            if used.load(Relaxed) {
                pending().await
            }
        };
        let stop = async {
            tokio::select! {
                () = self.closing.cancelled() => {}
                () = never_used => {}
                () = slot.refused.cancelled() => self.refused.add(1),
            }
        };
        let http2 = Http2 {
            stream_window: self.shared.stream_window as u32,
            stall_timeout: self.stall_timeout,
            assignment: assignment.clone(),
            cancellation_check: caller.cancellation_check.clone(),
        };
        let served = pin!(async {
            let (mut stream, mut stop) =
                (BufReader::with_capacity(PREFACE.len(), stream), pin!(stop));
            let is_http2 = tokio::select! {
                first = stream.fill_buf() => PREFACE.starts_with(first?),
                () = &mut stop => return Ok(()),
            };
            match is_http2 {
                true => http2.serve(stream, &backlog, call, stop).await,
                false => http1::serve(stream, self.stall_timeout, call, stop).await,
            }
        });
        let served = async {
            tokio::select! {
                biased;
                Err(turned_out) = pending_connection.prove(slot.taken.cancelled()) => Err(turned_out.into()),
                ended = served => ended,
            }
        };
        evicted.run_until_cancelled(served).await.unwrap_or_else(|| {
            self.evicted.add(1);
            Err("it held the most, and had to give way".into())
        })
    }
}

/// Wakes a handshake for each look. Its own thread must poll no timer, since one panics if its
/// runtime has ended.
async fn keep_waking(handshake: Arc<AtomicWaker>) -> Infallible {
    loop {
        sleep(LOOK_INTERVAL).await;
        handshake.wake();
    }
}
