//! A node's control plane, as one deterministic state machine.
//!
//! The [`ControlPlane`] bootstraps or joins the cluster, keeps the map, watches its neighbours, and
//! tells replicas what they may know through a [`View`]. Replicas have no ticks, so it also decides
//! when each must be reviewed. On the node that leads the metadata group it edits the map as well.
//!
//! It takes [`Event`]s and the time, and returns [`Action`]s. It reads no clock and does no I/O, so
//! a node and a simulator run the same code.

mod advice;
mod backlog;
mod codec;
mod control_plane;
mod error;
mod interface;
mod joining;
mod map;
mod message;
mod metadata;
mod outbox;
mod pacing;
mod rejoin;
mod removals;
mod reviews;
mod timestamp_bound;
mod view;
mod waiting;
mod warnings;

pub use advice::{Notice, notices, objection_to_destroying};
pub use backlog::Backlog;
pub use codec::with_time;
pub use control_plane::ControlPlane;
pub use error::{CommandError, StartError, StopReason};
pub use interface::{Action, Counts, Event, Settings};
pub use joining::incarnations::next_incarnation;
pub use message::Committed;
pub use metadata::job::{Computed, Job};
pub use metadata::layout::{METADATA_ACCOUNT, holds_map};
pub use quillmark_liveness::{
    BackpressureGauge, DiskReport, FrameFilter, GrayFailureReason, Health, LinkQuality, Redials,
    StoreReport,
};
pub use removals::{RemovalAck, RemovalReport, RemovalWatch};
pub use timestamp_bound::timestamp_bound_value;
pub use view::View;
pub use warnings::Warnings;
