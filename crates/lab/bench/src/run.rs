//! One run from end to end: start, preload, the windows in turn, and reading back.

use crate::{
    Record, Scenario, Setup,
    backup::restore_elsewhere,
    disk_traffic::Replay,
    events::Director,
    ledger::{Books, Payments, audit, import, preload},
    load::{Loads, Recorder},
    machine::{Unfit, process_cpu},
    monitor::{Monitor, Probe},
    plan::Plan,
    progress,
    record::{Inside, Transfer, WindowRecord},
    scenario::{QUIET, Window},
    subject::Subject,
    target::Target,
    timeline::Timeline,
};
use anyhow::{Result, anyhow, ensure};
use futures::future::try_join_all;
use quillmark_proto::unix_micros;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{task::JoinHandle, time::timeout};

/// An event that takes longer than this has failed, whatever the thresholds say.
const EVENT_LIMIT: Duration = Duration::from_secs(15 * 60);
/// Threads that fill the groups.
const UNTIMED_THREADS: usize = 4;
const PROGRESS_MS: u64 = 2_000;

/// Runs `scenario`, showing progress on standard error.
///
/// A failed event ends up in the record, and so does a node that exits during the windows.
pub async fn run(mut scenario: Scenario, setup: &Setup) -> Result<Record> {
    let is_timed = setup.start_at.is_some() && scenario.duration.is_some();
    ensure!(setup.share.count == 1 || is_timed, "shares need a common start and duration");
    if setup.share.index > 0 {
        scenario.keep_quiet_load_only();
    }
    let subject = Subject::start(&mut scenario, setup).await?;
    quillmark_launcher::avoid_huge_pages();
    let record = tokio::select! {
        record = drive(&scenario, setup, &subject) => record,
        _ = tokio::signal::ctrl_c() => Err(anyhow!("interrupted")),
    };
    subject.stop().await?;
    record
}

async fn drive(scenario: &Scenario, setup: &Setup, subject: &Subject) -> Result<Record> {
    let plan = Plan::new(scenario, &subject.map, setup.share)?;
    let mut books = Books::open(&plan.seats, subject.map.groups);
    books.payments = Payments::open(&plan, subject.map.groups);
    let books = Arc::new(books);
    let connect = |_| Target::connect(&subject.address);
    let targets = try_join_all((0..UNTIMED_THREADS).map(connect)).await?;
    let breakdown = || subject.breakdown(scenario.cluster.disk_gb);
    let (memory, books, targets) = (Default::default(), &books, &targets);
    let director = Director { scenario, setup, subject, plan: &plan, books, targets, memory };
    tokio::select! {
        outcome = fill_cluster(&director) => outcome?,
        error = breakdown() => return Err(error),
    }

    let replay = scenario.disk_traffic.map(|it| Replay::start(it, &setup.data)).transpose()?;
    let mut conductor = Conductor::prepare(director).await?;
    let mut failures = Vec::from_iter(conductor.await_start().await);
    let recorder = conductor.recorder.clone();
    let (began, cpu_before) = (Instant::now(), process_cpu());
    let (outcome, is_broken) = tokio::select! {
        outcome = conductor.conduct() => (outcome, false),
        never = show_progress(&recorder) => (never, false),
        error = breakdown() => match error.is::<Unfit>() {
            true => return Err(error),
            false => (Err(error), true),
        },
    };
    conductor.close_window(conductor.timeline.now_ms(), None);
    let generator_cores = (process_cpu() - cpu_before).div_duration_f64(began.elapsed());
    let drained = conductor.loads.drain().await;
    let mut scenario = scenario.clone();
    let replayed = replay.map(Replay::finish).transpose().map(|note| scenario.notes.extend(note));
    failures.extend(
        [outcome, drained, replayed].into_iter().filter_map(|r| Some(format!("{:#}", r.err()?))),
    );
    let windows = with_insides(conductor.windows, conductor.insides).await?;
    let (nodes, host) = conductor.monitor.finish().await;

    let is_special = |index: usize| index >= plan.quiet || plan.seats[index].moves;
    if !is_broken {
        progress::stage("reading back");
        tokio::select! {
            () = audit(books, &targets[0], is_special) => {}
            error = breakdown() => return Err(error),
        }
    }
    if let Some(nodes) = scenario.restore_onto.filter(|_| !is_broken) {
        match restore_elsewhere(&scenario, setup, subject, nodes).await {
            Ok(outcome) => scenario.notes.push(outcome),
            Err(error) => failures.push(format!("{error:#}")),
        }
    }
    Ok(Record {
        checks: books.checks(),
        scenario,
        started_unix_micros: recorder.timeline.start_unix_micros,
        shares: vec![setup.share.index],
        share_count: setup.share.count,
        stressed: plan.stressed,
        slot_ms: recorder.timeline.slot_ms,
        series: recorder.series(),
        lag: recorder.lag(),
        gaps: recorder.gaps(),
        nodes,
        host,
        windows,
        generator_cores: Some(generator_cores),
        limit: subject.limit.clone(),
        failures,
    })
}

