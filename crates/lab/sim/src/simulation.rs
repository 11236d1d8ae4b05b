//! One seed's world, and the loop that runs it.

use crate::{
    Counts,
    event_queue::{EventQueue, Micros},
    oracle::Oracle,
    rescue::Stranded,
    rng::Rng,
    scenario::{
        FIRST_SEED_WITH_BAD_COPIES, FIRST_SEED_WITH_DISASTERS, SEEDS_WITH_A_WITNESS,
        SEEDS_WITH_AGING, SEEDS_WITH_CONSUMERS, SEEDS_WITH_CONSUMERS_AND_LAST_AGENT,
        SEEDS_WITH_DAMAGE, SEEDS_WITH_FIVE_REPLICAS, SEEDS_WITH_LARGE_CLUSTERS,
        SEEDS_WITH_LAST_AGENT, SEEDS_WITH_LAST_AGENT_IN_DISASTERS, SEEDS_WITH_LIMPS,
        SEEDS_WITH_ONE_WRONG_CLOCK, SEEDS_WITH_PAYMENTS, SEEDS_WITH_PAYMENTS_IN_DISASTERS,
        SEEDS_WITH_RULES, SEEDS_WITH_SMALL_DISKS, SEEDS_WITH_STEERED_LEADERS,
        SEEDS_WITH_SURRENDERS, SEEDS_WITH_TRUST, SEEDS_WITH_UNADOPTED_DAMAGE,
        SEEDS_WITH_WRONG_CLOCKS, Scenario,
    },
    world::{
        Absence, Accidents, Call, Clients, Consumer, Damages, Disaster, Event, Machine, Network,
        Payments, Process, Rescue, Surveys, Twin,
    },
};
use quillmark_model::NodeId;
use std::collections::BTreeSet;

/// Far more than any seed needs. Reaching it means that something spins.
const MAX_EVENTS: u64 = 5_000_000;

pub(crate) struct Simulation {
    pub(crate) scenario: Scenario,
    pub(crate) tracing: bool,
    pub(crate) rng: Rng,
    pub(crate) event_queue: EventQueue<Event>,
    pub(crate) network: Network,
    /// Node 1 comes first.
    pub(crate) machines: Vec<Machine>,
    pub(crate) clients: Clients,
    pub(crate) payments: Payments,
    pub(crate) consumers: Vec<Consumer>,
    pub(crate) calls: Vec<Call>,
    pub(crate) oracle: Oracle,
    pub(crate) surveys: Surveys,
    pub(crate) counts: Counts,
    pub(crate) accidents: Accidents,
    pub(crate) absences: Vec<Absence>,
    pub(crate) twin: Option<Twin>,
    pub(crate) rescue: Rescue,
    pub(crate) disaster: Disaster,
    pub(crate) damages: Damages,
    /// Those that go wrong together, once they are chosen.
    pub(crate) wrong_clocks: Vec<NodeId>,
    pub(crate) telling: Option<crate::payments::past::Telling>,
    /// The operator's commands that were accepted, by token.
    pub(crate) accepted: BTreeSet<u64>,
    /// A version of the map that has all of those.
    pub(crate) accepted_by: u64,
    /// When the latest storm ends.
    pub(crate) storm_until: Micros,
    /// Whether the last storm and its lull are behind.
    pub(crate) is_over: bool,
    /// When a replica last did something that an idle cluster would not.
    pub(crate) last_activity: Micros,
    events: u64,
}

