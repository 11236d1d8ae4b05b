//! The side that has restarted: it asks, and puts the pages of each answer together.

use super::{Answer, Page};
use crate::{message::Body, outbox::Actions};
use quillmark_model::{Disk, GroupId, IncarnationId, MapVersion, Moment, NodeId};
use std::{collections::BTreeMap, time::Duration};

const RETRY: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Requester {
    incarnation: IncarnationId,
    questions: u64,
    open: BTreeMap<Disk, Question>,
}

#[derive(Debug)]
struct Question {
    number: u64,
    gathered: Answer,
    /// Where the next page begins, until the last one has come.
    next: Option<GroupId>,
    /// The newest map that any page was made on.
    newest_map: MapVersion,
    send_at: Moment,
}

impl Requester {
    pub(super) fn new(incarnation: IncarnationId) -> Requester {
        Requester { incarnation, questions: 0, open: BTreeMap::new() }
    }

    /// Opens a question to `disk`, unless one is open.
    pub(super) fn want(&mut self, disk: Disk, send_at: Moment) {
        self.open.entry(disk).or_insert_with(|| {
            self.questions += 1;
            let gathered = Answer::empty(disk, MapVersion::MAX);
            Question { number: self.questions, gathered, next: Some(0), newest_map: 0, send_at }
        });
    }

    /// The disks to which a question is open.
    pub(super) fn asked(&self) -> impl Iterator<Item = Disk> {
        self.open.keys().copied()
    }

    /// Asks for the next page if that is due, by this `way` or else directly.
    pub(super) fn send_due(
        &mut self,
        disk: Disk,
        way: &[NodeId],
        now: Moment,
        outbox: &mut Actions,
    ) {
        if let Some(question) = self.open.get_mut(&disk).filter(|it| it.send_at <= now)
            && let Some(first) = question.next
        {
            question.send_at = now + RETRY;
            let page = Page { incarnation: self.incarnation, question: question.number, first };
            outbox.send_along((disk.node, way), Body::AskPeerLogPositions(page));
        }
    }

    /// Takes in one page from a node whose map was at `version`, and asks for the `next` by the same `way`.
    pub(crate) fn receive(
        &mut self,
        (page, answer, next): (Page, Answer, Option<GroupId>),
        (version, way): (MapVersion, &[NodeId]),
        now: Moment,
        outbox: &mut Actions,
    ) {
        let (disk, incarnation) = (answer.disk, self.incarnation);
        let Some(question) = self.open.get_mut(&disk) else { return };
        if question.next.map(|first| Page { incarnation, question: question.number, first })
            == Some(page)
        {
            question.gathered.extend(answer);
            question.newest_map = question.newest_map.max(version);
            (question.next, question.send_at) = (next, now);
            self.send_due(disk, way, now, outbox);
        }
    }

    /// The whole answers that can be used with the map of `version`. An older map than the
    /// responder's might not list every member, and might still list a replica that was removed.
    pub(super) fn take_answers(&mut self, version: MapVersion) -> Vec<Answer> {
        let is_usable = |it: &Question| it.next.is_none() && it.newest_map <= version;
        let usable = self.open.extract_if(.., |_, question| is_usable(question));
        let finish = |(_, Question { mut gathered, .. })| {
            gathered.peer_positions.shrink_to_fit();
            gathered
        };
        usable.map(finish).collect()
    }
}
