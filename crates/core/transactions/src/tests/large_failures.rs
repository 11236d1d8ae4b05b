use super::{payment_to, turn};
use crate::{Action, Event, LastAgentPolicy, TransactionCoordinator};
use quillmark_ledger::{Answer, Step};
use quillmark_proto::{Aborted, Reply, refusal::Reason, reply::Outcome};

/// Runs 200 payments at once, whose other legs fail on values of that size. Returns how many are told so.
fn told_of_failure(coordinator: &mut TransactionCoordinator<u32>, bytes: usize) -> usize {
    let current = Some(vec![0; bytes].into());
    let outcome = Some(Outcome::Aborted(Aborted { current, ..Aborted::default() }));
    let mut events = Vec::from_iter((0..200).map(|it| payment_to(format!("b{it}"), 1, it)));
    let mut reasons = Vec::new();
    while !events.is_empty() {
        for action in turn(coordinator, std::mem::take(&mut events)) {
            let (token, reply) = match action {
                Action::Submit { token, .. } => (token, Answer::Vote(1).at(1)),
                Action::Call { token, request, .. } => match Step::of(&request).unwrap() {
                    Step::Prepare(..) => {
                        (token, Reply { outcome: outcome.clone(), ..Reply::default() })
                    }
                    _ => (token, Answer::Ended.at(1)),
                },
                Action::Reply(_, reply) => {
                    reasons.push(reply.refusal().map(|it| it.reason()));
                    continue;
                }
                other => panic!("{other:?}"),
            };
            events.push(Event::Reply { token, reply });
        }
    }
    assert!(reasons.len() == 200 && reasons.iter().flatten().all(|&it| it == Reason::Busy));
    reasons.iter().filter(|it| it.is_none()).count()
}

#[test]
fn a_node_keeps_only_so_many_large_failures_at_once() {
    let coordinator = &mut TransactionCoordinator::new(1, LastAgentPolicy::default());
    assert_eq!([64 << 10, 100, 64 << 10].map(|it| told_of_failure(coordinator, it)), [63, 200, 63]);
}