impl Simulation {
    pub(crate) fn new(seed: u64, tracing: bool) -> Simulation {
        let mut rng = Rng::new(seed);
        let mut scenario = Scenario::draw(&mut rng);
        if seed >= FIRST_SEED_WITH_DISASTERS {
            scenario.add_disaster();
        } else if seed >= FIRST_SEED_WITH_BAD_COPIES {
            scenario.add_bad_copies();
        }
        if SEEDS_WITH_LARGE_CLUSTERS.contains(&seed) {
            scenario.enlarge(&mut rng);
        }
        if SEEDS_WITH_FIVE_REPLICAS.contains(&seed) {
            scenario.add_five_replicas(&mut rng);
        }
        if SEEDS_WITH_A_WITNESS.contains(&seed) {
            scenario.add_witness(&mut rng);
        }
        if SEEDS_WITH_TRUST.contains(&seed) {
            scenario.add_trust(&mut rng);
        }
        if SEEDS_WITH_SMALL_DISKS.contains(&seed) {
            scenario.add_small_disks();
        }
        if SEEDS_WITH_STEERED_LEADERS.contains(&seed) {
            scenario.add_steered_leaders(&mut rng);
        }
        if SEEDS_WITH_LIMPS.contains(&seed) {
            scenario.add_limps(&mut rng);
        }
        if SEEDS_WITH_SURRENDERS.contains(&seed) {
            scenario.add_surrenders();
        }
        if SEEDS_WITH_DAMAGE.contains(&seed) {
            scenario.add_damage(&mut rng);
        }
        if SEEDS_WITH_UNADOPTED_DAMAGE.contains(&seed) {
            scenario.add_unadopted_damage(&mut rng);
        }
        if SEEDS_WITH_PAYMENTS.contains(&seed) {
            scenario.add_payments(&mut rng);
        }
        if SEEDS_WITH_PAYMENTS_IN_DISASTERS.contains(&seed) {
            scenario.add_payments_to_disaster(&mut rng);
        }
        if SEEDS_WITH_CONSUMERS.contains(&seed) {
            scenario.add_consumers(&mut rng);
        }
        if SEEDS_WITH_ONE_WRONG_CLOCK.contains(&seed) {
            scenario.keep_clocks_right(seed.is_multiple_of(2));
        }
        let has_last_agent = [
            SEEDS_WITH_LAST_AGENT,
            SEEDS_WITH_CONSUMERS_AND_LAST_AGENT,
            SEEDS_WITH_LAST_AGENT_IN_DISASTERS,
        ]
        .iter()
        .any(|it| it.contains(&seed));
        if let Some(trade) = scenario.trade.as_mut().filter(|_| has_last_agent) {
            (trade.last_agent.tasks, trade.last_agent.sharers) = (seed as usize % 2, 0);
        }
        // With so few groups, none would otherwise wait for a permit.
        if seed % 5 == 4 {
            scenario.limits.permits = 1;
        }
        if SEEDS_WITH_AGING.contains(&seed) {
            scenario.add_aging(&mut rng);
        }
        if SEEDS_WITH_WRONG_CLOCKS.contains(&seed) {
            scenario.add_wrong_clocks(&mut rng);
            // That is the most by which NTP slews a clock.
            scenario.drift_ppm = (seed % 2 * 500) as i64;
        }
        // A third have none, and so try the other path harder. Tests pin two more seeds for bugs of that path.
        let has_standing = seed % 3 != 2 && ![170_000_128, 175_000_254].contains(&seed);
        if let Some(trade) = scenario.trade.as_mut().filter(|_| has_standing) {
            trade.add_standing_prepares(&mut rng);
        }
        if SEEDS_WITH_RULES.contains(&seed) {
            scenario.add_rules(seed.is_multiple_of(4));
        }
        let mut oracle = Oracle::default();
        oracle.history.has_only_probes = scenario.trade.is_some();
        oracle.history.has_scans = scenario.has_damage();
        if scenario.has_heritage {
            oracle.bequeath(scenario.groups);
        }
        Simulation {
            scenario,
            tracing,
            rng,
            event_queue: EventQueue::new(),
            network: Network::default(),
            machines: Vec::new(),
            clients: Clients::default(),
            payments: Payments::default(),
            consumers: Vec::new(),
            calls: Vec::new(),
            oracle,
            surveys: Surveys::new(),
            counts: Counts::default(),
            accidents: Accidents::default(),
            absences: Vec::new(),
            twin: None,
            rescue: Rescue::default(),
            disaster: Disaster::default(),
            damages: Damages::default(),
            wrong_clocks: Vec::new(),
            telling: None,
            accepted: BTreeSet::new(),
            accepted_by: 0,
            storm_until: 0,
            is_over: false,
            last_activity: 0,
            events: 0,
        }
    }

    pub(crate) fn run(mut self) -> Counts {
        trace!(self, "{:?}", self.scenario);
        (0..self.scenario.initial_nodes).for_each(|_| self.add_machine());
        self.start_consumers();
        self.event_queue.at(0, Event::Init);
        self.event_queue.at(0, Event::NextOperation);
        self.event_queue.at(self.scenario.faults_begin, Event::NextFault);
        self.event_queue.at(self.scenario.faults_begin, Event::NextCommand);
        self.storm_until = self.scenario.faults_begin;
        self.run_for(self.storm_until);
        for duration in self.scenario.storms.clone() {
            self.run_storm(duration);
            self.run_lull();
        }
        if self.scenario.has_disaster {
            self.check_books();
            self.dismiss_consumers();
        }
        let disaster = if self.scenario.has_disaster { self.run_disaster() } else { Ok(()) };
        let recovered = disaster.and_then(|()| self.recover());
        if let Err(stranded) = recovered {
            self.counts.note(match stranded {
                Stranded::TwoDisks => "seeds: ended with two disks of a group at fault",
                Stranded::BadCopy => "seeds: ended with entries in a bad copy alone",
                Stranded::NoSoundCopy => "seeds: ended with no sound copy that has the writes",
                Stranded::NoCopy => "seeds: ended with a group that has no copy left",
            });
            if stranded != Stranded::NoCopy {
                self.recover_the_rest(stranded);
            } else {
                let empty = self.empty_replicas();
                self.oracle.note_lost_payers(self.scenario.groups, &empty);
            }
        }

        let checked = self.check_books();
        if let Some(trade) = &self.scenario.trade {
            self.oracle.check_legs(self.scenario.groups, &mut self.counts);
            self.oracle.check_audit(&trade.accounts, self.scenario.groups, &mut self.counts);
        }
        if self.scenario.has_disaster && recovered.is_ok() {
            self.repair_books();
        }
        self.counts.merge(checked);
        self.counts.note("seeds");
        self.counts.add("seeds: gave up on a node", u64::from(self.oracle.maps.has_given_up()));
        let is_outvoted = self.oracle.ledger_time.has_only_outvoted_errors();
        self.counts.add("seeds: outvoted all their wrong clocks", u64::from(is_outvoted));
        self.counts.add("events", self.events);
        self.counts.add("virtual milliseconds", self.event_queue.now() / 1_000);
        self.oracle.add_counts(&mut self.counts);
        self.counts
    }

