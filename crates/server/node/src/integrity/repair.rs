//! Looks after the copies that are suspected, damaged or stopped, until each is sound or replaced.

use super::{
    mend, quarantine, record_repair, report,
    survey::{Names, Survey, members},
    verification::{self, Pace},
};
use crate::Node;
use quillmark_integrity::repair_policy::{Prospects, Step, next_step, time_limit};
use quillmark_integrity::{CopyReport, Standing, Unverified, has_failed};
use quillmark_model::{GroupId, METADATA_GROUP, ReplicaId, World};
use quillmark_runtime::snapshots;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};
use tokio::{
    task::{JoinSet, block_in_place},
    time::{Instant, sleep_until},
};

const AT_ONCE: usize = 16;
const TICK: Duration = Duration::from_millis(200);
/// What each open case adds to the time between two ticks, which bounds their cost.
const TICK_PER_CASE: Duration = Duration::from_micros(50);
/// The pause between two looks at a copy doubles, unless its circumstances change.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LAST_PAUSE: Duration = Duration::from_secs(30);
/// A copy rests for so many times as long as it took to read, before it is read again.
const REST_FACTOR: u32 = 3;
/// A copy that has waited in vain is not stopped again for so many times as long.
const REPRIEVE_FACTOR: u32 = 10;
/// A search among the same copies is repeated no sooner.
const SEARCH_INTERVAL: Duration = Duration::from_secs(3600);

/// What has come of one group so far.
struct Case {
    is_suspect: bool,
    /// Whether its copy is out of service, and which members are present.
    circumstances: (bool, Vec<ReplicaId>),
    pause: Duration,
    due: Instant,
    next_reading: Instant,
    next_stop: Instant,
    /// When the copy was last in service, or a snapshot last arriving.
    hopeful_at: Instant,
    last_search: Option<(Names, Instant)>,
}

pub(super) async fn run(node: Arc<Node>) {
    // One that is being looked at has no entry.
    let (mut cases, mut busy) = (BTreeMap::<GroupId, Case>::new(), BTreeSet::new());
    let (mut due, mut looks, mut tick) = (VecDeque::new(), JoinSet::new(), Instant::now());
    loop {
        tokio::select! {
            () = sleep_until(tick) => {
                due = review(&node, &mut cases, &busy);
                tick = Instant::now() + TICK + TICK_PER_CASE * cases.len() as u32;
            }
            Some(Ok((group, case))) = looks.join_next() => {
                busy.remove(&group);
                cases.insert(group, case);
            }
        }
        while looks.len() < AT_ONCE
            && let Some((group, mut case)) = due.pop_front().and_then(|it| cases.remove_entry(&it))
        {
            let node = node.clone();
            busy.insert(group);
            looks.spawn(async move {
                case.look(&node, group).await;
                // The metadata group is small, and much waits for it.
                let last = if group == METADATA_GROUP { FIRST_PAUSE } else { LAST_PAUSE };
                case.pause = (2 * case.pause).clamp(FIRST_PAUSE, last);
                case.due = Instant::now() + case.pause;
                (group, case)
            });
        }
    }
}

/// Opens and closes cases, and returns those that are due, the most overdue first.
fn review(
    node: &Node,
    cases: &mut BTreeMap<GroupId, Case>,
    busy: &BTreeSet<GroupId>,
) -> VecDeque<GroupId> {
    let (now, troubled) = (Instant::now(), node.state.marks().troubled_groups());
    let mut suspects =
        Vec::from_iter(node.copies.suspects.lock().extract_if(.., |it| !busy.contains(it)));
    // A damaged file stays on the disk for as long as a copy that cannot be read from it is wanted.
    let in_the_way = node.state.cleanup().copies_in_the_way().into_iter().map(|it| it.0);
    suspects.extend(in_the_way.filter(|it| !busy.contains(it) && !troubled.contains(it)));
    for group in suspects {
        cases.entry(group).or_insert_with(|| Case::new(now)).is_suspect = true;
    }
    for &group in troubled.difference(busy) {
        cases.entry(group).or_insert_with(|| Case::new(now)).observe(node, group, now);
    }
    // A case outlasts its cause until it is due, so that a copy which is often suspected is not often read.
    let is_open = |group: &GroupId, case: &Case| case.is_suspect || troubled.contains(group);
    cases.retain(|group, case| is_open(group, case) || now < case.due.max(case.next_reading));
    let is_due = |(group, case): &(&GroupId, &Case)| is_open(group, case) && case.due <= now;
    let mut due = Vec::from_iter(cases.iter().filter(is_due).map(|(&group, it)| (it.due, group)));
    due.sort_unstable();
    due.into_iter().map(|it| it.1).collect()
}

