//! What a seed fixes for its whole run.
//!
//! Each seed has only some kinds of fault, drawn independently, so that any may meet any other. With
//! all of them at once a cluster would seldom get far enough to go wrong.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    payments::Trade,
    rng::Rng,
    space::GROUP_BYTES,
    world::{Damage, Fault},
    wrong_clocks::WrongClocks,
};
use quillmark_config::{ClusterFile, NodeEntry};
use quillmark_ledger::Flaw;
use quillmark_model::{GroupId, METADATA_GROUP, NodeId};
use quillmark_replica::Limits;
use std::{collections::BTreeMap, ops::Range};

pub(crate) const MAX_NODES: NodeId = 21;

#[derive(Debug)]
pub(crate) struct Scenario {
    pub(crate) initial_nodes: NodeId,
    /// How far the operator lets the cluster grow.
    pub(crate) most_nodes: NodeId,
    /// The node that holds no data, if any. It may be one that has yet to join.
    pub(crate) witness: Option<NodeId>,
    pub(crate) groups: u64,
    pub(crate) replicas: usize,
    pub(crate) zones: Option<NodeId>,
    pub(crate) limits: Limits,
    /// What each node keeps for members that lag. Beyond it they need snapshots.
    pub(crate) spool_bytes: usize,
    /// How long a node may be away before the cluster gives up on it.
    pub(crate) repair_after: Micros,
    pub(crate) faults: Vec<Fault>,
    pub(crate) faults_begin: Micros,
    /// How long each storm lasts.
    pub(crate) storms: Vec<Micros>,
    pub(crate) has_disaster: bool,
    /// Whether the operator trusts the disks that have not gone back in time.
    pub(crate) has_trust: bool,
    /// Whether one node often has no room for a snapshot beside the copy that it would replace.
    pub(crate) has_surrenders: bool,
    /// Whether disks are short of room during the storms.
    pub(crate) has_small_disks: bool,
    /// What one large account takes.
    pub(crate) merchant_bytes: u64,
    /// Whether groups get hot, and the operator names leader zones, during the storms.
    pub(crate) steers_leaders: bool,
    /// What each hot group asks for, in percent of a node's bandwidth.
    pub(crate) hot_demands: BTreeMap<GroupId, u64>,
    /// The kinds of damage, if any.
    pub(crate) damages: Vec<Damage>,
    /// The chance in a hundred that damage does not spare a group's last sound copy.
    pub(crate) ruin: u64,
    /// The chance in a hundred that the scrubber proves a copy in one round.
    pub(crate) scrubbing: u64,
    /// Whether the groups begin with data that has no sums.
    pub(crate) has_heritage: bool,
    /// Whether, during the storms, they are adopted only for the sake of a snapshot, and are damaged before that.
    pub(crate) adopts_late: bool,
    /// Present if the clients make payments.
    pub(crate) trade: Option<Trade>,
    /// How many share the feed among them.
    pub(crate) consumers: u64,
    /// The chance in a hundred that some history expires, each time that clients act.
    pub(crate) expiries: u64,
    /// Whether each node expires history by its own schedule, as the server does.
    pub(crate) ages_history: bool,
    /// Which clocks go wrong together, if any do.
    pub(crate) wrong_clocks: Option<WrongClocks>,
    /// A third of the monotonic clocks gain so many parts in a million, and a third lose as many.
    pub(crate) drift_ppm: i64,
    pub(crate) max_absences: usize,
    /// The longest times between faults, between an operator's commands, and between operations.
    pub(crate) fault_gap: Micros,
    pub(crate) command_gap: Micros,
    pub(crate) operation_gap: Micros,
    /// The chance in a hundred that a delicate moment brings a fault on.
    pub(crate) ambushes: u64,
    /// The longest that a ready thread waits to run, and that an ordinary sync takes.
    pub(crate) scheduling: Micros,
    pub(crate) sync: Micros,
}

