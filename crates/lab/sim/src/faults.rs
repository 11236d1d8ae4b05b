//! What goes wrong. Any number of faults may overlap, and those that act here end with their storm.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{Absence, Event, Fault, Limp, Packet, Weather},
};
use quillmark_model::NodeId;

impl Simulation {
    pub(crate) fn next_fault(&mut self) {
        let (fault, node) = (self.rng.pick(&self.scenario.faults), self.any_node());
        self.inflict(fault, node);
    }

    /// May bring a fault on a node that is in the middle of a vote, a leader transfer or a move.
    pub(crate) fn tempt_fate(&mut self, node: NodeId) {
        if self.is_raging() && self.rng.percent(self.scenario.ambushes) {
            self.back_up(node);
            let any = self.rng.pick(&self.scenario.faults);
            let fault = self.rng.pick(&[Fault::Crash, Fault::Isolate, any, any]);
            self.event_queue
                .after(self.rng.duration(10..20 * MILLISECOND), Event::Fault(fault, node));
        }
    }

    pub(crate) fn inflict(&mut self, fault: Fault, node: NodeId) {
        if !self.is_awake(node) {
            return;
        }
        let until = self.end_of_fault();
        trace!(self, "fault: {fault:?} at node {node}, until {}", until as f64 / 1e6);
        self.counts.note(fault.name());
        match fault {
            Fault::Crash => self.crash(node),
            Fault::CrashSeveral => self.some_nodes().into_iter().for_each(|node| self.crash(node)),
            Fault::CrashAll => self.nodes().for_each(|node| self.crash(node)),
            Fault::PowerCut => self.cut_power(node),
            Fault::Trust => self.trust_disk(node),
            Fault::Relocate => self.relocate(node),
            Fault::Terminate => self.terminate(node),
            Fault::Pause => {
                // Steps have been put off until the end of any earlier pause.
                let process = self.process(node);
                process.paused_until = process.paused_until.max(until);
            }
            Fault::Isolate => self.separate(&[node], until),
            Fault::Split => {
                let side = self.some_nodes();
                self.separate(&side, until);
            }
            Fault::CutLinks | Fault::CutOneWay => self.cut_links(fault, node, until),
            Fault::ResetLink => {
                let (to, packet) = (self.any_node(), Packet::Reset);
                self.event_queue.after(0, Event::Arrival { from: node, to, packet });
            }
            Fault::Starve => self.network.starved_until[node as usize] = until,
            Fault::BadWeather => self.network.weather = self.draw_weather(until),
            Fault::Limp => self.begin_some_limp(node),
            Fault::SlowDisk => {
                let sync = self.rng.duration(10 * MILLISECOND..400 * MILLISECOND);
                self.machine(node).slowness = (sync, until);
            }
            Fault::StallDisk => self.machine(node).stalled_until = until,
            Fault::ClockJump => {
                let jump = self.rng.duration(10 * MILLISECOND..7_200 * SECOND) as i64;
                self.machine(node).clock_error = self.rng.pick(&[jump, -jump, 0]);
            }
            Fault::UnseenClockStep => self.step_clock_unseen(until),
            Fault::SeveralClocksStep => self.step_several_clocks(until),
            Fault::AllClocksJump => {
                let jump = self.rng.duration(60 * SECOND..400 * 86_400 * SECOND) as i64;
                let error = self.rng.pick(&[jump, jump, -jump]);
                self.set_all_clocks(error);
                self.event_queue.at(until, Event::CorrectClocks);
            }
            Fault::LongAbsence => self.begin_some_absence(node),
            Fault::FailedMount => self.fail_some_mount(node),
            Fault::FailedMounts => {
                [node, self.any_node()].into_iter().for_each(|node| self.fail_some_mount(node));
            }
            Fault::Wipe => drop(self.wipe(node)),
            Fault::Death => self.kill_for_good(node),
            Fault::Rollback => self.restore_some_backup(node),
            Fault::PartialRollback => self.forget_in_part(node),
            Fault::BadCopy => self.damage_some_copy(),
            Fault::Damage => self.inflict_damage(node, until),
            Fault::ForgetSync => self.doom(node),
            Fault::Clone => self.clone_somehow(node),
        }
    }

    pub(crate) fn crash(&mut self, node: NodeId) {
        if self.running(node).is_some() {
            self.halt(node);
            self.end_absence(&Absence::Paused(node));
            let restart = self.end_of_fault();
            self.event_queue.at(restart, Event::Start(node));
        }
    }

    pub(crate) fn set_all_clocks(&mut self, error: i64) {
        self.clients.clock_error = error;
        self.machines.iter_mut().for_each(|machine| machine.clock_error = error);
    }

    fn end_of_fault(&mut self) -> Micros {
        let shortest = self.rng.pick(&[2 * MILLISECOND, 400 * MILLISECOND]);
        (self.event_queue.now() + self.rng.duration(shortest..8 * SECOND)).min(self.storm_until)
    }

    pub(crate) fn some_nodes(&mut self) -> Vec<NodeId> {
        self.nodes().filter(|_| self.rng.percent(45)).collect()
    }

    pub(crate) fn separate(&mut self, side: &[NodeId], until: Micros) {
        for other in self.nodes().filter(|other| !side.contains(other)) {
            for &node in side {
                self.network.cut(node, other, until);
                self.network.cut(other, node, until);
            }
        }
    }

    fn cut_links(&mut self, fault: Fault, node: NodeId, until: Micros) {
        let outwards = self.rng.percent(50);
        for other in self.some_nodes() {
            trace!(self, "  cuts {node} and {other}, outwards {outwards}");
            if fault == Fault::CutLinks || outwards {
                self.network.cut(node, other, until);
            }
            if fault == Fault::CutLinks || !outwards {
                self.network.cut(other, node, until);
            }
        }
    }

    /// Mostly one at a time, since only one that stands out is made to give way.
    fn begin_some_limp(&mut self, node: NodeId) {
        let now = self.event_queue.now();
        if self.nodes().all(|it| self.network.limp_of(it, now).is_none()) || self.rng.percent(5) {
            let limp = if self.rng.percent(40) { Limp::FLAPS } else { self.rng.pick(&Limp::ALL) };
            self.network.limps[node as usize] = Some((limp, self.storm_until));
        }
    }

    fn draw_weather(&mut self, until: Micros) -> Weather {
        Weather {
            loss: self.rng.pick(&[0, 5, 20, 50]),
            duplication: self.rng.pick(&[0, 10, 40]),
            straggling: self.rng.pick(&[0, 10, 60]),
            spares_notes: self.rng.percent(50),
            until,
        }
    }
}
