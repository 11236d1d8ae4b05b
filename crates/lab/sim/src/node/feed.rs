//! A node's answers to the feed's questions, and the streams that it runs.

use crate::{
    event_queue::{MILLISECOND, Micros, SECOND},
    simulation::Simulation,
    world::{CallId, Caller, Packet, Running, Step, Ticket, Waiter},
};
use quillmark_feed::{Answer, Call, Question, Refused, Report, read_in_bulk};
use quillmark_ledger::HistoryRpc;
use quillmark_model::{Data, GroupId, NodeId};
use quillmark_runtime::feed::{self as runtime, ReplicaStatus};

impl Simulation {
    pub(crate) fn receive_question(
        &mut self,
        from: NodeId,
        node: NodeId,
        call: CallId,
        question: Question,
    ) {
        if let Question::HistoryRpc { group, history_rpc, heard } = question {
            return self.run_history_rpc(
                node,
                (group, history_rpc, heard),
                Caller::Stream(from, call),
            );
        }
        if let Question::Read { time_ranges, wants_digest } = question {
            let process = self.process(node);
            let (excerpts, _) = read_in_bulk(&time_ranges, wants_digest, |group, time_range| {
                runtime::read(process.view.as_ref()?, &process.data, group, time_range)
            });
            self.counts.add("feed: reads of history", excerpts.len() as u64);
            self.counts.add("feed: reads in bulk", excerpts.iter().flatten().count() as u64);
            return self.carry(node, from, Packet::Answer(call, Answer::Excerpts(excerpts).into()));
        }
        let report = self.report_on_groups(node, &question);
        trace!(self, "node {node} reports to node {from}: {report:?}");
        self.carry(
            node,
            from,
            Packet::Answer(call, report.map_or(Answer::Again(0), Answer::Report).into()),
        );
    }

    pub(crate) fn report_on_groups(&mut self, node: NodeId, question: &Question) -> Option<Report> {
        let process = self.process(node);
        if !process.loading.iter().all(|group| process.replicas[group].has_had_turn) {
            return None;
        }
        self.reach_time(node, question.heard());
        self.wire(node, |io| {
            let replica_status = |group| {
                ReplicaStatus::of(&io.simulation().process(node).replicas.get(&group)?.replica)
            };
            runtime::report(io, question, replica_status, |group| {
                io.simulation().process(node).data.applied(group)
            })
        })
    }

    pub(crate) fn run_history_rpc(
        &mut self,
        node: NodeId,
        (group, history_rpc, heard): (GroupId, HistoryRpc, u64),
        caller: Caller,
    ) {
        trace!(self, "node {node} gets an errand for group {group}: {history_rpc:?}");
        self.counts.note(match history_rpc {
            HistoryRpc::Expire(_) => "feed: expiries",
            HistoryRpc::Read(_) => "feed: reads of history",
            HistoryRpc::Promote(_) => "feed: promotions",
            HistoryRpc::Pass => "feed: entries asked for",
        });
        self.reach_time(node, heard);
        let ticket = self.issue_ticket(caller);
        self.open_ticket(node, Ticket::Client(ticket));
        self.wire(node, |io| {
            runtime::run_history_rpc(io, group, history_rpc, heard, Waiter::Client(ticket))
        });
    }

    /// Makes a stream's calls, and returns when it wants its next turn.
    pub(crate) fn make_calls(&mut self, running: &mut Running) -> Result<Option<Micros>, Refused> {
        let &mut Running { node, ref mut stream, ref cursor, .. } = running;
        let (calls, timer) = self.wire(node, |io| runtime::calls(io, stream, cursor))?;
        for Call { token, question } in calls {
            self.payments.issued += 1;
            let (id, timeout) =
                (self.payments.issued, self.rng.duration(250 * MILLISECOND..5 * SECOND));
            running.calls.insert(id, token);
            self.later(node, timeout, Step::GiveUpQuestion(id));
            self.carry(node, token.node, Packet::Question(id, question.into()));
        }
        Ok(timer.map(|at| self.process(node).time_of(at)))
    }
}
