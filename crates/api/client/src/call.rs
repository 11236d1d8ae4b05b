//! One request, from its submission to its answer.

use crate::{
    fresh_ids,
    places::{Company, Place},
    throttle,
    wire::{self, Tagged},
};
use bytes::Bytes;
use quillmark_proto::{Refusal, Reply, Request, refusal::Reason};
use std::time::Duration;
use tokio::time::Instant;

/// How often a call asks again while its group has no leader within reach, before jitter.
const POLL: Duration = Duration::from_millis(25);
/// The poll slows to this as an outage drags on.
const SLOWEST_POLL: Duration = Duration::from_millis(250);
/// A call that has had to wait is not sent in the last quarter of its time, or this if it is less.
const TIME_TO_ANSWER: Duration = Duration::from_millis(500);
const FIRST_BACKOFF: Duration = Duration::from_millis(1);

/// On the wire a tag names the call and the copy, so that a late refusal is not mistaken for the
/// answer to the latest copy.
#[derive(Clone, Copy)]
pub(crate) struct Tag {
    pub(crate) call: u64,
    pub(crate) copy: u16,
}

impl From<Tag> for u64 {
    fn from(tag: Tag) -> u64 {
        tag.call << u16::BITS | u64::from(tag.copy)
    }
}

impl From<u64> for Tag {
    fn from(tag: u64) -> Tag {
        Tag { call: tag >> u16::BITS, copy: tag as u16 }
    }
}

/// The latest copy of a request, while its answer is awaited.
#[derive(Clone, Copy)]
pub(crate) struct Flight {
    pub(crate) node: u32,
    /// Its place among all the copies that the driver has sent.
    pub(crate) number: u64,
    /// When it was sent, or last moved up in its node's queue.
    pub(crate) since: Instant,
    /// Whether it counts against its group's window on that node.
    pub(crate) has_credit: bool,
    /// When it was sent, while it counts against its node's throttle.
    pub(crate) throttled_since: Option<Instant>,
    pub(crate) is_relayed: bool,
}

pub(crate) struct Call {
    untagged: Bytes,
    /// The write itself, while `untagged` is the request for its id.
    postponed: Option<Bytes>,
    /// The caller's own, for the answer.
    tag: u64,
    writes: bool,
    /// Whether this client chose the id, and so knows of every copy that has it.
    has_chosen_id: bool,
    callback: Box<dyn FnOnce(Reply) + Send>,
    place: Place,
    began: Instant,
    pub(crate) group: u64,
    pub(crate) deadline: Instant,
    pub(crate) flight: Option<Flight>,
    /// Whether it waits for room in a window.
    pub(crate) is_held: bool,
    /// The node in whose throttle it waits.
    pub(crate) throttled_at: Option<u32>,
    /// Redirects followed since the last pause.
    pub(crate) hops: u8,
    /// Whether the latest refusal of any copy was BUSY, leaving aside redirects and the deadline.
    pub(crate) found_busy: bool,
    /// How many refusals in a row have said that an operation is of no known kind.
    pub(crate) misunderstood: u8,
    /// That refusal, if a disk was full.
    pub(crate) full_disk: Option<Box<Refusal>>,
    /// Whether a copy has been given up on, with its link still open.
    pub(crate) was_overdue: bool,
    /// How often that was though the node was not silent.
    pub(crate) times_forgotten: u8,
    copies: u16,
    /// Copies that were sent and not definitely refused. Any of them may take effect.
    copies_in_doubt: u32,
    backoff: Duration,
}

impl Call {
    pub(crate) fn new(
        request: Request,
        has_chosen_id: bool,
        group: u64,
        time_left: Duration,
        place: Place,
        callback: Box<dyn FnOnce(Reply) + Send>,
    ) -> Call {
        let began = Instant::now();
        Call {
            tag: request.tag,
            writes: request.writes(),
            untagged: wire::encode_untagged(request),
            postponed: None,
            has_chosen_id,
            callback,
            place,
            began,
            group,
            deadline: began + time_left,
            flight: None,
            is_held: false,
            throttled_at: None,
            hops: 0,
            found_busy: false,
            misunderstood: 0,
            full_disk: None,
            was_overdue: false,
            times_forgotten: 0,
            copies: 0,
            copies_in_doubt: 0,
            backoff: FIRST_BACKOFF,
        }
    }

    /// The next copy to send, which differs from the others only in its tag.
    pub(crate) fn launch(&mut self, id: u64, flight: Flight, is_unhurried: bool) -> Tagged {
        self.copies = self.copies.wrapping_add(1);
        self.copies_in_doubt += 1;
        self.flight = Some(flight);
        Tagged {
            tag: Tag { call: id, copy: self.copies }.into(),
            untagged: self.untagged.clone(),
            is_unhurried,
        }
    }

