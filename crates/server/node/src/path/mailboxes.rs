//! The mailboxes of the two schedulers.

use quillmark_replica::{Applier, Input, Replica, Task};
use quillmark_scheduler::Router;

pub(crate) type Waiter = quillmark_runtime::Waiter<quillmark_gateway::Ticket>;

/// Every replica's mailbox.
pub(crate) type Mailboxes = Router<Replica<Waiter>, Input<Waiter>>;

/// Every applier's mailbox.
pub(crate) type Appliers = Router<Applier, Task>;
