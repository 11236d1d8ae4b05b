//! As of when a node's map is current.

use crate::harness::{Cluster, SECOND};
use quillmark_control::Event;
use quillmark_placement::Change;

#[test]
fn a_map_counts_as_current_only_once_it_has_every_edit_from_before_the_question() {
    let mut cluster = Cluster::bootstrapped(4);
    cluster.cuts.extend((1..4).flat_map(|other| [(4, other), (other, 4)]));
    cluster.command(2, Change::KeepHistory(7 * SECOND).into()).unwrap();
    let asked_at = Some(cluster.now);
    cluster.give(4, Event::ConfirmMap);
    cluster.run_for(SECOND);
    assert_eq!(cluster.view(4).unwrap().current_as_of(), None);

    cluster.cuts.clear();
    cluster.run_until(9 * SECOND, |it| it.view(4).unwrap().current_as_of().is_some());
    let view = cluster.view(4).unwrap();
    assert_eq!((view.current_as_of(), view.map().retention().keep_for()), (asked_at, 7 * SECOND));
}
