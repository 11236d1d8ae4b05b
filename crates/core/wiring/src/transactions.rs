//! The turns of a node's manager of transactions, and where their actions go.

use crate::{
    Io, Waiter,
    clients::{is_withdrawn, reply, submit_to_replicas},
    revival::is_destroyed,
};
use quillmark_ledger::Attempt;
use quillmark_model::{Disk, GroupId, Horizon, Moment, World};
use quillmark_proto::{Refusal, Request};
use quillmark_transactions::{Action, Event, Manager, Surroundings, Token, time_for_cut};
use std::{collections::BTreeMap, time::Duration};

/// What only the manager needs from its process. No method may block.
pub trait ManagerIo {
    /// See [`Action::Call`]. The step is [`submit`](crate::submit)ted at the leader, and its reply
    /// comes back here as [`Event::Reply`].
    fn call(&mut self, group: GroupId, step: Request, token: Token, timeout: Duration);

    /// Sets what [`Io::is_shut`] returns.
    fn set_shut(&mut self, group: GroupId, is_shut: bool);

    /// See [`Action::Doubt`].
    fn note_doubt(&mut self, group: GroupId, attempt: Attempt);
}

/// Has `manager` act on the events from [`Io::manage`]. Returns when it wants its next turn, if none comes first.
pub fn take_turn<I: Io>(
    io: &I,
    own: &mut impl ManagerIo,
    manager: &mut Manager<Waiter<I::Ticket>>,
    events: impl IntoIterator<Item = Event<Waiter<I::Ticket>>>,
) -> Option<Moment> {
    let view = io.view().expect("no request is taken before there is a map");
    let (now, groups, clock) = (io.now(), view.map().groups(), &io.budget().clock);
    let unix_micros = view.time_of_day().unix_micros(now, io.unix_micros());
    let steady_unix_micros = view.time_of_day().steady_unix_micros(now, unix_micros);
    let surroundings = Surroundings {
        now,
        unix_micros,
        steady_unix_micros,
        groups,
        clock,
        cluster_version: view.cluster_version(),
        is_withdrawn: is_withdrawn::<I>,
    };
    let (mut actions, mut requests, mut replies) = (Vec::new(), Vec::new(), Vec::new());
    let timer = manager.turn(events, &surroundings, &mut actions);
    for action in actions {
        match action {
            Action::Submit { group, request, token, caller } => {
                requests.push((group, request, Waiter::Manager(token, caller)))
            }
            Action::Call { group, request, token, timeout } => {
                own.call(group, request, token, timeout)
            }
            Action::Reply(waiter, it) => replies.push((waiter, it)),
            Action::Shut(group, is_shut) => own.set_shut(group, is_shut),
            Action::Doubt(group, attempt) => own.note_doubt(group, attempt),
        }
    }
    reply(io, replies);
    submit_to_replicas(io, requests);
    timer
}

/// What this node answers when a cut is asked for. `None` while it may have forgotten a time.
///
/// The asker then tells every node the time, as `heard`, so that no leader takes it to be ahead.
/// The [`loading`](crate::loading) must be over, and no copy may have a bad head.
pub fn horizon(io: &impl Io, heard: u64) -> Option<(Disk, Horizon)> {
    io.budget().clock.hear(heard);
    let view = io.view().filter(|view| view.vouches_for_all())?;
    let own = Horizon {
        time: 0,
        map_version: view.map().version(),
        kept_after: view.map().retention().expired_through,
    };
    Some((view.disk(), io.budget().clock.horizon().max(own)))
}

/// A time that no write exceeds which was answered before the nodes were asked for their `answers`.
pub fn now(io: &impl Io, answers: &BTreeMap<Disk, Horizon>) -> Result<u64, Refusal> {
    let time = io.view().and_then(|view| {
        let (map, now) = (view.map(), io.now());
        let answer_of = |replica| answers.get(&map.disk_of(replica)?).copied();
        let assignments = map.spans().map(|it| &it.assignment);
        let latest =
            time_for_cut(map.version(), assignments, answer_of, |it| is_destroyed(&view, it))?;
        // It moves on even if nothing is written.
        let unix_micros = view.time_of_day().unix_micros(now, io.unix_micros());
        io.budget().clock.hear(latest);
        Some(io.budget().clock.next(view.time_of_day().steady_unix_micros(now, unix_micros)))
    });
    time.ok_or_else(|| Refusal::unanswered(false, "a majority of some group has not answered"))
}
