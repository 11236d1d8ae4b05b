//! Where each call goes next, and when.

mod throttling;

use crate::{
    Options,
    answer::OTHER_CLUSTER,
    call::{Call, Flight, Tag},
    fresh_ids::Offers,
    hints::Hints,
    link::{Closure, Event},
    links::{Links, TICK_INTERVAL},
    overdue,
    refresh::SharedMap,
    route::Route,
    seeds::Seeds,
    throttle::{self, Throttle},
    windows::{Key, Windows},
};
use quillmark_proto::{Refusal, Reply, ReplyBatch, refusal::Reason, reply::Outcome};
use rustc_hash::FxHashMap;
use std::{cmp::Reverse, collections::BinaryHeap, mem, sync::Arc, time::Duration};
use tokio::time::Instant;

/// Redirects followed without a pause. More than this means that the nodes disagree.
const HOPS: u8 = 2;
/// That an operation is of no known kind is final only when it has been said this many times in a row.
const OPINIONS: u8 = 3;

/// Every open call is in flight, paused, or held by a window or a throttle.
pub(crate) struct Dispatcher {
    calls: FxHashMap<u64, Call>,
    last_id: u64,
    last_flight: u64,
    paused: BinaryHeap<Reverse<(Instant, u64, Route)>>,
    next_tick: Option<Instant>,
    hints: Hints,
    links: Links,
    map: SharedMap,
    windows: Windows,
    throttles: FxHashMap<throttle::Key, Throttle>,
    offers: Offers,
    options: Arc<Options>,
}