    /// Notes that one copy had no effect and never will.
    pub(crate) fn rule_out_copy(&mut self) {
        self.copies_in_doubt = self.copies_in_doubt.saturating_sub(1);
    }

    pub(crate) fn note_refusal(&mut self, why: &Refusal) {
        let is_redirect = why.reason() == Reason::NotLeader && why.leader != 0;
        if !is_redirect && why.reason() != Reason::Expired {
            self.found_busy = why.reason() == Reason::Busy;
            self.full_disk = why.is_disk_full().then(|| why.clone().into());
        }
    }

    /// Whether an EXPIRED only ends a wait for BUSY. A write that gets it early has an id that is too old.
    pub(crate) fn has_outwaited_busy(&self, now: Instant) -> bool {
        self.found_busy && (!self.writes || now >= self.deadline)
    }

    /// Goes on under the id that `refusal` offers, if there is one and no copy can have run.
    pub(crate) fn take_fresh_id(&mut self, refusal: &Refusal) -> bool {
        let may = self.has_chosen_id && !refusal.fresh_id.is_empty() && !self.may_have_written();
        if may {
            self.untagged = wire::with_id(self.untagged.clone(), refusal.fresh_id.clone());
        }
        may
    }

    /// Puts a request for its id ahead of a write that has not been sent.
    pub(crate) fn ask_for_id(&mut self) {
        if self.has_chosen_id {
            let request = fresh_ids::request_for_id(self.untagged.clone());
            self.postponed = Some(std::mem::replace(&mut self.untagged, request));
        }
    }

    pub(crate) fn is_asking_for_id(&self) -> bool {
        self.postponed.is_some()
    }

    /// Goes on to the write, under the id that the `answer` to that request offers, or else under its own.
    pub(crate) fn stop_asking_for_id(&mut self, answer: &Reply) {
        self.untagged = self.postponed.take().expect("it is asking");
        (self.copies, self.copies_in_doubt, self.hops) = (0, 0, 0);
        (self.flight, self.is_held) = (None, false);
        if let Some(refusal) = answer.refusal() {
            self.take_fresh_id(refusal);
        }
    }

    pub(crate) fn note_overdue(&mut self, is_forgotten: bool) {
        self.was_overdue = true;
        self.times_forgotten += u8::from(is_forgotten);
    }

    pub(crate) fn company(&self) -> Company {
        self.place.company
    }

    pub(crate) fn throttle(&self, node: u32) -> throttle::Key {
        (node, self.company() == Company::Crowd)
    }

    /// A copy that went to an overloaded node after this would only put the outcome in doubt.
    pub(crate) fn last_chance(&self) -> Instant {
        self.deadline - TIME_TO_ANSWER.min((self.deadline - self.began) / 4)
    }

    pub(crate) fn bytes(&self) -> usize {
        self.untagged.len()
    }

    pub(crate) fn awaits(&self, copy: u16) -> bool {
        self.flight.is_some() && copy == self.copies
    }

    pub(crate) fn was_resent(&self) -> bool {
        self.copies > 1
    }

    pub(crate) fn may_have_written(&self) -> bool {
        self.copies_in_doubt > 0 && self.writes && !self.is_asking_for_id()
    }

    /// The pause while waiting for a failover, which takes hundreds of milliseconds.
    pub(crate) fn poll_interval(&self, now: Instant) -> Duration {
        ((now - self.began) / 32).clamp(POLL, SLOWEST_POLL)
    }

    /// The pause after a setback that may pass at once. It doubles each time, up to the poll.
    pub(crate) fn next_backoff(&mut self, now: Instant) -> Duration {
        let backoff = self.backoff;
        self.backoff = (backoff * 2).min(self.poll_interval(now));
        backoff
    }

    pub(crate) fn answer(self, reply: Reply) {
        // Released first, so that the callback may submit the next request.
        drop(self.place);
        (self.callback)(Reply { tag: self.tag, ..reply });
    }

    /// Every refusal leaves through here, so that none denies a write that may have happened.
    pub(crate) fn refuse(self, refusal: Refusal) {
        let refusal = match self.may_have_written() {
            true => Refusal::new(Reason::OutcomeUnknown, "a copy was sent and never answered"),
            false => refusal,
        };
        self.answer(refusal.into());
    }

    /// Ends a call whose time has run out.
    pub(crate) fn give_up(mut self) {
        let refusal = match self.found_busy {
            true => self.full_disk.take().map_or(Refusal::busy(0), |it| *it),
            false => Refusal::new(Reason::NotLeader, "no leader answered in time"),
        };
        self.refuse(refusal);
    }
}
