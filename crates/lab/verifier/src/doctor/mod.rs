//! Plants lies in a true record, one at a time, to show that each check can fail.

mod processes;

use crate::check::{Promise, Promise::*, check};
use crate::record::{
    Attempt, Audit, Call, Command, Ending, Event, Export, Move, Outcome, Removal, Roles, SECOND,
    Work,
};
use crate::{books, record};

/// Changes a record, or returns `None` if it holds nothing to lie about.
type Lie = fn(&mut Vec<Event>) -> Option<()>;

const LIES: &[(&str, Promise, Lie)] = &[
    ("an acknowledged posting is lost", Durable, |events| {
        let (account, token) = posting(events).map(|(call, token)| (call.account, token))?;
        audit(events, account).map(|audit| audit.runs.retain(|run| run.0 != token))
    }),
    ("an entry is lost", Durable, |events| audit(events, 0)?.entries.pop().map(drop)),
    ("an entry is damaged", Atomic, |events| {
        audit(events, 0)?.entries.first_mut().map(|e| e.1 ^= 1)
    }),
    ("the balance is off by one", Atomic, |events| audit(events, 0).map(|a| a.state.balance += 1)),
    ("a posting ran twice", AtMostOnce, |events| {
        audit(events, 0)?.runs.first_mut().map(|r| r.1 = 2)
    }),
    ("a copy got another outcome", AtMostOnce, |events| {
        let (call, _) = posting(events)?;
        let outcome = Outcome::Overdrawn { version: 0, balance: 0 };
        call.deadline = u64::MAX / 2;
        call.attempts.push(Attempt { outcome, ..call.attempts[0].clone() });
        Some(())
    }),
    ("a refused posting ran", RefusalsHaveNoEffect, |events| {
        posting(events).map(|(call, _)| call.attempts[0].outcome = Outcome::Refused("BUSY".into()))
    }),
    ("a posting ran after its deadline", Deadlines, |events| {
        posting(events).map(|(call, _)| call.deadline = call.attempts[0].sent - SECOND)
    }),
    ("a paused node ran what had expired meanwhile", Deadlines, |events| {
        let (call, _) = posting(events)?;
        let (node, from, to) =
            (call.attempts[0].node, call.attempts[0].sent, call.deadline + SECOND);
        events.push(Event::Paused { node, from, to });
        Some(())
    }),
    ("a read is stale", Linearizable, |events| shift(read(events)?, 3600 * SECOND as i64)),
    ("a read saw the future", Linearizable, |events| shift(read(events)?, -3600 * SECOND as i64)),
    ("a posting ran before it was sent", Linearizable, |events| {
        shift(posting(events)?.0, 3600 * SECOND as i64)
    }),
    ("a read has the right version and a wrong balance", Linearizable, |events| {
        let Outcome::Done { state, .. } = &mut read(events)?.attempts[0].outcome else {
            return None;
        };
        state.balance += 1;
        Some(())
    }),
    ("a read saw a posting that was undone", Linearizable, |events| {
        let Outcome::Done { state, .. } = &mut read(events)?.attempts[0].outcome else {
            return None;
        };
        state.last = Some(0);
        Some(())
    }),
    ("a version was skipped", Linearizable, |events| {
        audit(events, 0).map(|audit| audit.version += 1)
    }),
    ("an abort had funds enough", Linearizable, |events| {
        calls(events).flat_map(|call| &mut call.attempts).find_map(|attempt| {
            let Outcome::Overdrawn { balance, .. } = &mut attempt.outcome else { return None };
            *balance = i64::MAX / 2;
            Some(())
        })
    }),
    ("a removed replica answered", RemovalsAreFinal, |events| {
        let (node, group, acknowledged) =
            removal(events).map(|r| (r.node, r.group, r.acknowledged))?;
        let account = accounts(events, group).next()?;
        let (sent, outcome) = (acknowledged + 1, Outcome::Overdrawn { version: 0, balance: 0 });
        let attempts = vec![Attempt { node, direct: true, sent, received: sent, outcome }];
        let (work, deadline) = (Work::READ, sent);
        events.push(Event::Call(Call { account, work, deadline, is_relative: false, attempts }));
        Some(())
    }),
    ("a removed replica came back", RemovalsAreFinal, |events| {
        let &mut Removal { node, group, bound, acknowledged, .. } = removal(events)?;
        let (sent, replicas) = (acknowledged + SECOND, vec![(group, bound)]);
        events.push(Event::Roles(Roles { node, sent, received: sent, replicas }));
        Some(())
    }),
    ("no removal was acknowledged", MovesEnd, |events| {
        removal(events)?;
        events.retain(|event| !matches!(event, Event::Removal(_) | Event::Move(_)));
        Some(())
    }),
    ("a move ended without one of its groups", MovesEnd, |events| {
        finished_move(events).map(|it| it.groups.push(u64::MAX))
    }),
    ("a move never ended", MovesEnd, |events| finished_move(events).map(|it| it.ending = None)),
    ("an export lacks earlier postings", Backups, |events| {
        export(events).map(|export| export.audits[0] = Audit::default())
    }),
    ("an export lacks an entry", Backups, |events| {
        export(events)?.audits[0].entries.pop().map(drop)
    }),
    ("an export holds later postings", Backups, |events| {
        export(events).map(|export| export.to = 0)
    }),
    ("an export has a group's accounts as of different moments", Backups, |events| {
        export(events).map(|export| (export.from, export.audits[0]) = (0, Audit::default()))
    }),
    ("a restore left a key of its own", Backups, |events| {
        export(events).map(|export| export.strays.push("bookmark".into()))
    }),
    ("a group never served", Service, |events| silence(events, 0)),
    ("`status` hid an outage", Commands, |events| {
        events.retain(|event| !matches!(event, Event::Command(_)));
        let (call, _) = posting(events)?;
        let (mut unanswered, start) = (call.clone(), call.deadline + 3600 * SECOND);
        unanswered.attempts[0].outcome = Outcome::Unknown;
        for at in (0..30).map(|second| start + second * SECOND) {
            unanswered.attempts[0].received = at;
            events.push(Event::Call(unanswered.clone()));
            let (line, output) = ("status".into(), String::new());
            events.push(Event::Command(Command {
                line,
                started: at,
                ended: at,
                code: Some(0),
                must_succeed: None,
                output,
            }));
        }
        Some(())
    }),
    ("`cluster wait` failed on a mended cluster", Commands, |events| {
        events.iter_mut().find_map(|event| match event {
            Event::Command(command) if command.must_succeed == Some(true) => {
                command.code = Some(1);
                Some(())
            }
            _ => None,
        })
    }),
    ("a command hung, and did not refuse", Commands, |events| ran(events, Some(false), None)),
    ("a command crashed, and did not refuse", Commands, |events| {
        ran(events, Some(false), Some(101))
    }),
    ("a command that may refuse hung", Commands, |events| ran(events, None, None)),
    ("a node crashed", Processes, |events| {
        events.push(Event::Misbehaved { at: 0, what: "node 1 exited".into() });
        Some(())
    }),
];