impl Dispatcher {
    pub(crate) fn new(links: Links, map: SharedMap, options: Arc<Options>) -> Dispatcher {
        Dispatcher {
            calls: FxHashMap::default(),
            last_id: 0,
            last_flight: 0,
            paused: BinaryHeap::new(),
            next_tick: None,
            hints: Hints::new(map.load().unwilling()),
            links,
            map,
            windows: Windows::default(),
            throttles: FxHashMap::default(),
            offers: Offers::default(),
            options,
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    /// When `handle_time` is next due.
    pub(crate) fn next_wake(&self) -> Option<Instant> {
        let resume = self.paused.peek().map(|Reverse((at, ..))| *at);
        resume.into_iter().chain(self.next_tick).min()
    }

    pub(crate) fn handle_call(&mut self, mut call: Call, now: Instant) {
        self.last_id += 1;
        self.next_tick.get_or_insert(now + TICK_INTERVAL);
        if now >= call.deadline {
            return call.refuse(Refusal::new(Reason::Expired, "expired before it was sent"));
        }
        if self.offers.are_expected() {
            call.ask_for_id();
        }
        self.send(self.last_id, call, Route::Leader, now);
    }

    pub(crate) fn handle_event(&mut self, node: u32, event: Event, now: Instant) {
        match event {
            Event::Alive => self.links.heard_from(node),
            Event::Replies(batch) => {
                self.links.replied(node, &batch, now);
                let ReplyBatch { replies, windows } = batch;
                if self.options.follow_windows {
                    windows.iter().for_each(|&window| self.windows.set(node, window, now));
                }
                replies.into_iter().for_each(|reply| self.handle_reply(node, reply, now));
                windows.iter().for_each(|window| self.send_held((node, window.group), now));
            }
            Event::Closed(closure) => self.handle_closure(node, &closure, now),
        }
        [false, true].into_iter().for_each(|crowds| self.send_throttled((node, crowds), now));
    }

    pub(crate) fn handle_time(&mut self, now: Instant) {
        while let Some(&Reverse((at, id, route))) = self.paused.peek()
            && at <= now
        {
            self.paused.pop();
            // An earlier copy's answer may have ended the call meanwhile.
            if let Some(call) = self.calls.remove(&id) {
                self.send(id, call, route, now);
            }
        }
        if self.next_tick.is_some_and(|at| at <= now) {
            self.tick(now);
            self.next_tick = (!self.is_idle()).then(|| now + TICK_INTERVAL);
        }
    }

    fn handle_reply(&mut self, node: u32, reply: Reply, now: Instant) {
        let Tag { call: id, copy } = reply.tag.into();
        let Some(mut call) = self.calls.remove(&id) else { return };
        if let Some(flight) = call.flight.filter(|_| call.awaits(copy)) {
            self.links.answered(flight);
            self.note_answer(&call, flight, &reply, now);
        }
        // A late refusal of an earlier copy leaves it waiting.
        if reply.refusal().is_none_or(|it| call.is_asking_for_id() && !it.fresh_id.is_empty()) {
            self.leave_throttle(id, &mut call);
        }
        match reply.refusal() {
            Some(refusal) => self.offers.note(refusal, now),
            None if call.is_asking_for_id() => self.offers.note_none(now),
            None => {}
        }
        if call.is_asking_for_id() && reply.refusal().is_none_or(|it| !it.fresh_id.is_empty()) {
            self.return_credit(&mut call);
            call.stop_asking_for_id(&reply);
            // As a new call, so that no late reply to that request passes for the write's.
            self.last_id += 1;
            return self.send(self.last_id, call, Route::Leader, now);
        }
        let Some(Outcome::Refusal(refusal)) = reply.outcome else {
            // A stand-in goes on leading for a while after the group's first node has returned.
            let is_first = || self.map.load().nodes_of(call.group).first() == Some(&node);
            if !Seeds::is_seed(node) && (call.was_resent() || !is_first()) {
                self.hints.set(call.group, node, now);
            }
            self.return_credit(&mut call);
            return call.answer(reply);
        };
        if refusal.rules_out_call() {
            call.rule_out_copy();
        }
        call.note_refusal(&refusal);
        // A request that an intent holds is sent again before it is refused.
        let ends_call = refusal.reason() == Reason::Busy && !self.waits_out_busy(&call);
        if call.awaits(copy) || ends_call {
            self.return_credit(&mut call);
            self.handle_refusal(node, id, call, refusal, now);
        } else {
            self.calls.insert(id, call);
        }
    }

    fn handle_refusal(&mut self, node: u32, id: u64, mut call: Call, why: Refusal, now: Instant) {
        let is_unknown = why.is_of_unknown_kind();
        call.misunderstood = if is_unknown { call.misunderstood + 1 } else { 0 };
        match why.reason() {
            Reason::Invalid if is_unknown && call.misunderstood < OPINIONS => {
                let pause = call.next_backoff(now);
                self.pause(id, call, Route::After(node), pause, now);
            }
            Reason::NotLeader if call.flight.is_some_and(|flight| flight.is_relayed) => {
                let pause = call.poll_interval(now);
                self.pause(id, call, Route::After(node), pause, now);
            }
            Reason::NotLeader => self.redirect(node, &why, id, call, now),
            Reason::Busy if self.waits_out_busy(&call) => {
                let asked = Duration::from_micros(why.retry_after_micros.into());
                match self.pause_after_busy(node, &mut call, asked, now) {
                    Some(pause) => self.pause(id, call, Route::Leader, pause, now),
                    None => call.refuse(why),
                }
            }
            Reason::OutcomeUnknown | Reason::Unspecified => {
                let pause = call.next_backoff(now);
                self.pause(id, call, Route::After(node), pause, now);
            }
            Reason::Expired if call.take_fresh_id(&why) => {
                let pause = call.next_backoff(now);
                self.pause(id, call, Route::Leader, pause, now);
            }
            Reason::Expired if call.has_outwaited_busy(now) => call.give_up(),
            Reason::Busy | Reason::Expired | Reason::Invalid | Reason::Denied | Reason::TooOld => {
                call.refuse(why)
            }
        }
    }

    /// A write in doubt goes on whatever the options say: BUSY would be a lie.
    fn waits_out_busy(&self, call: &Call) -> bool {
        self.options.retry_busy || call.may_have_written()
    }

    fn redirect(&mut self, from: u32, why: &Refusal, id: u64, mut call: Call, now: Instant) {
        let leader = why.leader;
        self.hints.set_unwilling(from, why.unwilling, now);
        if !self.links.is_busy(leader) {
            self.map.suspect_stale();
        }
        let route = if leader == 0 || leader == from {
            Route::After(from)
        } else {
            self.hints.set_unwilling(leader, why.leader_unwilling, now);
            self.hints.set(call.group, leader, now);
            if !self.links.usable(leader, &self.map.load(), now) {
                if self.links.is_out_of_reach(leader, now) {
                    return self.send(id, call, Route::Through(from), now);
                }
                call.found_busy |= self.links.is_busy(leader);
                if call.found_busy && !self.waits_out_busy(&call) {
                    return call.refuse(Refusal::busy(0));
                }
                // Unless it is only busy, its peers will soon give up on that leader too.
                let pause = call.poll_interval(now);
                return self.pause(id, call, Route::Leader, pause, now);
            }
            Route::Leader
        };
        call.hops += 1;
        if call.hops <= HOPS {
            self.send(id, call, route, now);
        } else {
            let pause = call.next_backoff(now);
            self.pause(id, call, route, pause, now);
        }
    }

    fn handle_closure(&mut self, node: u32, closure: &Closure, now: Instant) {
        self.links.closed(node, closure, now);
        if matches!(closure, Closure::Stranger) {
            self.map.note_stranger();
        }
        let is_there = |call: &Call| call.flight.is_some_and(|flight| flight.node == node);
        let ids = self.calls.iter().filter(|(_, call)| is_there(call)).map(|(&id, _)| id).collect();
        for (id, mut call) in self.take_flights(ids) {
            if !matches!(closure, Closure::Broken | Closure::Unanswered(_)) {
                call.rule_out_copy();
            }
            match closure {
                Closure::Denied(message) => call.refuse(Refusal::new(Reason::Denied, message)),
                _ => self.send(id, call, Route::Leader, now),
            }
        }
    }

    /// Takes calls away from silent nodes, resends forgotten ones, and ends those out of time.
    fn tick(&mut self, now: Instant) {
        let overdue = overdue::find(&mut self.calls, &mut self.links, now);
        for (id, call) in self.take_flights(overdue) {
            let route = call.flight.map_or(Route::Leader, |flight| Route::After(flight.node));
            self.send(id, call, route, now);
        }
        let held_too_long = self.calls.extract_if(|_, call| call.is_held && now >= call.deadline);
        held_too_long.for_each(|(_, call)| call.give_up());
        self.windows.tick(now).into_iter().for_each(|key| self.send_held(key, now));
        self.tick_throttles(now);
    }

    fn return_credit(&mut self, call: &mut Call) {
        self.return_room(call);
        if let Some(flight) = &mut call.flight
            && mem::take(&mut flight.has_credit)
        {
            self.windows.return_credit((flight.node, call.group));
        }
    }

    fn send_held(&mut self, window: Key, now: Instant) {
        while let Some(id) = self.windows.release(window, now) {
            if let Some(mut call) = self.calls.remove(&id) {
                call.is_held = false;
                self.send(id, call, Route::Leader, now);
            }
        }
    }

    /// Removes these calls, and returns them oldest first.
    fn take_flights(&mut self, mut ids: Vec<u64>) -> Vec<(u64, Call)> {
        ids.sort_unstable();
        let mut calls: Vec<_> = ids.iter().filter_map(|id| self.calls.remove_entry(id)).collect();
        calls.iter_mut().for_each(|(_, call)| self.return_credit(call));
        calls
    }

    fn send(&mut self, id: u64, mut call: Call, route: Route, now: Instant) {
        if now >= call.deadline {
            return call.give_up();
        }
        self.hints.expire(now);
        let chosen = route.choose(call.group, &self.map.load(), &self.hints, &mut self.links, now);
        if let Some((node, is_relayed)) = chosen {
            let may_wait = self.waits_out_busy(&call);
            let mut window = self.windows.get((node, call.group));
            if let Some(full) = window.as_mut().filter(|window| window.is_full(now)) {
                if !may_wait {
                    return call.refuse(Refusal::busy(0));
                }
                full.hold(id);
                (call.flight, call.is_held, call.found_busy) = (None, true, true);
                self.calls.insert(id, call);
                return;
            }
            let is_throttled = route == Route::Leader
                && !is_relayed
                && window.is_none()
                && self.options.follow_windows
                && self.options.retry_busy
                && !call.may_have_written();
            let key = call.throttle(node);
            let mut throttle = is_throttled
                .then(|| self.throttles.entry(key).or_insert_with(|| Throttle::new(now)));
            if let Some(full) = throttle.as_mut().filter(|it| !it.limit.has_room()) {
                full.hold(id, call.company());
                (call.flight, call.throttled_at) = (None, Some(node));
                self.calls.insert(id, call);
                return;
            }
            self.last_flight += 1;
            let (number, has_credit) = (self.last_flight, window.is_some());
            let throttled_since = is_throttled.then_some(now);
            let flight =
                Flight { node, number, since: now, has_credit, throttled_since, is_relayed };
            let is_unhurried = window.as_ref().is_some_and(|window| window.is_deep());
            if self.links.send(node, call.launch(id, flight, is_unhurried), is_relayed) {
                if let Some(window) = window {
                    window.take_credit();
                }
                if let Some(throttle) = throttle {
                    throttle.limit.open(now);
                }
                self.calls.insert(id, call);
                return;
            }
            call.rule_out_copy();
            if is_relayed {
                // Whatever the options say, it waits: this may be only a slow failover.
                call.found_busy = true;
                let pause = call.next_backoff(now);
                return self.pause(id, call, route, pause, now);
            }
        }
        if self.map.is_supplanted(now) {
            return call.refuse(Refusal::new(Reason::NotLeader, OTHER_CLUSTER));
        }
        if self.map.load().nodes_of(call.group).iter().any(|&node| self.links.is_busy(node)) {
            call.found_busy = true;
            if !self.waits_out_busy(&call) {
                return call.refuse(Refusal::busy(0));
            }
        } else {
            self.map.suspect_stale();
        }
        let pause = call.poll_interval(now);
        self.pause(id, call, Route::Leader, pause, now);
    }

    /// Waits between `least` and twice that, so that calls refused together come back apart.
    fn pause(&mut self, id: u64, mut call: Call, route: Route, least: Duration, now: Instant) {
        let until = now + least.mul_f64(rand::random_range(1.0..2.0));
        self.paused.push(Reverse((until.min(call.deadline), id, route)));
        call.flight = None;
        call.hops = 0;
        self.calls.insert(id, call);
    }
}
