//! The recorder's own thread, which does all that costs time.

#[cfg(test)]
mod tests;

use crate::{
    Cause, Members, Recorder, Stage, bulk,
    exchange::{Message, PeerClock, Report, Sample},
    explain::Evidence,
    history::{History, Steal},
    inbox::Note,
    kernel::{MachineClock, ThreadClock},
    stall::Stall,
    time::{Micros, at, length, micros, overlap},
    trace::Slow,
};
use bytes::Bytes;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

/// How often it takes the slow requests, and asks about them.
const PERIOD: Duration = Duration::from_millis(200);
/// A node that has not answered by then counts as out of reach.
const ANSWER_TIMEOUT: Micros = 1_000_000;
/// How often the machine's figures are read, while nothing calls for them.
const MACHINE_PERIOD: Micros = 1_000_000;
/// A question covers so much more time, for its own way there.
const MARGIN: Micros = 100_000;
/// A sync that is under way is a stall after this.
const UNFINISHED_SYNC: Duration = Duration::from_millis(10);

/// What an analyst needs from its node.
pub trait Surroundings {
    /// The node's id.
    fn node(&self) -> u32;

    /// The nodes that hold `group`, if they are known.
    fn members(&self, group: u64) -> Option<Members>;

    /// The node that a payment under standing prepares is announced to, before it is proposed.
    fn neighbour(&self) -> Option<u32>;

    /// How long the oldest write to the log that is not yet durable has waited.
    fn oldest_unsynced(&self) -> Duration;

    /// Sends a note to another node's [`Recorder::hear`], if it can.
    fn send(&self, to: u32, note: Bytes);
}

/// Explains one recorder's slow requests.
pub struct Analyst<'a, S> {
    recorder: &'a Recorder,
    surroundings: S,
    /// Tells this process's clock from that of the node's last one.
    process: u64,
    history: History,
    machine: MachineClock,
    steal: Steal,
    /// The process's last pause, from when this thread was due to wake.
    pause: Option<Range<Micros>>,
    peers: BTreeMap<u32, PeerClock>,
    /// The oldest first.
    inquiries: VecDeque<Inquiry>,
}

/// The slow requests of one period, while other nodes are asked about them.
struct Inquiry {
    asked: Micros,
    requests: Vec<Slow>,
    evidence: Evidence,
    awaited: BTreeSet<u32>,
}