/// Says for each lie whether it was caught under the right promise, or `None` if the record holds
/// nothing to plant it in.
pub fn plant_each(events: &[Event]) -> Vec<(&'static str, Option<bool>)> {
    let truth = check(events);
    let plant = |promise: Promise, lie: &dyn Fn(&mut Vec<Event>) -> Option<()>| {
        let mut doctored = events.to_vec();
        lie(&mut doctored).map(|()| check(&doctored).breaches(promise) > truth.breaches(promise))
    };
    let lies = LIES.iter().chain(processes::LIES);
    let of_payments = books::lies::LIES
        .iter()
        .map(|&(name, promise, lie)| (name, plant(promise, &|events| lie(record::books(events)?))));
    lies.map(|(name, promise, lie)| (*name, plant(*promise, lie))).chain(of_payments).collect()
}

fn calls(events: &mut [Event]) -> impl Iterator<Item = &mut Call> {
    events
        .iter_mut()
        .filter_map(|event| if let Event::Call(call) = event { Some(call) } else { None })
}

/// Calls that were done at the first attempt, well into their account's history.
fn done_calls(events: &mut [Event]) -> impl Iterator<Item = &mut Call> {
    calls(events).filter(|call| matches!(call.attempts[..], [Attempt { outcome: Outcome::Done { state, .. }, .. }] if state.count > 3))
}

fn posting(events: &mut [Event]) -> Option<(&mut Call, u64)> {
    done_calls(events).find_map(|call| match call.work {
        Work::Post(posting) => Some((call, posting.token)),
        Work::Read { .. } => None,
    })
}

fn read(events: &mut [Event]) -> Option<&mut Call> {
    done_calls(events).find(|call| matches!(call.work, Work::Read { .. }))
}

fn audit(events: &mut [Event], account: usize) -> Option<&mut Audit> {
    events.iter_mut().find_map(|event| match event {
        Event::Audit(audit) if audit.account == account => Some(audit),
        _ => None,
    })
}

fn export(events: &mut [Event]) -> Option<&mut Export> {
    events
        .iter_mut()
        .find_map(|event| if let Event::Export(export) = event { Some(export) } else { None })
}

fn removal(events: &mut [Event]) -> Option<&mut Removal> {
    events
        .iter_mut()
        .find_map(|event| if let Event::Removal(removal) = event { Some(removal) } else { None })
}

fn finished_move(events: &mut [Event]) -> Option<&mut Move> {
    events.iter_mut().find_map(|event| match event {
        Event::Move(it) if it.ending == Some(Ending::Finished) => Some(it),
        _ => None,
    })
}

fn ran(events: &mut Vec<Event>, must_succeed: Option<bool>, code: Option<i32>) -> Option<()> {
    let (line, output) = ("init".into(), String::new());
    events.push(Event::Command(Command { line, started: 0, ended: 0, code, must_succeed, output }));
    Some(())
}

fn accounts(events: &[Event], wanted: u64) -> impl Iterator<Item = usize> {
    events.iter().filter_map(move |event| match *event {
        Event::Account { account, group, .. } if group == wanted => Some(account),
        _ => None,
    })
}

fn shift(call: &mut Call, by: i64) -> Option<()> {
    let attempt = call.attempts.first_mut()?;
    attempt.sent = attempt.sent.checked_add_signed(by)?;
    attempt.received = attempt.received.checked_add_signed(by)?;
    Some(())
}

fn silence(events: &mut [Event], group: u64) -> Option<()> {
    let accounts: Vec<usize> = accounts(events, group).collect();
    let attempts = calls(events)
        .filter(|call| accounts.contains(&call.account))
        .flat_map(|call| &mut call.attempts);
    attempts.map(|attempt| attempt.outcome = Outcome::Unknown).last()
}
