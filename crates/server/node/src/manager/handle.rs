//! How the manager's thread is reached.

use super::{frames::Asked, outbox::Outbox};
use crate::path::Waiter;
use parking_lot::{Mutex, RwLock};
use quillmark_ledger::Attempt;
use quillmark_model::{GroupId, NodeId};
use quillmark_proto::Reply;
use quillmark_transactions::Event;
use quillmark_transport::Bulk;
use rustc_hash::FxHashSet;
use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};
use tokio::sync::Notify;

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
    Lost(NodeId),
}

#[derive(Default)]
pub(crate) struct Handle {
    mail: Mutex<Vec<Mail>>,
    pub(super) has_mail: Notify,
    shut: RwLock<FxHashSet<GroupId>>,
    /// Spares plain writes that lock.
    is_any_shut: AtomicBool,
    /// The intents that it has found to be in doubt. Only a revival leaves any.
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

    pub(crate) fn is_shut(&self, group: GroupId) -> bool {
        self.is_any_shut.load(Relaxed) && self.shut.read().contains(&group)
    }

    pub(super) fn set_shut(&self, group: GroupId, is_shut: bool) {
        let mut shut = self.shut.write();
        _ = if is_shut { shut.insert(group) } else { shut.remove(&group) };
        self.is_any_shut.store(!shut.is_empty(), Relaxed);
    }

    pub(super) fn take_mail(&self, empty: &mut Vec<Mail>) {
        mem::swap(&mut *self.mail.lock(), empty);
    }
}
