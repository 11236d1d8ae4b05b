//! Where an admitted request enters its group's mailbox, and where its reply leaves.

use crate::Node;
use quillmark_coordinator::Event;
use quillmark_gateway::Ticket;
use quillmark_model::{GroupId, World};
use quillmark_proto::{Refusal, Reply, Request};
use quillmark_replica::{Input, redirect};

/// Queueing a request is cheap whatever its size. The work is paced when it is proposed.
const REQUEST_COST: u32 = 256;

/// Whoever waits for a request's reply.
pub(crate) enum Waiter {
    Client(Ticket),
    /// The coordinator, using the directory.
    Coordinator(u64),
}

impl Node {
    /// The gateway's credits bound how many requests can be in the mailboxes.
    pub(crate) fn submit(&self, group: GroupId, request: Request, waiter: Waiter) {
        match self.view.load().as_deref() {
            Some(view) if view.own_replica(group).is_some() => {
                // A backlogged group is paced anyway, so its requests need not each wake a worker.
                let backlogged = matches!(&waiter, Waiter::Client(ticket) if ticket.backlogged());
                let input = Input::Request(Box::new(request), waiter);
                match backlogged {
                    true => self.replicas.delivery().send_unhurried(group, input, REQUEST_COST),
                    false => self.replicas.send(group, input, REQUEST_COST),
                }
            }
            Some(view) => self.reply(waiter, redirect(view, group).into()),
            None => self.reply(waiter, Refusal::not_leader(0).into()),
        }
    }

    pub(crate) fn reply(&self, waiter: Waiter, reply: Reply) {
        match waiter {
            Waiter::Client(ticket) => ticket.reply(reply),
            Waiter::Coordinator(token) => self.control.tell(Event::DirectoryReply { token, reply }),
        }
    }
}