impl<'a, S: Surroundings> Analyst<'a, S> {
    /// A recorder may have only one.
    pub fn new(recorder: &'a Recorder, surroundings: S) -> Analyst<'a, S> {
        let (history, steal, pause, peers, inquiries) = Default::default();
        let (process, machine) = (quillmark_proto::unix_micros(), MachineClock::open());
        Analyst {
            recorder,
            surroundings,
            process,
            history,
            machine,
            steal,
            pause,
            peers,
            inquiries,
        }
    }

    /// Takes over the calling thread.
    pub fn run(mut self) -> ! {
        let (Recorder { inbox, pauses, .. }, clock) = (self.recorder, ThreadClock::open());
        let mut due = Instant::now();
        loop {
            let before = clock.read();
            pauses.expect_waking(due.max(Instant::now()));
            let notes = inbox.await_notes(due);
            let now = Instant::now();
            if let Some(pause) = pauses.note_waking(now) {
                let has_queued = clock.read().queued - before.queued > length(&pause) / 2;
                // Threads of a higher priority need not have waited for a core as this one did.
                if !has_queued {
                    self.pause = Some(pause.clone());
                    inbox.add_stall(Stall::new(Stage::Lane, Cause::Host, pause));
                }
            }
            self.take_notes(notes, now);
            if now >= due {
                self.end_period(now);
                due = now + PERIOD;
            }
        }
    }

    fn take_stalls(&mut self, now: Micros) {
        let (stalls, findings) = (self.recorder.inbox.take_stalls(), &self.recorder.findings);
        let suspects_host = stalls.iter().any(|it| it.cause == Cause::Host);
        if self.steal.age(now) >= if suspects_host { micros(PERIOD) / 2 } else { MACHINE_PERIOD } {
            self.steal.add(now, self.machine.read());
        }
        for stall in stalls {
            let (stage, cause, span) = (stall.stage, self.judge(&stall), stall.span.clone());
            let added = self.history.add(Stall { cause, ..stall });
            findings.count_stall(stage, cause, added);
            if (stage, cause) == (Stage::Log, Cause::Disk) {
                findings.count_slow_sync(bulk::OF_PROCESS.lock().beside(&span), added);
            }
        }
    }

    /// A sync that was under way as the process was paused has not waited for the disk.
    fn judge(&self, stall: &Stall) -> Cause {
        let paused = self.pause.as_ref().map_or(0, |it| length(&overlap(it, &stall.span)));
        let was_paused = paused > 0 && 2 * (paused + micros(PERIOD)) > length(&stall.span);
        if was_paused { Cause::Host } else { self.steal.judge(stall) }
    }

    fn report(&self, since: Micros, groups: &[u64], now: Micros) -> Report {
        let unsynced =
            Some(self.surroundings.oldest_unsynced()).filter(|&it| it >= UNFINISHED_SYNC);
        let unfinished =
            unsynced.map(|it| Stall::new(Stage::Log, Cause::Disk, now - micros(it)..now));
        let stalls = self.history.select(since, groups, unfinished);
        Report {
            stalls,
            is_crowded: self.steal.is_crowded(),
            resumed: self.pause.as_ref().map(|it| it.end),
        }
    }

    fn take_notes(&mut self, notes: Vec<Note>, now: Instant) {
        self.take_stalls(at(now));
        for Note { from, bytes, received: heard } in notes {
            match Message::decode(&bytes) {
                Some(Message::Ask { asked, age, groups }) => {
                    let report = self.report(heard - age - MARGIN, &groups, at(now));
                    let (process, sent) = (self.process, at(now.max(Instant::now())));
                    let answer = Message::Answer { asked, process, received: heard, sent, report };
                    self.surroundings.send(from, answer.encode());
                }
                Some(Message::Answer { asked, process, received, sent, mut report }) => {
                    let inquiry = self.inquiries.iter_mut().find(|it| it.asked == asked);
                    let Some(inquiry) = inquiry.filter(|it| it.awaited.contains(&from)) else {
                        continue;
                    };
                    let round_trip = (heard - asked) - (sent - received);
                    let sample = Sample { taken: heard, offset: heard - sent, round_trip };
                    let (offset, round_trip) =
                        self.peers.entry(from).or_default().add(process, sample);
                    for Stall { span, .. } in &mut report.stalls {
                        *span = span.start + offset..span.end + offset;
                    }
                    report.resumed = report.resumed.map(|time| time + offset);
                    inquiry.awaited.remove(&from);
                    inquiry.evidence.reports.insert(from, (report, round_trip));
                }
                None => {}
            }
        }
    }

    /// Asks about the new slow requests, and explains those that need wait no longer.
    fn end_period(&mut self, now: Instant) {
        let (now, unix_micros) = (at(now), quillmark_proto::unix_micros());
        let is_over = |it: &Inquiry| it.awaited.is_empty() || now - it.asked >= ANSWER_TIMEOUT;
        let (over, open): (VecDeque<_>, _) = self.inquiries.drain(..).partition(is_over);
        self.inquiries = open;
        self.inquire(now);
        for Inquiry { requests, evidence, .. } in over {
            for slow in requests {
                let ended = unix_micros.saturating_add_signed(slow.times.ended - now);
                let parts = evidence.explain(&slow);
                self.recorder.findings.add(evidence.own_node, ended, slow, parts);
            }
        }
    }

    fn inquire(&mut self, now: Micros) {
        let requests = self.recorder.inbox.take_slow();
        let Some(since) = requests.iter().map(|it| it.times.sent).min() else { return };
        let groups = BTreeSet::from_iter(requests.iter().flat_map(Slow::awaited_groups));
        let members = groups.iter().filter_map(|&it| Some((it, self.surroundings.members(it)?)));
        let (own_node, members) = (self.surroundings.node(), BTreeMap::from_iter(members));
        let mut groups_of = BTreeMap::<u32, Vec<u64>>::new();
        for (&group, Members { voters, .. }) in &members {
            voters.iter().for_each(|&node| groups_of.entry(node).or_default().push(group));
        }
        let has_payments = requests.iter().any(Slow::was_announced);
        let neighbour = has_payments.then(|| self.surroundings.neighbour()).flatten();
        neighbour.into_iter().for_each(|node| _ = groups_of.entry(node).or_default());
        groups_of.remove(&own_node);
        let (awaited, asked) = (groups_of.keys().copied().collect(), now.max(at(Instant::now())));
        for (node, groups) in groups_of {
            let question = Message::Ask { asked, age: asked - since, groups };
            self.surroundings.send(node, question.encode());
        }
        self.take_stalls(now);
        let own = (self.report(since, &Vec::from_iter(groups), now), 0);
        let evidence = Evidence { own_node, neighbour, members, reports: [(own_node, own)].into() };
        self.inquiries.push_back(Inquiry { asked, requests, evidence, awaited });
    }
}
