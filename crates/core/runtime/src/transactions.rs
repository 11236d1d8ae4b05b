//! The turns of a node's transaction coordinator, and where their actions go.

use crate::{
    Io, Waiter,
    clients::{is_withdrawn, reply, submit_to_replicas},
    forced_recovery::{Log, is_destroyed, own_log, voters},
    payments, time,
};
use quillmark_control::{Health, View};
use quillmark_ledger::Attempt;
use quillmark_model::{Disk, GroupId, LatestObserved, Moment, NodeId, ReplicaId, World};
use quillmark_proto::{Request, account_hash, limits::check_time};
use quillmark_time::{Purpose, WallTime};
use quillmark_transactions::{
    Action, Event, KnownVoters, LONGEST_STEP, MAX_ASKED_GROUPS, Surroundings, Token, TooFew,
    TransactionCoordinator, standing::Paying, time_for_cut,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// What only the coordinator needs from its process. No method may block.
pub trait CoordinatorIo {
    /// See [`Action::Call`]. The step is [`submit`](crate::submit)ted at the leader, and its reply
    /// comes back here as [`Event::Reply`].
    fn call(&mut self, group: GroupId, step: Request, token: Token, timeout: Duration);

    /// Sets what [`Io::is_shut`] returns.
    fn set_shut(&mut self, group: GroupId, is_shut: bool);

    /// See [`Action::Doubt`].
    fn note_doubt(&mut self, group: GroupId, attempt: Attempt);
}

/// Has `coordinator` act on the events from [`Io::coordinate`]. Returns when it wants its next
/// turn, if none comes first.
pub fn take_turn<I: Io>(
    io: &I,
    own: &mut impl CoordinatorIo,
    coordinator: &mut TransactionCoordinator<Waiter<I::Ticket>>,
    events: impl IntoIterator<Item = Event<Waiter<I::Ticket>>>,
) -> Option<Moment> {
    let view = io.view().expect("no request is taken before there is a map");
    let (now, groups, clock) = (io.now(), view.map().groups(), &io.budget().clock);
    let (time_of_day, wall) = (view.time_of_day(), WallTime(io.unix_micros()));
    let surroundings = Surroundings {
        now,
        unix_micros: time_of_day.for_deadlines(now, wall).0,
        write_time: time_of_day.write_time(now, wall),
        groups,
        clock,
        is_stopped: &|group| is_stopped(&view, group),
        remnant: &|group| {
            let assignment = view.assignment(group)?;
            let replicas = assignment.replicas();
            let (lost, left): (Vec<_>, Vec<_>) = replicas.partition(|&it| is_destroyed(&view, it));
            (lost.len() > assignment.tolerated_failures() || left.is_empty())
                .then(|| left.iter().map(|it| it.node()).collect())
        },
        likely_leader: &|group| {
            view.likely_leaders(group).find(|&it| view.health(it) != Health::Down)
        },
        lacks_room: &|group, account| lacks_room(&view, group, account),
        is_led: &|group| io.budget().led_groups.contains(group),
        covered: &|payer, legs| payments::covered(io, payer, legs),
        is_withdrawn: is_withdrawn::<I>,
    };
    let (mut actions, mut requests, mut replies) = (Vec::new(), Vec::new(), Vec::new());
    let (mut for_holder, mut concluded) = (Vec::new(), Vec::new());
    let events = events.into_iter().filter_map(|event| match event {
        Event::Reply { token, reply } if token.is_for_holder() => {
            for_holder.push((token, reply));
            None
        }
        other => Some(other),
    });
    let timer = coordinator.turn(events, &surroundings, &mut actions);
    let (calls, holders_timer) = payments::tend(io, for_holder);
    calls.into_iter().for_each(|(group, step, token)| own.call(group, step, token, LONGEST_STEP));
    for action in actions {
        match action {
            Action::Submit { group, request, token, caller } => {
                requests.push((group, request, Waiter::TransactionCoordinator(token, caller)))
            }
            Action::Call { group, request, token, timeout } => {
                own.call(group, request, token, timeout)
            }
            Action::Pay { group, payment, token, caller } => concluded.push(Paying::new(
                group,
                *payment,
                Waiter::TransactionCoordinator(token, caller),
            )),
            Action::Reply(waiter, it) => replies.push((waiter, it)),
            Action::Shut(group, is_shut) => own.set_shut(group, is_shut),
            Action::Doubt(group, attempt) => own.note_doubt(group, attempt),
        }
    }
    reply(io, replies);
    submit_to_replicas(io, requests);
    if !concluded.is_empty() {
        payments::conclude(io, concluded);
    }
    timer.into_iter().chain(holders_timer).min()
}

fn lacks_room(view: &View, group: GroupId, account: &[u8]) -> bool {
    let is_full = |id| {
        view.presence(id).is_some_and(|it| it.is_disk_full)
            || view.refuses_account(id, account_hash(account))
    };
    view.is_room_short() && view.assignment(group).is_some_and(|it| it.replicas().any(is_full))
}

fn is_stopped(view: &View, group: GroupId) -> bool {
    view.assignment(group).is_some_and(|it| {
        let is_most = |count: usize| 2 * count > it.replicas().count();
        let unheard = || it.replicas().filter(|it| view.health(it.node()) == Health::Down);
        // One that another node hears is only cut off from this one, and a relay reaches it.
        let is_down = |it: &ReplicaId| view.observers(it.node()).next().is_none();
        is_most(unheard().count()) && is_most(unheard().filter(is_down).count())
    })
}

/// What this node answers when a cut is asked for. `None` while it may have forgotten a time.
///
/// The [`loading`](crate::loading) must be over. It does not cover a group whose copy has a bad head.
pub fn latest_observed(io: &impl Io) -> Option<(Disk, LatestObserved)> {
    let view = io.view().filter(|view| view.vouches_for_all())?;
    let own = LatestObserved {
        time: 0,
        map_version: view.map().version(),
        kept_after: view.map().retention().expired_through,
    };
    Some((view.disk(), io.budget().clock.latest_observed().max(own)))
}

/// The voters of those `groups` whose logs here have no change of them under way, and lack nothing that they once had.
pub fn known_voters(
    io: &impl Io,
    groups: &[GroupId],
    log_of: impl Fn(GroupId) -> Option<Log>,
) -> KnownVoters {
    let Some(view) = io.view() else { return KnownVoters::new() };
    let known = groups.iter().take(MAX_ASKED_GROUPS).filter_map(|&group| {
        let (own, Some(log)) = own_log(&view, group, &log_of)? else { return None };
        let is_whole = view.vouched(group) && !log.last.is_behind(view.peer_position(group).last);
        let committed = voters(&log.committed);
        (is_whole && committed == voters(&log.latest)).then_some(((group, own), committed))
    });
    known.collect()
}

/// Fails unless the `answers` are enough for each group in `bad_heads` without those of the nodes that are named with it.
pub fn check_bad_heads(
    io: &impl Io,
    answers: &BTreeMap<Disk, LatestObserved>,
    bad_heads: &BTreeSet<(GroupId, NodeId)>,
) -> Result<(), TooFew> {
    let view = io.view().ok_or_else(TooFew::default)?;
    let (map, is_destroyed) = (view.map(), |replica| is_destroyed(&view, replica));
    for &(group, _) in bad_heads.range(..(map.groups(), 0)) {
        let span = map.assignment(group).map(|it| (group..group + 1, it));
        let answer_of = |id: ReplicaId| {
            answers
                .get(&map.disk_of(id)?)
                .copied()
                .filter(|_| !bad_heads.contains(&(group, id.node())))
        };
        time_for_cut(map.version(), span, answer_of, is_destroyed, &KnownVoters::new())
            .map_err(|_| TooFew::default())?;
    }
    Ok(())
}

/// A time that no write exceeds which was answered before the nodes were asked for their `answers`.
pub fn now(
    io: &impl Io,
    answers: &BTreeMap<Disk, LatestObserved>,
    voters: &KnownVoters,
    purpose: Purpose,
) -> Result<u64, TooFew> {
    let view = io.view().ok_or_else(TooFew::default)?;
    let map = view.map();
    let answer_of = |replica| answers.get(&map.disk_of(replica)?).copied();
    let spans = map.spans().map(|it| (it.groups.clone(), &it.assignment));
    let is_destroyed = |replica| is_destroyed(&view, replica);
    io.budget().clock.observe(time_for_cut(map.version(), spans, answer_of, is_destroyed, voters)?);
    if purpose == Purpose::Mark {
        return Ok(time::latest(io));
    }
    // It moves on even if nothing is written.
    let time = time::next(io);
    // Until it has a clock, a new cluster has only counted. A node that is left alone may never get one.
    let is_dated = time > 1 && check_time(time).is_ok();
    (is_dated || answers.len() == 1).then_some(time).ok_or_else(TooFew::default)
}
