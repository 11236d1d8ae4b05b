//! A machine, and the process that runs on it.

use super::{ApplierSeat, CoordinatorSeat, Event, Log, Seat, Spool, Ticket};
use crate::{
    disk::Disk,
    event_queue::{Micros, SECOND},
    payments::past::Telling,
};
use quillmark_config::ClusterFile;
use quillmark_control::{BackpressureGauge, ControlPlane, FrameFilter, RemovalAck, View};
use quillmark_ledger::{MemoryData, Thresholds};
use quillmark_model::{
    self as model, CopyId, GroupId, IncarnationId, IncarnationStamp, Moment, NodeId, Stored,
};
use quillmark_replica::Budget;
use quillmark_runtime::expiry::{Permit, Schedule};
use quillmark_time::Aging;
use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    sync::Arc,
};

/// The true wall clock when a simulation begins.
pub(crate) const EPOCH: Micros = 1_800_000_000 * SECOND;

#[derive(Default)]
pub(crate) struct Machine {
    pub(crate) disk: Disk,
    /// Its other disks, which are sound but not mounted.
    pub(crate) shelf: Vec<Disk>,
    pub(crate) backups: Vec<Disk>,
    /// Whether it will forget the next sync that a replica waits for.
    pub(crate) is_doomed: bool,
    pub(crate) is_dead: bool,
    /// What its process has missed during a long pause.
    pub(crate) held: Vec<Event>,
    pub(crate) process: Option<Process>,
    pub(crate) latest_incarnation: Option<IncarnationId>,
    pub(crate) clock_error: i64,
    /// How long a sync takes, and until when.
    pub(crate) slowness: (Micros, Micros),
    pub(crate) stalled_until: Micros,
    /// Until when its appliers wait for reads.
    pub(crate) reads_hang_until: Micros,
    /// How long each of their reads takes, if they are slow.
    pub(crate) read_time: Option<Micros>,
    /// What its disk can hold, unless that is ample.
    pub(crate) disk_bytes: Option<u64>,
    pub(crate) retired: bool,
    /// Whether its map has ever been damaged. The oracle then learns no map from it.
    pub(crate) has_bad_map: bool,
    /// What the build that it starts next can run, if that is another than this one.
    pub(crate) build: Option<quillmark_model::Versions>,
    pub(crate) file: Option<ClusterFile>,
    /// How often its address has changed.
    pub(crate) relocations: u32,
}

pub(crate) struct Process {
    /// All its replicas share one pool, as those of one worker do.
    pub(crate) spares: quillmark_replica::Spares<super::Waiter>,
    pub(crate) incarnation: IncarnationId,
    pub(crate) started_at: Micros,
    /// How many parts in a million its monotonic clock gains.
    pub(crate) drift_ppm: i64,
    pub(crate) paused_until: Micros,
    pub(crate) control_plane: ControlPlane,
    pub(crate) tick_at: Option<Micros>,
    pub(crate) hot_work_taken_at: Option<Micros>,
    pub(crate) frame_filter: Arc<FrameFilter>,
    pub(crate) addresses: BTreeMap<NodeId, String>,
    pub(crate) removal_acks: BTreeMap<NodeId, RemovalAck>,
    pub(crate) view: Option<Arc<View>>,
    /// Whether any of its views has had the cluster clock's write time, which it must then keep.
    pub(crate) has_had_write_time: bool,
    pub(crate) budget: Rc<Budget>,
    pub(crate) gauge: BackpressureGauge,
    pub(crate) data: MemoryData,
    pub(crate) care: BTreeMap<(GroupId, CopyId), Care>,
    pub(crate) unloaded: BTreeMap<GroupId, Stored>,
    /// The groups that were owed a first turn when the first view came.
    pub(crate) loading: Vec<GroupId>,
    pub(crate) replicas: BTreeMap<GroupId, Seat>,
    pub(crate) appliers: BTreeMap<GroupId, ApplierSeat>,
    pub(crate) coordinator: CoordinatorSeat,
    pub(crate) log: Log,
    pub(crate) spool: Spool,
    /// Each node's spooled appends that wait for room here, as they would in a socket.
    pub(crate) unread_appends: BTreeMap<NodeId, VecDeque<(IncarnationStamp, model::Envelope)>>,
    /// Whether spooled entries have arrived since the last report on the disk.
    pub(crate) is_catching_up: bool,
    /// What has yet to be answered, and since when.
    pub(crate) unanswered: BTreeMap<Ticket, Micros>,
    pub(crate) leaving: bool,
    pub(crate) expirer: Expirer,
}

/// The task that expires history.
#[derive(Default)]
pub(crate) struct Expirer {
    pub(crate) schedule: Schedule,
    /// What the round that is under way goes for, and the groups that it has yet to come to.
    pub(crate) round: Option<(Thresholds, Vec<GroupId>)>,
    pub(crate) permit: Option<Permit>,
    /// An edit of the marks, while it waits for `Now`.
    pub(crate) aging: Option<(Aging, Option<Telling>)>,
}

/// What a process knows of a copy that may be damaged.
#[derive(Default)]
pub(crate) struct Care {
    /// Its last proof.
    pub(crate) has_failed: bool,
    pub(crate) stopped_at: Option<Micros>,
    pub(crate) resumed_at: Option<Micros>,
}

/// The one of the two that is paused.
pub(crate) struct Twin {
    pub(crate) identity: model::Disk,
    pub(crate) disk: Disk,
    pub(crate) process: Option<Process>,
    /// What its threads would have done meanwhile.
    pub(crate) held: Vec<Event>,
}

impl Process {
    /// What its monotonic clock shows at that true `time`.
    pub(crate) fn moment_at(&self, time: Micros) -> Moment {
        Moment((time - self.started_at) * self.rate() / SECOND)
    }

    /// The true time at which that reaches `moment`.
    pub(crate) fn time_of(&self, moment: Moment) -> Micros {
        let elapsed = (u128::from(moment.0) * u128::from(SECOND)).div_ceil(self.rate().into());
        self.started_at + elapsed as Micros
    }

    fn rate(&self) -> Micros {
        SECOND.saturating_add_signed(self.drift_ppm)
    }

    pub(crate) fn stamp(&self) -> IncarnationStamp {
        IncarnationStamp {
            incarnation: self.incarnation,
            table_version: self.frame_filter.table_version(),
        }
    }
}

impl Twin {
    pub(crate) fn runs(&self, incarnation: IncarnationId) -> bool {
        self.process.as_ref().is_some_and(|process| process.incarnation == incarnation)
    }
}