/// This seed and all later ones lose several disks at once, and need `quillmark cluster recover`.
pub const FIRST_SEED_WITH_DISASTERS: u64 = 9_000_000_000;
/// These have payments under way when their disks are lost.
pub const SEEDS_WITH_PAYMENTS_IN_DISASTERS: Range<u64> = 9_400_000_000..9_500_000_000;
/// In these seeds with payments in a disaster, coordinators ask the home last, as in
/// [`SEEDS_WITH_LAST_AGENT`].
pub const SEEDS_WITH_LAST_AGENT_IN_DISASTERS: Range<u64> = 9_490_000_000..9_500_000_000;
/// This seed and the later ones before that have copies that go bad.
pub const FIRST_SEED_WITH_BAD_COPIES: u64 = 1_000_000_000;
/// The one node whose copies do, or are surrendered, or whose clock steps unseen.
pub(crate) const VICTIM: NodeId = 1;
/// These seeds have clusters in which a node is not every other's neighbour.
pub const SEEDS_WITH_LARGE_CLUSTERS: Range<u64> = 500_000_000..600_000_000;
/// In these, clients make payments, amid the faults of any of the other ranges.
pub const SEEDS_WITH_PAYMENTS: Range<u64> = 400_000_000..500_000_000;
/// The same, while consumers follow the feed, and history expires.
pub const SEEDS_WITH_CONSUMERS: Range<u64> = 200_000_000..300_000_000;
/// In these seeds with consumers, one clock at most is ever wrong. In even ones it is so at starts and while cut off.
pub const SEEDS_WITH_ONE_WRONG_CLOCK: Range<u64> = 250_000_000..260_000_000;
/// In these seeds with payments, coordinators ask the home last: always in even ones, and else only beside other tasks.
pub const SEEDS_WITH_LAST_AGENT: Range<u64> = 490_000_000..500_000_000;
pub(crate) const SEEDS_WITH_CONSUMERS_AND_LAST_AGENT: Range<u64> = 290_000_000..300_000_000;
/// In these seeds with consumers, nodes expire history as it ages, while one clock is wrong and disks fill up.
pub const SEEDS_WITH_AGING: Range<u64> = 260_000_000..270_000_000;
/// Those with consumers in which accounts have rules and holds.
pub const SEEDS_WITH_RULES: Range<u64> = 270_000_000..280_000_000;
/// In these, the clocks of a zone, a half or a neighbourhood are wrong for minutes, while clients make payments.
pub const SEEDS_WITH_WRONG_CLOCKS: Range<u64> = 170_000_000..180_000_000;
/// In these, groups have five replicas, and two of their disks may be at fault together.
pub const SEEDS_WITH_FIVE_REPLICAS: Range<u64> = 100_000_000..110_000_000;
/// In these, one node is a witness, mostly beside three others.
pub const SEEDS_WITH_A_WITNESS: Range<u64> = 110_000_000..120_000_000;
/// In these, nodes stay away after power cuts, and an operator trusts the other disks.
pub const SEEDS_WITH_TRUST: Range<u64> = 300_000_000..400_000_000;
/// In these, leaderships follow load and leader zones.
pub const SEEDS_WITH_STEERED_LEADERS: Range<u64> = 950_000_000..960_000_000;
/// In these, nodes lose packets, are slow, or keep stopping.
pub const SEEDS_WITH_LIMPS: Range<u64> = 960_000_000..970_000_000;
/// In these, a full node surrenders copies to make room.
pub const SEEDS_WITH_SURRENDERS: Range<u64> = 700_000_000..800_000_000;
/// In these, disks fill up and empty again.
pub const SEEDS_WITH_SMALL_DISKS: Range<u64> = 600_000_000..700_000_000;
/// In these, copies, caches, results and messages are damaged on any node, and no read reports it.
pub const SEEDS_WITH_DAMAGE: Range<u64> = 800_000_000..900_000_000;
/// In these, the same befalls groups that have no sums yet.
pub const SEEDS_WITH_UNADOPTED_DAMAGE: Range<u64> = 900_000_000..950_000_000;

impl Scenario {
    pub(crate) fn add_witness(&mut self, rng: &mut Rng) {
        self.initial_nodes = rng.pick(&[3, 4, 4, 4, 4, 5]);
        self.witness = Some(match self.initial_nodes {
            3 => 4,
            nodes => rng.within(1..u64::from(nodes) + 1) as NodeId,
        });
        self.most_nodes = rng.pick(&[self.initial_nodes.max(4), 6]);
        self.faults.push(Fault::LongAbsence);
        self.add_any_kind(rng);
    }

    pub(crate) fn add_five_replicas(&mut self, rng: &mut Rng) {
        (self.replicas, self.initial_nodes) = (5, rng.pick(&[5, 5, 6, 6, 7, 7, 7, 10]));
        self.most_nodes = self.initial_nodes.max(7);
        self.zones = rng.pick(&[None, None, Some(3), Some(5)]);
        self.max_absences = rng.pick(&[2, 2, 3]);
        self.faults.extend([Fault::LongAbsence, rng.pick(&Fault::GRAVE)]);
        self.add_any_kind(rng);
    }

