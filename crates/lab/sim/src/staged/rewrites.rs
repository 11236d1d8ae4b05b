//! The feed, beside what changes the ledger's past.

use super::SEEDS;
use crate::{
    event_queue::{MILLISECOND, SECOND},
    simulation::Simulation,
    world::Absence,
};
use quillmark_feed::Refused;
use quillmark_forced_recovery::{Obstacle, Recovery, Step};
use quillmark_placement::Change;
use quillmark_proto::{FollowRequest, follow_request::Start};
use quillmark_runtime::feed::admit;

impl Simulation {
    /// The request that goes on from the cursor which node 1 gives for this one.
    fn follow(&mut self, request: &FollowRequest) -> Result<FollowRequest, Refused> {
        let (cursor, _) = self.wire(1, |io| admit(io, request))?;
        Ok(FollowRequest { start: Some(Start::Cursor(cursor.encode())), ..request.clone() })
    }

    fn await_rise(&mut self, change: Change) {
        let count =
            |it: &Simulation| Some(it.running(1)?.view.as_ref()?.map().retention().recoveries);
        let before = count(self);
        self.command_at(1, change.into());
        self.await_state("the edit is made", |it| count(it) > before);
    }
}

#[test]
fn a_revival_waits_until_the_metadata_group_has_voided_the_cursors() {
    for seed in 0..SEEDS {
        let mut simulation = Simulation::calm(seed, 5, 10);
        let earlier = simulation.follow(&FollowRequest::default()).unwrap();
        simulation.lose(&[4, 5]);
        simulation.run_for(5 * SECOND);
        simulation.declare_graves();
        simulation.run_for(10 * SECOND);
        let cuts = [1, 2].map(|node| Absence::partition(&[node], simulation.nodes()));
        cuts.iter().for_each(|cut| simulation.begin_absence(cut.clone()));
        let (mut recovery, mut has_waited) = (Recovery::default(), false);
        for _ in 0..10 {
            let step = simulation.take_step(&mut recovery);
            has_waited |= matches!(step, Step::Order(_, Obstacle::Cursors));
            simulation.run_for(200 * MILLISECOND);
        }
        assert!(has_waited && simulation.follow(&earlier).is_ok());
        cuts.iter().for_each(|cut| simulation.end_absence(cut));
        assert!(simulation.run_recover().is_ok());
        simulation.run_for(SECOND);
        assert_eq!(simulation.follow(&earlier), Err(Refused::Recovered));
    }
}

#[test]
fn no_cursor_is_made_during_a_restore_or_an_acceptance_and_none_outlasts_one() {
    let mut simulation = Simulation::calm(0, 3, 4);
    let (all, other_half) = (FollowRequest::default(), FollowRequest::for_share(1, 2));
    for (begin, end, refused) in [
        (Change::BeginRestore(0, 0), Change::EndRestore(1, <_>::default(), 0), Refused::Restoring),
        (Change::BeginAcceptance(1), Change::EndAcceptance(1), Refused::Accepting(1)),
    ] {
        let earlier = simulation.follow(&all).unwrap();
        simulation.await_rise(begin);
        assert_eq!(simulation.follow(&all), Err(refused));
        assert_eq!(simulation.follow(&other_half).is_ok(), refused != Refused::Restoring);
        simulation.await_rise(end);
        assert_eq!(simulation.follow(&earlier), Err(Refused::Recovered));
    }
}
