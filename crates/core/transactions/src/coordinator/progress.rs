//! What follows when a task has moved on: its next request, and the turns of those that wait for its room.

use super::CoordinatorState;
use crate::{
    interface::{Action, Token, Turn},
    jobs::Job,
    latches::{Asker, Waiter},
    tasks::{Task, TaskState},
    windows::Arrival,
};
use quillmark_ledger::{Attempt, Step};
use quillmark_model::{GroupId, Moment};

impl<T> CoordinatorState<T> {
    /// [`CoordinatorState::fill_room`] must follow in the same turn.
    pub(super) fn go_on(&mut self, owner: u64, standing: TaskState, turn: &mut Turn<'_, T>) {
        let &mut Job { ref mut task, group, attempt, .. } =
            self.jobs.get_mut(owner).expect("it is under way");
        if let Task::MultiRead(reading) = task
            && !self.read_memory.charge(owner, reading.charge())
        {
            reading.give_up(turn);
        }
        let (now, asker) = (turn.outside.now, Asker::Task(Token { owner, part: 0 }, task.caller()));
        let is_over = matches!(standing, TaskState::Over | TaskState::Followed);
        let awaited = if is_over { 0 } else { task.awaited() };
        self.vacated.extend(self.jobs.recount((owner, awaited), &mut self.windows, now));
        match standing {
            TaskState::Waiting => {}
            TaskState::Queued { bytes, has_begun } => {
                self.read_memory.queue(owner, bytes, has_begun)
            }
            TaskState::Confirming { vote } => {
                self.abort_checks.ask((group, attempt, vote), owner, turn)
            }
            TaskState::Asking(request) => {
                let step = Step::of(&request);
                self.latches.enter(Waiter::new(group, request, step.as_ref(), asker), turn);
            }
            TaskState::Preparing(prepare, votes) => {
                let followed = self.take_followed(group, now);
                let step = match votes {
                    Some(votes) => Step::Conclude(*prepare, followed, votes),
                    None => Step::Prepare(*prepare, followed),
                };
                self.begin_at_home(group, &step, asker, turn);
            }
            TaskState::Paying(mut payment) => {
                let Asker::Task(token, caller) = asker else { unreachable!("it is a task") };
                if let Some(conclusion) = &mut payment.conclusion {
                    conclusion.forgotten = self.take_followed(group, now);
                }
                turn.actions.push(Action::Pay { group, payment, token, caller });
            }
            TaskState::Followed => {
                self.orphans.note_followed(group, attempt, now);
                let groups = self.jobs.remove(owner).weight.groups;
                groups.into_iter().for_each(|group| self.windows.note_commit(group));
            }
            TaskState::Over => {
                let Job { task, weight, .. } = self.jobs.remove(owner);
                if let (Some(ticket), Task::TwoPhaseCommit(it)) = (task.caller().take(), task) {
                    let request = weight.request.expect("a coordinator's is kept");
                    self.take(
                        Arrival {
                            group,
                            request,
                            ticket,
                            since: now,
                            repeat: Some(it.slowest_vote),
                        },
                        turn,
                    );
                }
            }
        }
    }

    /// The decisions for the home's next step to forget. An orphan scan would find them again while
    /// that waits at a latch.
    fn take_followed(&mut self, home: GroupId, now: Moment) -> Vec<Attempt> {
        if self.latches.is_shut(home) { Vec::new() } else { self.orphans.take_followed(home, now) }
    }

    /// Begins the payments and the passes that there has come to be room for.
    pub(super) fn fill_room(&mut self, turn: &mut Turn<'_, T>) {
        while let Some(group) = self.vacated.pop() {
            while let Some(arrival) = self.windows.next(group, turn.outside.now) {
                self.take(arrival, turn);
            }
        }
        while let Some(owner) = self.read_memory.next() {
            let Some(Job { task: Task::MultiRead(reading), .. }) = self.jobs.get_mut(owner) else {
                unreachable!("a read outlasts its place in the queue")
            };
            let standing = reading.begin_pass(owner, turn);
            self.go_on(owner, standing, turn);
        }
    }

    pub(super) fn inspect_tasks(&mut self, turn: &mut Turn<'_, T>) {
        for owner in self.jobs.take_due(turn.outside.now) {
            let job = self.jobs.get_mut(owner).expect("no inspection ends one");
            if let Task::TwoPhaseCommit(it) = &mut job.task {
                it.is_in_readers_way = self.latches.has_reader(job.group);
            }
            job.task.inspect(owner, turn);
            self.go_on(owner, TaskState::Waiting, turn);
        }
    }
}