    /// Half the seeds stay as they are, and the others get what some other range has.
    fn add_any_kind(&mut self, rng: &mut Rng) {
        match rng.within(0..12) {
            0 | 1 => self.add_payments(rng),
            2 => self.add_consumers(rng),
            3 => self.add_damage(rng),
            4 => self.add_disaster(),
            5 => self.add_trust(rng),
            _ => {}
        }
    }

    pub(crate) fn add_unadopted_damage(&mut self, rng: &mut Rng) {
        self.damages = Damage::ALL.into_iter().filter(|_| rng.percent(30)).collect();
        self.damages.push(Damage::Record);
        (self.has_heritage, self.adopts_late) = (true, true);
        self.add_laggards();
        self.faults.extend(vec![Fault::Damage; self.faults.len() / 2]);
        self.fault_gap /= 2;
    }

    pub(crate) fn add_payments_to_disaster(&mut self, rng: &mut Rng) {
        self.groups += 1;
        self.operation_gap = rng.pick(&[30, 60, 150]) * MILLISECOND;
        self.storms = vec![SECOND];
        self.trade = Some(Trade::draw(rng));
    }

    pub(crate) fn add_payments(&mut self, rng: &mut Rng) {
        self.groups += 1;
        self.operation_gap = rng.pick(&[150, 400, 400, 1_000]) * MILLISECOND;
        match rng.within(0..12) {
            0 | 1 => self.add_damage(rng),
            2 => self.add_small_disks(),
            3 => self.add_surrenders(),
            4 => self.add_bad_copies(),
            5 => self.add_disaster(),
            6 => self.enlarge(rng),
            // Leaders come and go, and little else goes wrong, so that many payments get far.
            7..10 => {
                use Fault::*;
                self.faults = vec![
                    Pause,
                    Pause,
                    Isolate,
                    SlowDisk,
                    Terminate,
                    Crash,
                    ClockJump,
                    Rollback,
                    AllClocksJump,
                ];
                (self.limits, self.fault_gap, self.ambushes) = (Limits::default(), 4 * SECOND, 2);
                (self.scheduling, self.sync) = (100, 500);
            }
            _ => {}
        }
        self.trade = Some(Trade::draw(rng));
        // Drawn so that each seed keeps the faults that it was found with.
        rng.percent(50);
    }

    pub(crate) fn add_consumers(&mut self, rng: &mut Rng) {
        self.add_payments(rng);
        (self.consumers, self.expiries) = (rng.pick(&[1, 1, 2, 3]), rng.pick(&[0, 3, 15]));
        self.limits.recent_bytes = rng.pick(&[0, 1 << 10, 1 << 20, 1 << 20]);
    }

    /// With `has_last_agent`, homes are asked last.
    pub(crate) fn add_rules(&mut self, has_last_agent: bool) {
        let trade = self.trade.as_mut().expect("it has payments");
        trade.add_rules();
        if has_last_agent {
            (trade.last_agent.tasks, trade.last_agent.sharers) = (0, 0);
        }
    }

    pub(crate) fn keep_clocks_right(&mut self, but_for_one: bool) {
        use Fault::*;
        self.faults.retain(|fault| ![ClockJump, AllClocksJump].contains(fault));
        let fault = if but_for_one { UnseenClockStep } else { Crash };
        self.faults.extend(vec![fault; 1 + self.faults.len() / 3]);
        self.trade.iter_mut().for_each(|trade| trade.leaps = 0);
    }

    pub(crate) fn add_wrong_clocks(&mut self, rng: &mut Rng) {
        use WrongClocks::*;
        let wrong = *self.wrong_clocks.insert(rng.pick(&[Zone, Half, Neighbourhood]));
        if matches!(wrong, Neighbourhood) || rng.percent(25) {
            self.enlarge(rng);
        }
        if rng.percent(25) {
            self.add_trust(rng);
        }
        // A leap of ledger time hides wrong dates, but shows a leader that has not heard of it.
        self.trade.insert(Trade::draw(rng)).leaps = rng.pick(&[0, 0, 0, 50]);
        self.faults.retain(|fault| ![Fault::ClockJump, Fault::AllClocksJump].contains(fault));
        self.faults.extend([Fault::LongAbsence, Fault::Pause]);
        self.faults.extend(vec![Fault::SeveralClocksStep; self.faults.len()]);
        (self.groups, self.storms) = (self.groups + 1, vec![90 * SECOND]);
        (self.fault_gap, self.command_gap) = (12 * SECOND, 20 * SECOND);
        (self.operation_gap, self.ambushes) = (400 * MILLISECOND, 0);
    }

