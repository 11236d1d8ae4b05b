//! Backups that are cuts. Each group is read whenever some copy can give it, amid all the faults.

use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::{Cargo, EPOCH, Event, Waiter},
};
use quillmark_feed::{Question, Report, is_closed};
use quillmark_ledger::{CutReader, GroupSurvey, Head, Totals};
use quillmark_model::{Applied, Data, GroupId, NodeId};
use quillmark_proto::{
    Cut,
    rules::{BALANCE, RULES},
};
use quillmark_runtime::cuts::barrier;
use std::collections::BTreeMap;

type Reports = BTreeMap<NodeId, Report>;

const ROUNDS: u8 = 12;

impl Simulation {
    /// Returns its number.
    pub(crate) fn begin_backup(&mut self, time: u64) -> usize {
        let number = self.oracle.books.begin_backup(time, self.scenario.groups);
        self.go_on_with_backup(number, ROUNDS);
        number
    }

    pub(crate) fn go_on_with_backup(&mut self, number: usize, rounds: u8) {
        let (time, lacking) = self.oracle.books.backup_lacks(number);
        for &group in &lacking {
            let leader = self.guess_leader(group);
            // Where nodes make closed timestamps, some rounds rest on those alone.
            let uses_closed_timestamps = self.scenario.consumers > 0 && self.rng.percent(70);
            if !uses_closed_timestamps {
                self.make_barrier(leader, group, time);
            }
            let holders =
                Vec::from_iter(self.nodes().filter(|&it| self.describe_copy(it, group).is_some()));
            let reports = self.ask_for_closed_timestamps(
                if uses_closed_timestamps { &holders } else { &[] },
                group,
                time,
            );
            let node = self.rng.pick_from(holders.into_iter());
            // Three tries leave four in five rounds with a sound reading, so damage costs few backups their end.
            let tries = if self.damages.in_transit.is_empty() { 1 } else { 3 };
            let read = |_| self.read_cut(node?, group, time, &reports);
            if let Some(records) = (0..tries).find_map(read) {
                self.oracle.books.add_to_backup(number, group, records);
            }
        }
        if let Some(rounds) = rounds.checked_sub(1).filter(|_| !lacking.is_empty()) {
            let delay = self.rng.duration(MILLISECOND..2 * SECOND);
            self.event_queue.after(delay, Event::Backup { number, rounds });
        }
    }

    fn ask_for_closed_timestamps(
        &mut self,
        nodes: &[NodeId],
        group: GroupId,
        heard: u64,
    ) -> Reports {
        let question = Question::Close { groups: vec![group], heard };
        let ask = |&node| {
            let answers = self.is_awake(node) && !self.is_ghost(node) && self.rng.percent(80);
            Some((node, answers.then(|| self.report_on_groups(node, &question))??))
        };
        nodes.iter().filter_map(ask).collect()
    }

    fn make_barrier(&mut self, node: NodeId, group: GroupId, time: u64) {
        if self.is_awake(node) && !self.is_ghost(node) {
            self.reach_time(node, time);
            let stored = self.process(node).data.applied(group);
            let (deadline, waiter) =
                (EPOCH + self.event_queue.now() + SECOND, Waiter::Local(Box::new(drop)));
            self.wire(node, |io| barrier(io, (group, stored.as_ref()), time, deadline, waiter));
        }
    }

    fn read_cut(
        &mut self,
        node: NodeId,
        group: GroupId,
        time: u64,
        reports: &Reports,
    ) -> Option<Vec<crate::oracle::Record>> {
        let (mut applied, mut contents) = self.read_copy(node, group)?;
        let is_closed = is_closed(reports, group, &applied, time);
        // Few cuts fall within a spell of damage, so after the first any reading may go wrong.
        let is_flaky = !self.damages.in_transit.is_empty();
        if self.strikes(node, Cargo::Snapshot) || is_flaky && self.rng.percent(60) {
            self.damage_reading(node, group, &mut applied, &mut contents);
        }
        let mut head = Head::of(&applied).filter(Head::is_whole)?;
        if is_closed && head.final_through < time {
            self.counts.note("cuts: readings by closings");
            head.final_through = time;
        }
        let reader =
            CutReader::new(head, Cut { time, history_after: Some(0), ..Cut::default() }).ok()?;
        let records = reader.read_whole(&contents);
        self.counts.note(match records {
            None => "cuts: readings that failed their proof",
            Some(_) if head.has_unfinalized => "cuts: readings beside unsettled changes",
            Some(_) if head.has_changed_after(time) => "cuts: readings that undid changes",
            Some(_) => "cuts: other readings",
        });
        if let Some(records) = records.as_ref().filter(|_| self.scenario.damages.is_empty()) {
            self.check_survey((node, group), (&applied, is_closed), time, records);
        }
        records
    }

    /// A survey of the same copy must find the balances that its cut has, in the same currencies.
    fn check_survey(
        &mut self,
        (node, group): (NodeId, GroupId),
        (applied, is_closed): (&Applied, bool),
        time: u64,
        records: &[crate::oracle::Record],
    ) {
        let mut due = Totals::default();
        let counted =
            records.iter().filter(|it| it[1] == BALANCE).try_for_each(|[account, _, value]| {
                let rules = records.iter().find(|it| it[0] == account && it[1] == RULES);
                due.count(value, rules.map(|it| &it[2][..]))
            });
        let cut = Cut { time, only_key: Some(BALANCE.into()), ..Cut::default() };
        let found = GroupSurvey::new(&self.process(node).data, group, &cut).run(applied, is_closed);
        assert_eq!(
            found.map(|it| it.sums),
            counted.map(|()| due.to_sums()),
            "a survey of group {group} differs from its cut"
        );
        self.counts.note("cuts: surveys");
    }
}