async fn fill_cluster(director: &Director<'_>) -> Result<()> {
    let shape = &director.scenario.cluster;
    preload(director.books, director.targets, shape.turnover).await?;
    if shape.imported > 0.0 {
        import(director.books, director.targets, shape.imported).await?;
    }
    if shape.cold_start {
        let started = timeout(EVENT_LIMIT, director.start_cold()).await;
        started.map_err(|_| anyhow!("the restarts were not over after {EVENT_LIMIT:?}"))??;
    }
    Ok(())
}

/// Steps through the windows.
struct Conductor<'a> {
    director: Director<'a>,
    timeline: Timeline,
    recorder: Arc<Recorder>,
    loads: Loads,
    monitor: Monitor,
    /// The stressed node, if this share watches it.
    stressed: Option<Probe>,
    windows: Vec<WindowRecord>,
    /// The index and the start of the window under way.
    open: Option<(usize, u64)>,
    /// Its account of itself at each boundary between windows. It may be slow to give one.
    insides: Vec<JoinHandle<Option<Inside>>>,
}

impl<'a> Conductor<'a> {
    async fn prepare(director: Director<'a>) -> Result<Self> {
        let Director { scenario, setup, subject, plan, books, .. } = director;
        // Long runs and runs with many shares are recorded more coarsely, to keep them small.
        let is_large = scenario.repeat || setup.share.count > 1;
        let (slot_ms, sample_ms) = if is_large { (1_000, 2_000) } else { (100, 500) };
        let start = setup.start_at.map_or_else(unix_micros, |seconds| seconds * 1_000_000);
        let timeline = Timeline::new(start, slot_ms);
        let recorder = Arc::new(Recorder::new(timeline, &plan.nodes, millis(scenario.warm_up)));
        let loads =
            Loads::connect(scenario, plan, &subject.address, books.clone(), recorder.clone())
                .await?;

        let mut monitor = Monitor::new(timeline, Duration::from_millis(sample_ms));
        if let Ok(directory) = subject.directory() {
            monitor.watch_host(directory.to_owned());
        }
        let mut stressed = None;
        for node in subject.nodes_to_watch(plan, setup.share) {
            let probe = subject.probe(node).await?;
            stressed = stressed.or((node == plan.stressed).then(|| probe.clone()));
            monitor.watch(node, probe);
        }
        let (windows, insides) = (Vec::new(), Vec::new());
        Ok(Conductor {
            director,
            timeline,
            recorder,
            loads,
            monitor,
            stressed,
            windows,
            open: None,
            insides,
        })
    }

    /// Describes the delay if the preload ran so long that the warm-up is already over.
    async fn await_start(&self) -> Option<String> {
        self.timeline.reach(0).await;
        let late = self.timeline.now_ms().checked_sub(millis(self.director.scenario.warm_up))?;
        Some(format!("the load began {late} ms after the measurement did"))
    }