impl Case {
    fn new(now: Instant) -> Case {
        Case {
            is_suspect: false,
            circumstances: <_>::default(),
            pause: Duration::ZERO,
            due: now,
            next_reading: now,
            next_stop: now,
            hopeful_at: now,
            last_search: None,
        }
    }

    fn observe(&mut self, node: &Node, group: GroupId, now: Instant) {
        let (view, is_stopped) = (node.view.load(), node.state.marks().holds_quarantined(group));
        let mut present = members(node, group);
        present.retain(|&id| view.as_ref().is_some_and(|view| view.presence(id).is_some()));
        if !is_stopped || !self.circumstances.0 || node.snapshots.is_receiving(group) {
            self.hopeful_at = now;
        }
        let circumstances = (is_stopped, present);
        if circumstances != self.circumstances {
            // The others are given a moment to come as far as a copy that has stopped.
            let wait = if is_stopped { FIRST_PAUSE } else { Duration::ZERO };
            (self.circumstances, self.pause, self.due) = (circumstances, wait, now + wait);
        }
    }

    async fn look(&mut self, node: &Node, group: GroupId) -> Option<()> {
        let mut own = block_in_place(|| report::describe(node, group));
        if own.as_ref().is_none_or(|it| it.standing() != Standing::Serving) {
            self.is_suspect = false;
        } else if Instant::now() >= self.next_reading && mem::take(&mut self.is_suspect) {
            own = self.prove(node, group).await;
        }
        let own =
            own.filter(|it| matches!(it.standing(), Standing::Damaged | Standing::Stopped))?;
        if node.snapshots.is_receiving(group) {
            return None;
        }
        let mut survey = Survey::beside(node, group, own).await;
        let time_limit = time_limit(&survey.others);
        let prospects = Prospects {
            can_take_snapshot: Instant::now() >= self.next_stop
                && block_in_place(|| has_room(node, group)),
            has_waited_in_vain: self.hopeful_at.elapsed() >= time_limit,
        };
        // Its own verifications are paced, so those are made here.
        let rule = |own: &CopyReport, others: &[_]| match next_step(own, others, prospects) {
            Err(Unverified(replicas)) if replicas[..] == [ReplicaId(own.replica)] => Ok(None),
            ruling => ruling.map(Some),
        };
        let step = loop {
            match survey.decide(node, rule).await? {
                Some(step) => break step,
                None if Instant::now() < self.next_reading => return None,
                None => {
                    survey.own =
                        self.prove(node, group).await.filter(|it| it.copy == survey.own.copy)?
                }
            }
        };
        let own = &survey.own;
        match step {
            Step::Rest if own.standing() == Standing::Stopped && prospects.has_waited_in_vain => {
                // A read that failed outside its turns may not have come to its replica's notice.
                snapshots::quarantine(node, group, ReplicaId(own.replica));
            }
            Step::Rest => {}
            Step::Stop => block_in_place(|| quarantine::stop(node, group, own)),
            Step::Resume => {
                if prospects.has_waited_in_vain {
                    self.next_stop = Instant::now() + time_limit * REPRIEVE_FACTOR;
                }
                block_in_place(|| quarantine::resume(node, group, own, has_failed(own)));
            }
            Step::Borrow => self.search(node, group, &survey).await,
        }
        None
    }

    async fn prove(&mut self, node: &Node, group: GroupId) -> Option<CopyReport> {
        let began = Instant::now();
        let report = verification::prove(node, group, Pace::Awaited).await;
        self.next_reading = Instant::now() + began.elapsed() * REST_FACTOR;
        report
    }

    async fn search(&mut self, node: &Node, group: GroupId, survey: &Survey) {
        // Its own standing may go back and forth, which brings no new records.
        let mut names = survey.names();
        names.iter_mut().for_each(|it| it.2 = 0);
        let is_repeated =
            |(last, at): &(_, Instant)| *last == names && at.elapsed() < SEARCH_INTERVAL;
        if !self.last_search.as_ref().is_some_and(is_repeated) {
            match record_repair::mend(node, group, &survey.others).await {
                record_repair::Outcome::Mended(_) => return,
                record_repair::Outcome::Interrupted => {}
                record_repair::Outcome::InVain => self.last_search = Some((names, Instant::now())),
            }
        }
        mend::accept_if_written_over(node, group).await;
    }
}

/// Whether a snapshot would fit beside the copy. The metadata group's always does. May block.
fn has_room(node: &Node, group: GroupId) -> bool {
    let bytes = || node.state.snapshot(group).map_or(0, |it| it.stored_bytes());
    group == METADATA_GROUP || bytes() <= node.state.disk_space().second_copy_bytes()
}
