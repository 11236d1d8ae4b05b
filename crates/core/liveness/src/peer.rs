//! One neighbour: the handshake that admits its incarnation, and the judgement of whether it is
//! alive.

use crate::eligibility::Condition;
use crate::flaps::Flaps;
use crate::gray_failure::{Link, PeerReport};
use crate::heartbeat::HeartbeatReply;
use crate::round_trips::{OneWayDelay, RoundTrips};
use crate::{
    FrameFilter, GrayFailureReason, Health, Heartbeat, LinkQuality, PeerStatus,
    ReportedEligibility, SETTLING, SUSPICION,
};
use quillmark_model::{IncarnationId, LeaderEligibility, Moment, NodeId, Presence};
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
    pub(crate) told: Option<Option<HeartbeatReply>>,
}

/// Dealings with one incarnation of the peer.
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

    /// Whether `heartbeat` has been overtaken by another, of the same incarnation or of a later
    /// one.
    pub(crate) fn is_stale(&self, heartbeat: &Heartbeat) -> bool {
        let place = |it: &Heartbeat| (it.incarnation, it.sequence);
        self.session.as_ref().is_some_and(|session| place(heartbeat) <= place(&session.latest))
    }

    /// Ends the session, if it is with an earlier incarnation than this.
    pub(crate) fn shut_out_before(
        &mut self,
        incarnation: IncarnationId,
        frame_filter: &FrameFilter,
    ) {
        if self.session.take_if(|session| session.incarnation() < incarnation).is_some() {
            frame_filter.close(self.node);
        }
    }

    /// Begins session `number`, unless the sender of `heartbeat` has one already.
    pub(crate) fn meet(&mut self, heartbeat: &Heartbeat, number: u64, frame_filter: &FrameFilter) {
        self.shut_out_before(heartbeat.incarnation, frame_filter);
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

    /// Takes in a heartbeat of the present session. Its echo, if any, is meant for this
    /// incarnation. A `drowsy` node was just paused, and expects to have been given up on.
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
                frame_filter.open(self.node, heartbeat.incarnation);
            }
        }
        let listening = heartbeat.echo.is_some_and(|echo| echo.listening);
        if listening && heartbeat.acknowledged >= self.proof_needed {
            session.confirmed_at = Some(now);
        } else if !drowsy {
            session.confirmed_at = None;
        }
        let one_way_delay = heartbeat.echo.and(heartbeat.one_way_delay);
        session.round_trips.hear(Moment(heartbeat.sent_at), one_way_delay, now);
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
        self.was_leaving = latest.report.eligibility == ReportedEligibility::Leaving;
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

    /// The latest heartbeat of the incarnation that was last admitted, however long ago that came.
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
        self.linked().filter(|latest| latest.report.eligibility.leader_eligibility().is_some())
    }

    /// Whether it has only just become a neighbour, and has had no time to be heard.
    pub(crate) fn is_new(&self, now: Moment) -> bool {
        !self.was_ever_present && self.absent_since.is_some_and(|since| now - since < SUSPICION)
    }

    pub(crate) fn absent_since(&self) -> Option<Moment> {
        self.absent_since
    }

    pub(crate) fn echo(&self, now: Moment) -> Option<HeartbeatReply> {
        let flapping = self.flaps.is_flapping(now).then_some(GrayFailureReason::Flapping);
        self.session.as_ref().map(|session| HeartbeatReply {
            incarnation: session.incarnation(),
            session: session.number,
            answers: session.theirs,
            listening: session.is_listening(),
            symptom: flapping
                .or((self.quality == LinkQuality::Late).then_some(GrayFailureReason::Late)),
        })
    }

    pub(crate) fn take_one_way_delay(&mut self) -> Option<OneWayDelay> {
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

    pub(crate) fn peer_report(&self) -> Option<PeerReport> {
        let latest = self.present()?;
        let is_limping = latest.report.eligibility == ReportedEligibility::Limping;
        Some(PeerReport { node: self.node, symptom: latest.echo?.symptom, is_limping })
    }

    pub(crate) fn acknowledged(&self) -> u64 {
        self.session.as_ref().map_or(0, |session| session.latest.sequence)
    }

    pub(crate) fn peer_status(&self, own: &Condition, now: Moment) -> PeerStatus {
        let presence = self.present().and_then(|latest| {
            let leader_eligibility = match latest.report.eligibility.leader_eligibility()? {
                LeaderEligibility::Eligible if now < self.settling_until => {
                    LeaderEligibility::Settling
                }
                stated => stated,
            };
            Some(Presence {
                incarnation: latest.incarnation,
                leader_eligibility,
                is_limping: latest.report.eligibility == ReportedEligibility::Limping,
                is_disk_full: latest.report.is_disk_full,
                is_better_reached: own.client_port.is_worse_than_that_of(self.node)
                    && latest.report.eligibility != ReportedEligibility::Leaving,
                is_unreachable: false,
                is_store_stalled: false,
            })
        });
        PeerStatus {
            node: self.node,
            disk: self.session.as_ref().and_then(|it| it.heard_at.and(Some(it.latest.disk))),
            presence,
            link: self.quality,
            health: self.linked().map_or(Health::Down, |latest| latest.report.eligibility.into()),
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
    fn incarnation(&self) -> IncarnationId {
        self.latest.incarnation
    }

    fn is_listening(&self) -> bool {
        self.is_admitted && self.heard_at.is_some()
    }
}
