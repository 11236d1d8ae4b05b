//! Reports of made-up records, whose verdicts are known.

use crate::{
    Record, Report, Scenario, Verdict, built_in_names,
    histogram::Histogram,
    host::{CoreTicks, HostSample},
    load::{FOLLOWED, STAYING},
    monitor::STEPS,
    record::{Checks, Inside, NodeSample, Slot, Transfer, WindowRecord},
    scenario::Event,
    threads::{Use, Work},
};

const WINDOW_SECONDS: u64 = 10;
const COUNTED_PER_SECOND: u64 = 6_000;
const WAVE_GROUPS: u64 = 20;

/// A run in which every series serves 1,000 requests a second, each in 2 ms.
fn steady(name: &str) -> Record {
    let scenario = Scenario::load(name).unwrap();
    let seconds = WINDOW_SECONDS * scenario.windows.len() as u64;
    let slot = Slot { served: Histogram::from_buckets(&[2_000], &[1_000]), ..Slot::default() };
    let loads = scenario.loads.keys().filter(|load| *load != "quiet");
    let names =
        loads.map(|load| format!("{load}/group-0")).chain([STAYING, FOLLOWED].map(String::from));
    let works = [Work::Logging, Work::Applying, Work::Moving, Work::Removing, Work::Other];
    let uses = [Use::CpuMicros, Use::ReadCalls, Use::ReadBytes, Use::WrittenBytes];
    let usage = works.into_iter().flat_map(|work| uses.map(|of| work.count(of)));
    let counts: Vec<_> = usage.chain(STEPS.map(|(_, counter)| counter.into())).collect();
    let sample = |second| NodeSample {
        at_ms: second * 1_000,
        resident_bytes: 1 << 30,
        counts: counts.iter().map(|name| (name.clone(), second * COUNTED_PER_SECOND)).collect(),
        ..<_>::default()
    };
    let window = |index: usize| {
        let start = index as u64 * WINDOW_SECONDS * 1_000;
        let span = start..start + WINDOW_SECONDS * 1_000;
        let event = scenario.windows[index].event;
        let is_wave = matches!(event, Some(Event::Wave | Event::SparseWave | Event::UndoWave));
        let groups = if is_wave { WAVE_GROUPS } else { 0 };
        let transfer =
            Transfer { groups, entry_bytes: 1, request_bytes: 1, received_bytes: Some(1) };
        WindowRecord {
            transfer,
            index,
            event_over_ms: Some(span.end),
            span,
            inside: Inside::default(),
        }
    };
    Record {
        started_unix_micros: 0,
        shares: vec![0],
        share_count: 1,
        stressed: 1,
        slot_ms: 1_000,
        series: names.map(|name| (name, vec![slot.clone(); seconds as usize])).collect(),
        lag: Histogram::default(),
        gaps: [(1, Vec::new()), (2, Vec::new())].into(),
        nodes: [(1, (0..=seconds).map(sample).collect())].into(),
        host: Vec::new(),
        windows: (0..scenario.windows.len()).map(window).collect(),
        checks: Checks::default(),
        generator_cores: None,
        limit: slot,
        failures: Vec::new(),
        scenario,
    }
}

fn calm_exits_with(change: impl FnOnce(&mut Record)) -> u8 {
    let mut record = steady("calm");
    change(&mut record);
    Report::new(record).verdict().exit_code()
}

#[test]
fn every_built_in_threshold_names_a_figure_and_every_summary_is_short() {
    for name in built_in_names() {
        let report = Report::new(steady(name));
        for (window, verdict) in report.thresholds() {
            let is_known = verdict.value.is_some() && verdict.limit.is_some();
            assert!(is_known, "{name}, {window}: {}", verdict.threshold.text);
        }
        let summary = report.summary(None);
        let costs_onwards = &summary[summary.find("a write costs").unwrap()..];
        assert!(summary.lines().count() <= 32 && costs_onwards.len() <= 1_500, "{summary}");
        assert_eq!(summary.lines().last(), Some(&*Verdict::Passed.to_string()), "{name}");
        assert!(report.to_html().contains("<polyline"), "{name}");
    }
}

#[test]
fn answers_and_promises_decide_the_verdict_and_aims_do_not() {
    assert_eq!(calm_exits_with(|_| {}), 0);
    assert_eq!(calm_exits_with(|record| record.nodes.get_mut(&1).unwrap()[4].elections = 1), 0);
    assert_eq!(calm_exits_with(refuse_some), 1);
    assert_eq!(calm_exits_with(|record| record.checks.note_wrong("lost".into())), 1);
    assert_eq!(calm_exits_with(|record| record.series.clear()), 1);
}

#[test]
fn a_slow_machine_excuses_a_latency_but_never_a_wrong_answer() {
    let on_slow_machine = |change: fn(&mut Record)| {
        calm_exits_with(|record| {
            record.limit.served = Histogram::from_buckets(&[12_000], &[1]);
            change(record);
        })
    };
    assert_eq!(on_slow_machine(|_| {}), 0);
    assert_eq!(on_slow_machine(refuse_some), 3);
    assert_eq!(on_slow_machine(|record| record.checks.note_wrong("lost".into())), 1);
}