    pub(crate) fn add_trust(&mut self, rng: &mut Rng) {
        use Fault::*;
        if rng.percent(10) {
            self.enlarge(rng);
        }
        self.faults.extend([PowerCut, PowerCut, Trust, Rollback, Starve]);
        self.has_trust = true;
    }

    pub(crate) fn add_aging(&mut self, rng: &mut Rng) {
        self.keep_clocks_right(true);
        (self.ages_history, self.expiries) = (true, 0);
        self.has_small_disks |= rng.percent(30);
        self.storms[0] += 10 * SECOND;
    }

    pub(crate) fn add_steered_leaders(&mut self, rng: &mut Rng) {
        self.steers_leaders = true;
        self.groups += 10;
        self.zones = rng.pick(&[None, Some(2), Some(3)]);
        // Groups must be hot for some seconds before they are spread.
        self.storms[0] += 15 * SECOND;
    }

    pub(crate) fn add_limps(&mut self, rng: &mut Rng) {
        if rng.percent(10) {
            self.enlarge(rng);
        }
        self.faults.extend(vec![Fault::Limp; self.faults.len()]);
        // A node must stand out for some seconds before it gives way.
        self.storms[0] += 15 * SECOND;
        (self.scheduling, self.fault_gap) = (100, self.fault_gap.max(1_500 * MILLISECOND));
    }

    pub(crate) fn add_small_disks(&mut self) {
        self.has_small_disks = true;
        self.groups += 4;
        self.merchant_bytes = self.groups * GROUP_BYTES;
    }

    pub(crate) fn add_damage(&mut self, rng: &mut Rng) {
        let share = rng.pick(&[20, 50, 100]);
        self.damages = Damage::ALL.into_iter().filter(|_| rng.percent(share)).collect();
        self.damages.push(rng.pick(&Damage::ALL));
        self.ruin = rng.pick(&[0, 0, 0, 20]);
        self.scrubbing = rng.pick(&[0, 0, 5, 50]);
        match rng.within(0..10) {
            0 => self.add_surrenders(),
            1 => self.has_heritage = true,
            2 => {
                self.add_disaster();
                // A sole survivor has no second copy to ask, and can only see past its caches.
                self.damages = [Flaw::Filter, Flaw::Cache].map(Damage::Store).into();
            }
            _ => {}
        }
        let weight = rng.pick(&[1, 2, 4]) * self.faults.len() / 2;
        self.faults.extend(vec![Fault::Damage; weight]);
        self.fault_gap /= 2;
    }

    pub(crate) fn add_surrenders(&mut self) {
        self.add_laggards();
        self.has_surrenders = true;
    }

    /// Only a member that lags beyond the log and the spool gets a snapshot in place of its copy.
    fn add_laggards(&mut self) {
        self.faults.extend([Fault::Crash, Fault::Isolate, Fault::Starve]);
        (self.spool_bytes, self.limits.group_log_bytes) = (0, 500);
        self.operation_gap = self.operation_gap.min(100 * MILLISECOND);
    }

    pub(crate) fn add_bad_copies(&mut self) {
        use Fault::*;
        self.faults.extend([BadCopy, BadCopy, BadCopy, Crash, Starve]);
    }

    /// The disaster brings its own lost disks and old copies, and the other faults all pass.
    pub(crate) fn add_disaster(&mut self) {
        use Fault::*;
        let lasting = [
            LongAbsence,
            FailedMount,
            FailedMounts,
            Wipe,
            Death,
            Rollback,
            PartialRollback,
            ForgetSync,
            Clone,
        ];
        self.faults
            .retain(|fault| !lasting.contains(fault) && ![BadCopy, Relocate].contains(fault));
        self.faults.extend([Crash, Starve]);
        self.storms.truncate(1);
        self.has_disaster = true;
    }

