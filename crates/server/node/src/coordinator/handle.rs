//! How the coordinator's thread is reached.

use super::{
    findings::NodeAllowance,
    frames::{self, Asked, Label},
    outbox::Outbox,
    step_link::End,
};
use crate::path::Waiter;
use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use prost::Message;
use quillmark_ledger::Attempt;
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::Reply;
use quillmark_transactions::Event;
use quillmark_transport::Bulk;
use rustc_hash::FxHashSet;
use std::{
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
};
use tokio::sync::Notify;

/// The main link is read even while the coordinator is behind, so only this much of it may wait.
const FRAME_BYTES: usize = 32 << 20;

/// Credits bound the requests among these, and all else follows from requests.
pub(crate) enum Mail {
    Event(Event<Waiter>),
    /// A node has dialed a step link.
    Accepted(NodeId, Box<Bulk>),
    /// Another node's step, and where its reply goes.
    Step(Asked, Arc<Outbox>),
    /// What a node, which may be this one, has made of a step.
    Reply(NodeId, Reply),
    /// The link that was dialed to a node has ended.
    Lost(NodeId, End),
    /// Steps or replies that have come on the main link.
    Frame(NodeId, Label, Bytes),
    /// What was sent on the main link to a node may be lost.
    MainLinkFailed(NodeId),
}

#[derive(Default)]
pub(crate) struct Handle {
    mail: Mutex<Vec<Mail>>,
    pub(super) has_mail: Notify,
    /// What each [`Mail::Frame`] that waits takes, in all.
    frame_bytes: AtomicUsize,
    pub(super) findings: NodeAllowance,
    shut: RwLock<FxHashSet<GroupId>>,
    /// Spares plain writes that lock.
    is_any_shut: AtomicBool,
    /// The intents that it has found to be in doubt. Only a forced recovery leaves any.
    pub(crate) doubts: Mutex<FxHashSet<(GroupId, Attempt)>>,
}

impl Handle {
    pub(crate) fn post(&self, mail: Mail) {
        let mut all = self.mail.lock();
        all.push(mail);
        let is_first = all.len() == 1;
        drop(all);
        if is_first {
            self.has_mail.notify_one();
        }
    }

    /// Posts each message of a frame.
    pub(super) fn post_each<M: Message + Default>(
        &self,
        frame: Bytes,
        mail_of: impl Fn(M) -> Mail,
    ) -> io::Result<()> {
        frames::split(frame).try_for_each(|message| message.map(|it| self.post(mail_of(it))))
    }

    pub(crate) fn offer_frame(&self, from: NodeId, label: Label, frame: Bytes) {
        if self.frame_bytes.load(Relaxed) < FRAME_BYTES {
            self.frame_bytes.fetch_add(frame.len() + size_of::<Mail>(), Relaxed);
            self.post(Mail::Frame(from, label, frame));
        }
    }

    pub(crate) fn is_shut(&self, group: GroupId) -> bool {
        self.is_any_shut.load(Relaxed) && self.shut.read().contains(&group)
    }

    pub(super) fn set_shut(&self, group: GroupId, is_shut: bool) {
        let mut shut = self.shut.write();
        _ = if is_shut { shut.insert(group) } else { shut.remove(&group) };
        self.is_any_shut.store(!shut.is_empty(), Relaxed);
    }

    pub(super) fn take_mail(&self, empty: &mut Vec<Mail>) {
        self.frame_bytes.store(0, Relaxed);
        mem::swap(&mut *self.mail.lock(), empty);
    }
}