#[test]
fn a_window_is_marked_as_disturbed_by_stolen_time_or_foreign_writes_and_is_still_judged() {
    let summary = |stolen, foreign_mb: u64| {
        let mut record = steady("calm");
        let cores = CoreTicks { idle: 1_000 - stolen, stolen, ..CoreTicks::default() };
        let foreign_written_bytes = foreign_mb * 1_000_000;
        let last = HostSample { at_ms: 10_000, cores, disk: None, foreign_written_bytes };
        record.host = vec![HostSample::default(), last];
        refuse_some(&mut record);
        let report = Report::new(record);
        assert_eq!(report.verdict().exit_code(), 1);
        report.summary(None)
    };
    assert!(summary(10, 50).contains("1.0%, 5 MB/s\n"));
    assert!(summary(11, 0).contains("1.1%, 0 MB/s: disturbed"));
    assert!(summary(0, 60).contains("0.0%, 6 MB/s: disturbed"));
}

fn refuse_some(record: &mut Record) {
    record.series.get_mut(STAYING).unwrap()[3].busy = 300;
}

#[test]
fn an_election_is_needless_unless_the_scenario_has_failed_a_node() {
    let needless = |name| {
        let mut record = steady(name);
        let samples = record.nodes.get_mut(&1).unwrap();
        (0..).zip(samples).for_each(|(second, sample)| sample.elections = second);
        let windows = Report::new(record).windows.into_iter();
        windows.map(|it| it.figure("nodes.needless_elections").unwrap()).collect::<Vec<_>>()
    };
    // The last figure is the whole run's.
    assert_eq!(needless("kill"), [10.0, 0.0, 0.0, 0.0, 10.0, 20.0]);
    assert_eq!(needless("storm"), [10.0, 10.0, 10.0, 10.0, 40.0]);
}

#[test]
fn shares_merge_through_json_and_a_missing_one_fails_the_run() {
    let share = |index| {
        let record = Record { shares: vec![index], share_count: 2, ..steady("calm") };
        Record::from_json(&Report::new(record).to_json().unwrap()).unwrap()
    };
    let merged = Report::new(Record::merge(vec![share(1), share(0)]).unwrap());
    assert_eq!(merged.verdict, Verdict::Passed);
    assert_eq!(merged.windows[0].figure("quiet.served_per_second"), Some(4_000.0));
    assert_eq!(Report::new(Record::merge(vec![share(0)]).unwrap()).verdict.exit_code(), 1);
    assert!(Record::merge(vec![share(0), share(0)]).is_err());
}

#[test]
fn a_count_is_shared_by_the_requests_served_even_across_a_restart() {
    let mut record = steady("calm");
    for (second, sample) in (0..).zip(&mut record.nodes.get_mut(&1).unwrap()[5..]) {
        sample.counts.insert("replica_turns_total".into(), (second + 1) * COUNTED_PER_SECOND);
    }
    let window = &Report::new(record).windows[0];
    let figures = ["write.turns", "write.logged_bytes", "write.written_bytes", "write.cpu_micros"];
    assert_eq!(figures.map(|it| window.figure(it).unwrap()), [3.0, 3.0, 6.0, 9.0]);
}

#[test]
fn a_removal_is_followed_until_the_next_wave_and_only_finished_ones_share_the_cost() {
    let mut record = steady("storm-full");
    let position = |name| record.scenario.windows.iter().position(|it| it.name == name).unwrap();
    let (sparse, wave) = (position("sparse"), position("wave"));
    record.nodes.get_mut(&1).unwrap()[wave * WINDOW_SECONDS as usize].cleanups_pending = 5;
    assert_eq!(Report::new(record.clone()).windows[sparse].figure("removal.finished"), Some(20.0));
    record.windows[sparse + 1].event_over_ms = None;
    let window = &Report::new(record).windows[sparse];
    let figures = ["move.cpu_ms", "removal.finished", "removal.cpu_ms"];
    assert_eq!(figures.map(|it| window.figure(it).unwrap()), [60.0 / 20.0, 15.0, 120.0 / 15.0]);
}

#[test]
fn each_window_has_the_causes_that_all_nodes_recorded_during_it() {
    let mut record = steady("storm");
    // Two nodes each have 50 slow writes, and 80 ms of slow syncs, in the middle of the second window.
    let counters = [
        (r#"slow_requests_total{class="quiet",cause="disk"}"#, 50),
        (r#"slow_request_stages_total{class="quiet",stage="log"}"#, 50),
        (r#"stalled_micros_total{stage="log",cause="disk"}"#, 80_000),
        (r#"slow_sync_micros_total{beside="discards"}"#, 80_000),
    ];
    let mut samples = record.nodes[&1].clone();
    for sample in &mut samples[WINDOW_SECONDS as usize * 3 / 2..] {
        sample.counts.extend(counters.map(|(name, count)| (name.to_owned(), count)));
    }
    record.nodes = [(1, samples.clone()), (2, samples)].into();
    let report = Report::new(record);
    let names =
        ["slow.quiet.disk", "slow_stage.quiet.log", "stalled_ms.log.disk", "slow_sync_ms.discards"];
    let figures =
        |window: usize| names.map(|name| report.windows[window].figure(name).unwrap_or(0.0));
    assert_eq!([0, 1, 2].map(figures), [[0.0; 4], [100.0, 100.0, 160.0, 160.0], [0.0; 4]]);
    assert_eq!(
        report.slow_table().rows[1][1..],
        ["quiet", "100", "-", "-", "100", "-", "-", "log 100%"]
    );
    assert_eq!(report.stall_table().rows[1][1..], ["log.disk 160", "160", "-", "-"]);
}
