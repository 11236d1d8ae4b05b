//! One neighbour: the handshake that admits its boot, and the judgement of whether it is alive.

use crate::{
    Fitness, FrameFilter, Health, Heartbeat, LinkQuality, SETTLING, SUSPICION, Sighting, Symptom,
    fitness::Condition,
    flaps::Flaps,
    heartbeat::Echo,
    limp::{Link, Testimony},
    round_trips::{RoundTrips, Transit},
};
use quillmark_model::{BootId, Moment, NodeId, Presence, Willingness};
use std::time::Duration;

#[derive(Debug)]
pub(crate) struct Peer {
    node: NodeId,
    pub(crate) zone: Option<String>,
    session: Option<Session>,
    /// Only an answer to this heartbeat or a later one shows that the link works.
    proof_needed: u64,
    absent_since: Option<Moment>,
    pub(crate) was_ever_present: bool,
    settling_until: Moment,
    /// Whether it was stopping when it was last present.
    was_leaving: bool,
    pub(crate) flaps: Flaps,
    pub(crate) quality: LinkQuality,
    /// What it was last told.
    pub(crate) told: Option<Option<Echo>>,
}

/// Dealings with one boot of the peer.
#[derive(Debug)]
struct Session {
    number: u64,
    /// Whether it has repeated that number, and so has been let through the frame filter.
    is_admitted: bool,
    /// The peer's own session.
    theirs: Option<u64>,
    latest: Heartbeat,
    heard_at: Option<Moment>,
    /// When it last said that it listens to this node, unless it has since said otherwise.
    confirmed_at: Option<Moment>,
    round_trips: RoundTrips,
}

impl Peer {
    pub(crate) fn new(node: NodeId, now: Moment) -> Peer {
        Peer {
            node,
            zone: None,
            session: None,
            proof_needed: 0,
            absent_since: Some(now),
            was_ever_present: false,
            settling_until: Moment(0),
            was_leaving: false,
            flaps: Flaps::default(),
            quality: LinkQuality::Near,
            told: None,
        }
    }

    /// Whether `heartbeat` has been overtaken by another, of the same boot or of a later one.
    pub(crate) fn is_stale(&self, heartbeat: &Heartbeat) -> bool {
        let place = |it: &Heartbeat| (it.boot, it.sequence);
        self.session.as_ref().is_some_and(|session| place(heartbeat) <= place(&session.latest))
    }

    /// Ends the session, if it is with an earlier boot than this.
    pub(crate) fn shut_out_before(&mut self, boot: BootId, frame_filter: &FrameFilter) {
        if self.session.take_if(|session| session.boot() < boot).is_some() {
            frame_filter.close(self.node);
        }
    }

    /// Begins session `number`, unless the sender of `heartbeat` has one already.
    pub(crate) fn meet(&mut self, heartbeat: &Heartbeat, number: u64, frame_filter: &FrameFilter) {
        self.shut_out_before(heartbeat.boot, frame_filter);
        self.session.get_or_insert_with(|| Session {
            number,
            is_admitted: false,
            theirs: None,
            latest: heartbeat.clone(),
            heard_at: None,
            confirmed_at: None,
            round_trips: RoundTrips::default(),
        });
    }

    /// Takes in a heartbeat of the present session. Its echo, if any, is meant for this boot.
    /// A `drowsy` node was just paused, and expects to have been given up on.
    pub(crate) fn hear(
        &mut self,
        heartbeat: Heartbeat,
        drowsy: bool,
        frame_filter: &FrameFilter,
        now: Moment,
    ) {
        let session = self.session.as_mut().expect("the peer was met first");
        session.heard_at = Some(now);
        if let Some(echo) = heartbeat.echo {
            session.theirs = Some(echo.session);
            if echo.answers == Some(session.number) && !session.is_admitted {
                session.is_admitted = true;
                frame_filter.open(self.node, heartbeat.boot);
            }
        }
        let listening = heartbeat.echo.is_some_and(|echo| echo.listening);
        if listening && heartbeat.acknowledged >= self.proof_needed {
            session.confirmed_at = Some(now);
        } else if !drowsy {
            session.confirmed_at = None;
        }
        let transit = heartbeat.echo.and(heartbeat.transit);
        session.round_trips.hear(Moment(heartbeat.sent_at), transit, now);
        session.latest = heartbeat;
    }

    /// Suspects the peer until it answers heartbeat `sequence` or a later one.
    pub(crate) fn lose_link(&mut self, sequence: u64) {
        self.proof_needed = sequence;
        if let Some(session) = &mut self.session {
            (session.heard_at, session.confirmed_at) = (None, None);
        }
    }

    /// Discounts `pause`, during which this node could not have heard anything.
    pub(crate) fn excuse(&mut self, pause: Duration) {
        let postpone = |moment: &mut Option<Moment>| *moment = moment.map(|at| at + pause);
        postpone(&mut self.absent_since);
        if let Some(session) = &mut self.session {
            postpone(&mut session.heard_at);
            postpone(&mut session.confirmed_at);
        }
    }

