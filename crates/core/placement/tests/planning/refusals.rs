use crate::{cluster::Cluster, moves::five_nodes};
use quillmark_placement::{Answer, Attempt, Change, Command, Outcome, Refused, plan_attempts};

fn shift(from: u32, to: u32) -> Command {
    Command::Move { groups: vec![0], from, to, move_id: Some([7; 16]) }
}

fn send(cluster: &mut Cluster, command: &Command, number: u64) -> Answer {
    let copy = (command, Some(Attempt { series: 1, number }));
    let (delta, mut answers) = plan_attempts(&cluster.map, [copy].into_iter(), &cluster.conditions);
    delta.inspect(|delta| cluster.commit(delta));
    answers.remove(0)
}

#[test]
fn a_refusal_stops_the_copies_of_that_attempt_and_of_earlier_ones_but_no_later_attempt() {
    let (mut cluster, command) = (five_nodes(), shift(4, 1));
    let refusal = Some(Err(Refused::NotOnNode { group: 0, node: 4 }));
    assert_eq!(send(&mut cluster, &command, 5), refusal);
    // The answer may have been lost.
    let version = cluster.map.version();
    assert_eq!((send(&mut cluster, &command, 5), cluster.map.version()), (refusal, version));

    cluster.run(Command::Move { groups: vec![0], from: 1, to: 4, move_id: None }).unwrap();
    cluster.complete_moves();
    let before = cluster.map.clone();
    assert_eq!([4, 5].map(|number| send(&mut cluster, &command, number)), [None, None]);
    assert!(cluster.map == before);
    assert!(matches!(send(&mut cluster, &command, 6), Some(Ok(Outcome::Moving(_)))));
}

#[test]
fn a_refusal_that_the_map_has_no_room_for_is_not_given_as_final() {
    let mut cluster = five_nodes();
    let change = Change::PauseRebalancer(true);
    let numbered =
        |id: u128| Command::Change { change: change.clone(), id: Some(id.to_be_bytes()) };
    for first in (0..1 << 16).step_by(512) {
        cluster.run_all(&(first..first + 512).map(numbered).collect::<Vec<_>>());
    }
    assert_eq!(send(&mut cluster, &shift(4, 1), 1), Some(Err(Refused::TooManyCommands)));
}

#[test]
fn refusals_leave_room_for_sound_commands_and_are_final_only_if_they_are_kept() {
    let (mut cluster, wrong) = (five_nodes(), shift(4, 1));
    let mut finals = 0;
    for first in (0..1 << 16).step_by(512) {
        let copies =
            (first..first + 512).map(|series| (&wrong, Some(Attempt { series, number: 1 })));
        let (delta, answers) = plan_attempts(&cluster.map, copies, &cluster.conditions);
        delta.inspect(|delta| cluster.commit(delta));
        finals += answers
            .into_iter()
            .filter(|it| !it.clone().unwrap().unwrap_err().is_retryable())
            .count();
    }
    let sound = Command::Move { groups: vec![0], from: 1, to: 4, move_id: Some([8; 16]) };
    assert!(matches!(send(&mut cluster, &sound, 2), Some(Ok(Outcome::Moving(_)))));
    cluster.complete_moves();

    // The wrong move would now be right, so a late copy shows whether its refusal was kept.
    assert_eq!(finals, 1 << 15);
    for (series, is_kept) in [(0, true), ((1 << 15) - 1, true), (1 << 15, false)] {
        let copy = [(&wrong, Some(Attempt { series, number: 1 }))].into_iter();
        let (_, answers) = plan_attempts(&cluster.map, copy, &cluster.conditions);
        assert_eq!(answers[0].is_none(), is_kept);
    }
}