    pub(crate) fn draw(rng: &mut Rng) -> Scenario {
        let faults_begin = rng.pick(&[0, SECOND, SECOND, SECOND]);
        let repair_after = rng.within(2 * SECOND..6 * SECOND);
        let share = rng.pick(&[0, 15, 50, 50]);
        let mut faults: Vec<_> = Fault::ALL.into_iter().filter(|_| rng.percent(share)).collect();
        faults.extend([rng.pick(&Fault::ALL), rng.pick(&Fault::GRAVE), rng.pick(&Fault::GRAVE)]);
        if rng.percent(25) {
            faults.extend([Fault::ForgetSync; 6]);
        }
        Scenario {
            initial_nodes: rng.pick(&[3, 3, 4, 4, 4, 5, 5, 6, 7]),
            most_nodes: 7,
            witness: None,
            replicas: 3,
            groups: rng.within(1..7),
            zones: rng.pick(&[None, None, None, Some(2), Some(3)]),
            limits: draw_limits(rng),
            repair_after: rng.pick(&[repair_after, 3 * repair_after, 60 * SECOND]),
            faults,
            faults_begin,
            storms: (0..rng.within(1..5)).map(|_| rng.within(2 * SECOND..12 * SECOND)).collect(),
            has_disaster: false,
            has_trust: false,
            has_surrenders: false,
            has_small_disks: false,
            merchant_bytes: 0,
            steers_leaders: false,
            hot_demands: BTreeMap::new(),
            damages: Vec::new(),
            ruin: 0,
            has_heritage: false,
            adopts_late: false,
            scrubbing: 0,
            trade: None,
            consumers: 0,
            expiries: 0,
            ages_history: false,
            wrong_clocks: None,
            drift_ppm: 0,
            max_absences: rng.pick(&[1, 1, 2, 3]),
            fault_gap: rng.pick(&[400 * MILLISECOND, 1500 * MILLISECOND, 4 * SECOND]),
            command_gap: rng.pick(&[300 * MILLISECOND, 2 * SECOND, 10 * SECOND]),
            operation_gap: rng.pick(&[30, 100, 400, 3_000]) * MILLISECOND,
            ambushes: rng.pick(&[0, 0, 2, 10, 30]),
            scheduling: rng.pick(&[100, 2 * MILLISECOND, 30 * MILLISECOND]),
            sync: rng.pick(&[500, 5 * MILLISECOND, 30 * MILLISECOND]),
            spool_bytes: rng.pick(&[0, 1 << 10, 16 << 10, 1 << 20]),
        }
    }

    pub(crate) fn enlarge(&mut self, rng: &mut Rng) {
        self.initial_nodes = rng.pick(&[8, 8, 9, 10, 10, 12, 12, 14, 16]);
        self.most_nodes = self.initial_nodes + 2;
        self.groups = rng.within(3..20);
        self.zones = rng.pick(&[None, Some(2), Some(3), Some(3)]);
        self.max_absences = rng.pick(&[1, 2, 3, 5]);
    }

    pub(crate) fn has_damage(&self) -> bool {
        !self.damages.is_empty()
    }

    pub(crate) fn is_large(&self) -> bool {
        self.most_nodes > 7
    }

    /// The data groups, and then the metadata group.
    pub(crate) fn all_groups(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.groups).chain([METADATA_GROUP])
    }

    /// An initial node's file lists the initial nodes, and a later node's lists all up to itself.
    pub(crate) fn file_of(&self, node: NodeId) -> ClusterFile {
        let entry = |id| NodeEntry {
            id,
            client: format!("node{id}:1"),
            peer: format!("node{id}:2"),
            zone: self.zones.map(|zones| format!("zone{}", id % zones)),
            witness: self.witness == Some(id),
        };
        let nodes = (1..=node.max(self.initial_nodes)).map(entry).collect();
        ClusterFile { groups: self.groups, replicas: self.replicas, nodes }
    }
}

fn draw_limits(rng: &mut Rng) -> Limits {
    let entry_bytes = rng.pick(&[8 << 10, 64 << 10, 16 << 20]);
    Limits {
        index_bytes: entry_bytes / 16,
        group_log_bytes: rng.pick(&[500, 4 << 10, 1 << 20]).min(entry_bytes / 10),
        retained_bytes: entry_bytes * rng.pick(&[1, 6]) / 8,
        entry_bytes,
        hot_bytes_per_second: rng.pick(&[100_000, 26_000_000]),
        recent_bytes: 0,
        ..Limits::default()
    }
}