    async fn conduct(&mut self) -> Result<()> {
        let scenario = self.director.scenario;
        progress::stage("warming up");
        self.loads.run_only(&scenario.windows[0].loads, 0.0);
        let mut now_ms = self.timeline.reach(millis(scenario.warm_up)).await;
        let end_ms = scenario.duration.map_or(u64::MAX, |duration| now_ms + millis(duration));
        self.look_inside();

        let count = if scenario.repeat { usize::MAX } else { scenario.windows.len() };
        for (index, window) in scenario.windows.iter().enumerate().cycle().take(count) {
            if now_ms >= end_ms {
                let mut never_run = scenario.windows.iter().skip(self.windows.len());
                ensure!(never_run.all(|it| it.event.is_none()), "time was up before an event");
                break;
            }
            progress::stage(&format!("window: {}", window.name));
            self.open = Some((index, now_ms));
            self.loads.run_only(&window.loads, self.first_window_rate());
            let event = self.await_event(window, Duration::from_millis(end_ms - now_ms)).await;
            let least_ms = (now_ms + millis(window.lasts)).max(self.timeline.now_ms());
            now_ms = self.timeline.reach(least_ms.clamp(now_ms + 1, end_ms)).await;
            self.close_window(now_ms, event.as_ref().ok().copied().flatten());
            event?;
        }
        Ok(())
    }

    fn close_window(&mut self, end_ms: u64, event_over: Option<(u64, Transfer)>) {
        let Some((index, start_ms)) = self.open.take() else { return };
        let (event_over_ms, transfer) = event_over.unzip();
        self.windows.push(WindowRecord {
            index,
            span: start_ms..end_ms.max(start_ms + 1),
            event_over_ms,
            transfer: transfer.unwrap_or_default(),
            inside: Inside::default(),
        });
        self.look_inside();
    }

    /// Returns when the window's event was over, unless it has none or the wait was cut short.
    async fn await_event(
        &mut self,
        window: &Window,
        time_left: Duration,
    ) -> Result<Option<(u64, Transfer)>> {
        let Some(event) = window.event else { return Ok(None) };
        let cut = window.cut_after.map_or(time_left, |cut| cut.min(time_left));
        let carried_out = self.director.carry_out(event, &mut self.monitor);
        match timeout(cut.min(EVENT_LIMIT), carried_out).await {
            Ok(Ok(transfer)) => Ok(Some((self.timeline.now_ms(), transfer))),
            Ok(Err(error)) => Err(error.context(format!("{event:?} failed"))),
            Err(_) if cut < EVENT_LIMIT => Ok(None),
            Err(_) => Err(anyhow!("{event:?} was not over after {EVENT_LIMIT:?}")),
        }
    }

    fn first_window_rate(&self) -> f64 {
        let Some(WindowRecord { span, .. }) = self.windows.first() else { return 0.0 };
        self.recorder.sum(|_| true, span).served.count() as f64 * 1e3
            / (span.end - span.start) as f64
    }

    fn look_inside(&mut self) {
        self.insides.extend(self.stressed.clone().map(|probe| tokio::spawn(probe.inside())));
    }
}

async fn with_insides(
    mut windows: Vec<WindowRecord>,
    insides: Vec<JoinHandle<Option<Inside>>>,
) -> Result<Vec<WindowRecord>> {
    let insides = try_join_all(insides).await?;
    for (window, ends) in windows.iter_mut().zip(insides.windows(2)) {
        if let [Some(before), Some(after)] = ends {
            window.inside = after.since(before);
        }
    }
    Ok(windows)
}

async fn show_progress(recorder: &Recorder) -> Result<()> {
    let timeline = recorder.timeline;
    loop {
        let end = timeline.reach(timeline.now_ms().next_multiple_of(PROGRESS_MS) + 1).await
            - timeline.slot_ms;
        let span = end.saturating_sub(PROGRESS_MS)..end;
        let quiet = recorder.sum(|name| name.starts_with(QUIET), &span);
        let other = recorder.sum(|name| !name.starts_with(QUIET), &span);
        let rate = |count: u64| count * 1_000 / PROGRESS_MS;
        progress::status(&format!(
            "{:5} s  quiet {:6}/s, p99 {:6.2} ms, {} missed;  other {:6}/s served, {}/s busy",
            end / 1_000,
            rate(quiet.served.count()),
            quiet.quantile_ms(0.99).unwrap_or_default(),
            quiet.missed(),
            rate(other.served.count()),
            rate(other.busy),
        ));
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis() as u64
}
