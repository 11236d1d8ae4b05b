//! What there is in a simulation. The files outside this folder say what happens to it.

mod absence;
mod accidents;
mod callers;
mod damage;
mod disaster;
mod event;
mod fault;
mod feed;
mod limp;
mod machine;
mod network;
mod payments;
mod queues;

pub(crate) use absence::Absence;
pub(crate) use accidents::Accidents;
pub(crate) use callers::{Call, Clients, Rescue};
pub(crate) use damage::{Cargo, Damage, Damages};
pub(crate) use disaster::Disaster;
pub(crate) use event::{Event, Step};
pub(crate) use fault::Fault;
pub(crate) use feed::{Consumer, Running};
pub(crate) use limp::Limp;
pub(crate) use machine::{Care, EPOCH, Expirer, Machine, Process, Twin};
pub(crate) use network::{Contents, Network, Packet, Transfer, Weather};
pub(crate) use payments::{CallId, Caller, CoordinatorSeat, Payments, StepCall};
pub(crate) use queues::{ApplierSeat, Job, Log, RECENT_SYNCS, Seat, Spool, Ticket, Waiter};

use crate::event_queue::Micros;
use quillmark_model::GroupId;
use std::collections::VecDeque;

/// When each recent survey was, and how far each group had committed by then.
pub(crate) type Surveys = VecDeque<(Micros, Vec<(GroupId, u64)>)>;
