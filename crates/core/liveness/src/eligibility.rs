//! A node's own judgement of whether it is eligible to lead.

use crate::{
    ReadTimes, SETTLING, SLOW_FACTOR, client_port::ClientPort, gray_failure::GrayFailureDetector,
};
use quillmark_model::{LeaderEligibility, Moment};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A write that has waited this long means that the log has stalled.
const STALL: Duration = Duration::from_millis(700);
/// Unless it has waited for fewer syncs than this, at the pace of the recent ones. A disk that is
/// merely slow must keep its vote: elections would only write more, and make others look stalled too.
const STALL_SYNCS: u32 = 3;
/// However slow they have been.
pub(crate) const LONGEST_STALL: Duration = Duration::from_secs(10);
/// Syncs faster than this are never slow, however fast the peers' are.
const SLOW_SYNC: Duration = Duration::from_millis(8);
/// How long syncs or reads must stay slow before leaderships are given up.
const SLOW_FOR: Duration = Duration::from_secs(2);
/// How long they must then stay good. Giving up load makes a disk look better, so this is long.
const GOOD_FOR: Duration = Duration::from_secs(20);
/// How long the state store must keep up again before the node leads.
const RELIEVED_FOR: Duration = Duration::from_secs(5);
/// A node leads nothing for [`GOOD_FOR`] after a group has made no progress under it. Only leading shows
/// whether that is over, so the time doubles, up to this often, when it soon happens again.
const RELAPSE_DOUBLINGS: u8 = 4;
const RELAPSE_WITHIN: Duration = Duration::from_secs(60);

/// The state of the local log.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct DiskReport {
    /// How long the oldest write that is not yet synced has waited since the last sync ended. Zero if there is none.
    pub oldest_unsynced: Duration,
    /// How long recent syncs took.
    pub recent_sync: Duration,
    /// And recent reads of the state store.
    pub reads: ReadTimes,
    /// The delay that stands in the apply pool.
    pub backlog: Duration,
    /// Whether the disk is too full to take more data.
    pub is_full: bool,
    /// Whether it has taken entries that it had missed since the last report, or has yet to read its filters.
    pub is_catching_up: bool,
    /// Whether the state store does not keep up. The log may be sound, so the node still votes.
    pub is_store_strained: bool,
    /// Whether that has gone so far that the node can answer nothing.
    pub is_store_stalled: bool,
    /// Whether a leader here has given way for lack of progress since the last report.
    pub has_given_way: bool,
}

impl DiskReport {
    /// How slow the disk is, as its neighbours are told.
    pub(crate) fn latency(&self) -> Duration {
        self.recent_sync.max(self.reads.longest)
    }
}

/// What the operator wants of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Duty {
    Serving,
    Drained,
    Leaving,
}

/// What a node says of itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum ReportedEligibility {
    Fit,
    Settling,
    Drained,
    Slow,
    Leaving,
    Stalled,
    WrongClock,
    Limping,
}

impl ReportedEligibility {
    /// `None` for a node that counts as absent.
    pub(crate) fn leader_eligibility(self) -> Option<LeaderEligibility> {
        match self {
            ReportedEligibility::Fit => Some(LeaderEligibility::Eligible),
            ReportedEligibility::Settling => Some(LeaderEligibility::Settling),
            ReportedEligibility::Drained
            | ReportedEligibility::Slow
            | ReportedEligibility::Leaving
            | ReportedEligibility::WrongClock
            | ReportedEligibility::Limping => Some(LeaderEligibility::Unwilling),
            ReportedEligibility::Stalled => None,
        }
    }
}

/// Whether syncs that take `time` are slow beside those that take `other`.
pub(crate) fn lags(time: Duration, other: Duration) -> bool {
    time > SLOW_SYNC && time > other.saturating_mul(SLOW_FACTOR)
}

/// Everything that decides this node's [`ReportedEligibility`].
#[derive(Debug)]
pub(crate) struct Condition {
    pub(crate) duty: Duty,
    pub(crate) disk: DiskReport,
    pub(crate) is_clock_wrong: bool,
    pub(crate) client_port: ClientPort,
    pub(crate) gray_failure: GrayFailureDetector,
    lagging_since: Option<Moment>,
    slow_until: Moment,
    reads_wait_since: Option<Moment>,
    slow_to_read_until: Moment,
    settling_until: Moment,
    /// Until when it last stood back for lack of progress, and how often that time had doubled.
    stood_back: Option<(Moment, u8)>,
}

impl Condition {
    pub(crate) fn new() -> Condition {
        Condition {
            duty: Duty::Serving,
            disk: DiskReport::default(),
            is_clock_wrong: false,
            client_port: ClientPort::default(),
            gray_failure: GrayFailureDetector::default(),
            lagging_since: None,
            slow_until: Moment(0),
            reads_wait_since: None,
            slow_to_read_until: Moment(0),
            settling_until: Moment(0),
            stood_back: None,
        }
    }