    /// Draws the consequences of all that was heard, and of the time.
    pub(crate) fn judge(&mut self, now: Moment) {
        if let Some(session) = &mut self.session {
            session.heard_at.take_if(|at| now - *at >= SUSPICION);
            session.confirmed_at.take_if(|at| now - *at >= SUSPICION);
        }
        let Some(latest) = self.present() else {
            if self.absent_since.is_none() && !self.was_leaving {
                self.flaps.note_failure(now);
            }
            self.absent_since.get_or_insert(now);
            return;
        };
        self.was_leaving = latest.report.fitness == Fitness::Leaving;
        if self.absent_since.take().is_some() {
            self.flaps.note_return(now);
            if self.was_ever_present {
                self.settling_until = now + SETTLING;
            }
            self.was_ever_present = true;
        }
    }

    /// When it will be suspected, unless it is heard from first.
    pub(crate) fn deadline(&self) -> Option<Moment> {
        Some(self.session.as_ref()?.confirmed_at? + SUSPICION)
    }

    /// The latest heartbeat of the boot that was last admitted, however long ago that came.
    pub(crate) fn latest(&self) -> Option<&Heartbeat> {
        self.session.as_ref().filter(|session| session.is_admitted).map(|session| &session.latest)
    }

    /// Its latest heartbeat, if the link works both ways and each side admits the other.
    pub(crate) fn linked(&self) -> Option<&Heartbeat> {
        let session = self.session.as_ref()?;
        (session.is_listening() && session.confirmed_at.is_some()).then_some(&session.latest)
    }

    /// Its latest heartbeat, if it is linked and its log makes progress.
    pub(crate) fn present(&self) -> Option<&Heartbeat> {
        self.linked().filter(|latest| latest.report.fitness.willingness().is_some())
    }

    /// Whether it has only just become a neighbour, and has had no time to be heard.
    pub(crate) fn is_new(&self, now: Moment) -> bool {
        !self.was_ever_present && self.absent_since.is_some_and(|since| now - since < SUSPICION)
    }

    pub(crate) fn absent_since(&self) -> Option<Moment> {
        self.absent_since
    }

    pub(crate) fn echo(&self, now: Moment) -> Option<Echo> {
        let flapping = self.flaps.is_flapping(now).then_some(Symptom::Flapping);
        self.session.as_ref().map(|session| Echo {
            boot: session.boot(),
            session: session.number,
            answers: session.theirs,
            listening: session.is_listening(),
            symptom: flapping.or((self.quality == LinkQuality::Late).then_some(Symptom::Late)),
        })
    }

    pub(crate) fn take_transit(&mut self) -> Option<Transit> {
        self.session.as_mut()?.round_trips.take_inbound()
    }

    /// How the link is doing, if it works and has for some seconds.
    pub(crate) fn link(&self) -> Option<Link<'_>> {
        let timing = self.present().and(self.session.as_ref())?.round_trips.times.timing()?;
        Some(Link { node: self.node, zone: self.zone.as_deref(), timing })
    }

    /// How long its heartbeats take just now, if it is present.
    pub(crate) fn delay(&self) -> Option<Duration> {
        Some(self.present().and(self.session.as_ref())?.round_trips.times.worst_of_late())
    }

    pub(crate) fn testimony(&self) -> Option<Testimony> {
        let latest = self.present()?;
        let is_limping = latest.report.fitness == Fitness::Limping;
        Some(Testimony { node: self.node, symptom: latest.echo?.symptom, is_limping })
    }

    pub(crate) fn acknowledged(&self) -> u64 {
        self.session.as_ref().map_or(0, |session| session.latest.sequence)
    }

    pub(crate) fn sighting(&self, own: &Condition, now: Moment) -> Sighting {
        let presence = self.present().and_then(|latest| {
            let willingness = match latest.report.fitness.willingness()? {
                Willingness::Willing if now < self.settling_until => Willingness::Settling,
                stated => stated,
            };
            Some(Presence {
                boot: latest.boot,
                willingness,
                is_limping: latest.report.fitness == Fitness::Limping,
                is_disk_full: latest.report.is_disk_full,
                is_better_reached: own.client_port.is_worse_than_that_of(self.node)
                    && latest.report.fitness != Fitness::Leaving,
                is_unreachable: false,
                is_store_stalled: false,
            })
        });
        Sighting {
            node: self.node,
            disk: self.session.as_ref().and_then(|it| it.heard_at.and(Some(it.latest.disk))),
            presence,
            link: self.quality,
            health: self.linked().map_or(Health::Down, |latest| latest.report.fitness.into()),
            is_waiting: self.present().is_some_and(|latest| latest.report.is_waiting),
            refused_accounts: self
                .present()
                .map(|it| it.report.refused_accounts[..].into())
                .unwrap_or_default(),
            sees: self.present().map(|latest| latest.report.sees.clone()).unwrap_or_default(),
        }
    }
}

impl Session {
    fn boot(&self) -> BootId {
        self.latest.boot
    }

    fn is_listening(&self) -> bool {
        self.is_admitted && self.heard_at.is_some()
    }
}
