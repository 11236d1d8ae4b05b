//! The kinds of fault.

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    Crash,
    CrashSeveral,
    CrashAll,
    /// A crash of all, which one node may not return from.
    PowerCut,
    /// The operator's word about a disk, at any moment.
    Trust,
    Terminate,
    Pause,
    Isolate,
    Split,
    CutLinks,
    CutOneWay,
    ResetLink,
    /// A node gets its heartbeats but no entries, as behind a full queue.
    Starve,
    BadWeather,
    /// For the rest of the storm.
    Limp,
    SlowDisk,
    StallDisk,
    ClockJump,
    /// Of one node's clock, at a start or while it is cut off.
    UnseenClockStep,
    SeveralClocksStep,
    /// A restart on another address.
    Relocate,
    /// Every clock, the clients' too, as when a shared time server goes wrong.
    AllClocksJump,
    LongAbsence,
    FailedMount,
    FailedMounts,
    Wipe,
    Death,
    Rollback,
    PartialRollback,
    /// A rollback of the very next sync, which no peer may have heard of.
    ForgetSync,
    BadCopy,
    /// One of the scenario's kinds of damage, which no read reports.
    Damage,
    /// A second process, on a copy of the disk.
    Clone,
}

impl Fault {
    /// Some come twice, to be drawn more often.
    pub(crate) const ALL: [Fault; 29] = [
        Fault::Crash,
        Fault::Crash,
        Fault::CrashSeveral,
        Fault::CrashAll,
        Fault::Terminate,
        Fault::Pause,
        Fault::Pause,
        Fault::Isolate,
        Fault::Split,
        Fault::CutLinks,
        Fault::CutOneWay,
        Fault::ResetLink,
        Fault::Starve,
        Fault::BadWeather,
        Fault::BadWeather,
        Fault::SlowDisk,
        Fault::StallDisk,
        Fault::ClockJump,
        Fault::Relocate,
        Fault::AllClocksJump,
        Fault::LongAbsence,
        Fault::FailedMount,
        Fault::FailedMounts,
        Fault::Wipe,
        Fault::Death,
        Fault::Rollback,
        Fault::PartialRollback,
        Fault::ForgetSync,
        Fault::Clone,
    ];

    /// Those that recovery is most about. Every seed has some.
    pub(crate) const GRAVE: [Fault; 9] = [
        Fault::Starve,
        Fault::LongAbsence,
        Fault::LongAbsence,
        Fault::LongAbsence,
        Fault::Rollback,
        Fault::Rollback,
        Fault::FailedMount,
        Fault::Wipe,
        Fault::Crash,
    ];

    pub(crate) fn name(self) -> &'static str {
        match self {
            Fault::Crash => "faults: crash of one",
            Fault::CrashSeveral => "faults: crash of several",
            Fault::CrashAll => "faults: crash of all",
            Fault::PowerCut => "faults: power cut",
            Fault::Trust => "faults: attempt to trust a disk",
            Fault::Terminate => "faults: SIGTERM",
            Fault::Pause => "faults: pause",
            Fault::Isolate | Fault::Split => "faults: full partition",
            Fault::CutLinks => "faults: partial partition",
            Fault::CutOneWay => "faults: one-way partition",
            Fault::ResetLink => "faults: connection reset",
            Fault::BadCopy | Fault::Damage => "faults: attempt on a copy",
            Fault::Starve => "faults: starvation",
            Fault::BadWeather => "faults: loss, delay and duplication",
            Fault::Limp => "faults: limp",
            Fault::SlowDisk => "faults: slow disk",
            Fault::StallDisk => "faults: stalled disk",
            Fault::Relocate => "faults: attempt to relocate",
            Fault::ClockJump => "faults: clock jump",
            Fault::UnseenClockStep => "faults: unseen step of a clock",
            Fault::SeveralClocksStep => "faults: step of several clocks",
            Fault::AllClocksJump => "faults: jump of all clocks",
            Fault::LongAbsence => "faults: attempt at a long absence",
            Fault::FailedMount | Fault::FailedMounts => "faults: attempt on a mount",
            Fault::Clone => "faults: attempt at a clone",
            Fault::Wipe | Fault::Death => "faults: attempt to lose a disk",
            Fault::Rollback | Fault::PartialRollback | Fault::ForgetSync => {
                "faults: attempt at a rollback"
            }
        }
    }
}