    /// Takes in the disk's state, beside the median latency of the peers that are present.
    pub(crate) fn observe(&mut self, disk: DiskReport, peers: Option<Duration>, now: Moment) {
        self.disk = disk;
        // A group that it led would wait behind that work.
        if disk.is_catching_up {
            self.unsettle(now);
        }
        if disk.is_store_strained {
            self.slow_until = self.slow_until.max(now + RELIEVED_FOR);
        }
        // Requests miss their deadlines behind such reads, whatever the neighbours' disks do.
        self.reads_wait_since =
            (!disk.reads.usual.is_zero()).then(|| self.reads_wait_since.unwrap_or(now));
        let keep_waiting = self.reads_wait_since.is_some_and(|since| now - since >= SLOW_FOR);
        // The backpressure of an overdue read ends with it, and the next may be as slow.
        if keep_waiting || disk.reads.is_overdue {
            self.slow_to_read_until = now + GOOD_FOR;
        }
        if disk.has_given_way && self.stood_back.is_none_or(|(until, _)| until <= now) {
            let recent = self.stood_back.filter(|&(until, _)| now - until < RELAPSE_WITHIN);
            let doublings = recent.map_or(0, |(_, it)| RELAPSE_DOUBLINGS.min(it + 1));
            let until = now + GOOD_FOR * (1 << doublings);
            self.stood_back = Some((until, doublings));
            self.slow_until = self.slow_until.max(until);
        }
        let [syncs_lag, reads_lag] = [disk.recent_sync, disk.reads.usual]
            .map(|time| peers.is_some_and(|median| lags(time, median)));
        let lagging = syncs_lag || reads_lag;
        self.lagging_since = lagging.then(|| self.lagging_since.unwrap_or(now));
        if self.lagging_since.is_some_and(|since| now - since >= SLOW_FOR || self.stall() > STALL) {
            self.slow_until = self.slow_until.max(now + GOOD_FOR);
            if reads_lag {
                self.slow_to_read_until = now + GOOD_FOR;
            }
        }
    }

    /// Whether its reads have lately been slow. It may still lead, if most neighbours' are too.
    pub(crate) fn is_slow_to_read(&self, now: Moment) -> bool {
        now < self.slow_to_read_until
    }

    /// Notes that the node has only just come back.
    pub(crate) fn unsettle(&mut self, now: Moment) {
        self.settling_until = now + SETTLING;
    }

    /// Whether to keep syncing, so that an idle disk is not judged by its last bad sync.
    pub(crate) fn needs_probing(&self, now: Moment) -> bool {
        self.lagging_since.is_some() || now < self.slow_until || self.stall() > STALL
    }

    /// How long a write may wait before the log counts as stalled.
    fn stall(&self) -> Duration {
        self.disk.recent_sync.saturating_mul(STALL_SYNCS).clamp(STALL, LONGEST_STALL)
    }

    pub(crate) fn eligibility(&self, now: Moment) -> ReportedEligibility {
        match self.duty {
            _ if self.disk.oldest_unsynced > self.stall() => ReportedEligibility::Stalled,
            Duty::Leaving => ReportedEligibility::Leaving,
            _ if self.gray_failure.verdict.is_some() => ReportedEligibility::Limping,
            _ if now < self.slow_until => ReportedEligibility::Slow,
            _ if self.is_clock_wrong => ReportedEligibility::WrongClock,
            Duty::Drained => ReportedEligibility::Drained,
            Duty::Serving if self.client_port.is_unreachable => ReportedEligibility::Drained,
            Duty::Serving if now < self.settling_until => ReportedEligibility::Settling,
            Duty::Serving => ReportedEligibility::Fit,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The eligibility in each second, given the node's and its peers' sync times in milliseconds.
    fn judge(seconds: impl IntoIterator<Item = (u64, u64)>) -> Vec<ReportedEligibility> {
        let mut condition = Condition::new();
        let judge = |(second, (own, peers)): (u64, _)| {
            let now = Moment(second * 1_000_000);
            let disk = DiskReport { recent_sync: Duration::from_millis(own), ..condition.disk };
            condition.observe(disk, Some(Duration::from_millis(peers)), now);
            condition.eligibility(now)
        };
        (0_u64..).zip(seconds).map(judge).collect()
    }

    #[test]
    fn a_slow_disk_gives_way_once_and_returns_late() {
        let verdicts = judge([(20, 1); 3].into_iter().chain([(1, 1); 21]));
        assert_eq!(verdicts[..2], [ReportedEligibility::Fit; 2]);
        assert_eq!(verdicts[2..22], [ReportedEligibility::Slow; 20]);
        assert_eq!(verdicts[22..], [ReportedEligibility::Fit; 2]);
    }

    #[test]
    fn a_node_whose_store_is_strained_gives_way_but_stays_present() {
        let mut condition = Condition::new();
        let strained = DiskReport { is_store_strained: true, ..DiskReport::default() };
        condition.observe(strained, None, Moment(0));
        assert_eq!(
            condition.eligibility(Moment(1)).leader_eligibility(),
            Some(LeaderEligibility::Unwilling)
        );
        assert_eq!(condition.eligibility(Moment(0) + RELIEVED_FOR), ReportedEligibility::Fit);
    }

    #[test]
    fn a_log_that_is_slow_has_not_stalled_and_one_that_hangs_has() {
        let judge = |recent_sync, waited, peers| {
            let [recent_sync, oldest_unsynced, peers] =
                [recent_sync, waited, peers].map(Duration::from_millis);
            let mut condition = Condition::new();
            let disk = DiskReport { recent_sync, oldest_unsynced, ..condition.disk };
            condition.observe(disk, Some(peers), Moment(1));
            condition.eligibility(Moment(1))
        };
        assert_eq!(
            [judge(800, 1600, 800), judge(800, 1600, 1)],
            [ReportedEligibility::Fit, ReportedEligibility::Slow]
        );
        let hung = [judge(1, 701, 800), judge(800, 2401, 800), judge(60_000, 10_001, 60_000)];
        assert_eq!(hung, [ReportedEligibility::Stalled; 3]);
    }

    #[test]
    fn blips_and_shared_slowness_are_not_held_against_a_disk() {
        assert!(!judge([(50, 1), (50, 1), (1, 1)].repeat(5)).contains(&ReportedEligibility::Slow));
        assert!(!judge([(25, 20); 9]).contains(&ReportedEligibility::Slow));
        assert!(!judge([(7, 1); 9]).contains(&ReportedEligibility::Slow));
    }
}