    pub(crate) fn check_books(&mut self) -> Counts {
        let Scenario { trade: Some(trade), groups, .. } = &self.scenario else {
            return Counts::default();
        };
        self.oracle.check_books(&trade.accounts, *groups)
    }

    fn run_storm(&mut self, duration: Micros) {
        trace!(self, "a storm begins");
        self.storm_until = self.event_queue.now() + duration;
        for absence in self.absences.clone() {
            self.maybe_end_in_this_storm(absence, 50);
        }
        self.run_for(duration);
        self.delete_twin();
        self.machines.iter_mut().for_each(|machine| machine.is_doomed = false);
    }

    pub(crate) fn run_for(&mut self, duration: Micros) {
        let limit = self.event_queue.now() + duration;
        while let Some(event) = self.event_queue.next_before(limit) {
            self.events += 1;
            assert!(self.events < MAX_EVENTS, "the cluster spins");
            self.dispatch(event);
            if self.is_survey_due() {
                self.check_health();
                self.review_accidents();
                self.review_clocks();
                self.go_on_telling();
            }
        }
    }

    /// Whether faults, commands and clients are at work.
    pub(crate) fn is_raging(&self) -> bool {
        self.event_queue.now() < self.storm_until
    }

    pub(crate) fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        1..=self.machines.len() as NodeId
    }

    pub(crate) fn any_node(&mut self) -> NodeId {
        self.rng.within(0..self.machines.len() as u64) as NodeId + 1
    }

    pub(crate) fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node as usize - 1]
    }

    pub(crate) fn running(&self, node: NodeId) -> Option<&Process> {
        self.machines.get(node as usize - 1)?.process.as_ref()
    }

    /// The process of a node that is known to be running.
    pub(crate) fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine(node).process.as_mut().expect("the node is running")
    }

    fn dispatch(&mut self, event: Event) {
        if let (Event::Step(_, incarnation, _), Some(twin)) = (&event, &mut self.twin)
            && twin.runs(*incarnation)
        {
            return twin.held.push(event);
        }
        if let Event::Step(node, ..)
        | Event::Arrival { to: node, .. }
        | Event::Attempt(_, node)
        | Event::Order { node, .. } = event
            && let Some(process) = self.running(node)
        {
            let now = self.event_queue.now();
            let stop = self.network.limp_of(node, now).and_then(|it| it.stopped_until(now));
            let paused_until = process.paused_until.max(stop.unwrap_or(0));
            if self.is_frozen(node) {
                return self.machine(node).held.push(event);
            } else if paused_until > now {
                return self.event_queue.at(paused_until, event);
            }
        }
        match event {
            Event::Step(node, incarnation, step) => {
                if self.running(node).is_some_and(|process| process.incarnation == incarnation) {
                    self.step(node, step);
                }
            }
            Event::Arrival { from, to, packet } => self.arrive(from, to, packet),
            Event::Start(node) => self.start(node),
            Event::FollowMove(token) => self.follow_move(token),
            Event::Consume(number) => self.ring_consumer(number),
            Event::Init => self.init(),
            Event::Revive(disk, order) => self.deliver_order(disk, *order),
            Event::Attempt(operation, node) => self.attempt(operation, node),
            Event::Order { number, resends, node } => self.deliver_payment(number, resends, node),
            Event::Backup { number, rounds } => self.go_on_with_backup(number, rounds),
            Event::CorrectClocks => self.set_all_clocks(0),
            Event::Return(absence) => self.end_absence(&absence),
            Event::NextOperation => self.repeat_in_storms(event, Simulation::next_operation),
            Event::NextCommand => self.repeat_in_storms(event, Simulation::next_command),
            Event::NextFault => self.repeat_in_storms(event, Simulation::next_fault),
            _ if !self.is_raging() => {}
            Event::Alternate => self.alternate(),
            Event::Fault(fault, node) => self.inflict(fault, node),
            Event::RollBack(node, copy) => {
                let is_done = self.roll_back(node, *copy);
                self.counts.add("disks: rolled back by one sync", u64::from(is_done));
            }
        }
    }

    fn repeat_in_storms(&mut self, event: Event, act: fn(&mut Simulation)) {
        if self.is_raging() {
            act(self);
        }
        let longest = match event {
            Event::NextOperation => self.scenario.operation_gap,
            Event::NextCommand => self.scenario.command_gap,
            _ => self.scenario.fault_gap,
        };
        if !self.is_over {
            self.event_queue.after(self.rng.within(0..longest), event);
        }
    }
}
