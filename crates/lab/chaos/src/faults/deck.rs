//! Which fault comes next, and whether each has taken place.

use super::Fault;
use rand::{
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use std::{collections::BTreeMap, time::Duration};

/// Power cuts jump the queue if they would be rarer than this: 60 in half an hour.
const POWER_CUT_INTERVAL: Duration = Duration::from_secs(30);
/// A fault that has been dealt this often without taking place is not owed any longer.
const MAX_TRIES: u32 = 3;

/// Deals faults like cards, so that each comes up before any is repeated.
pub(super) struct Deck {
    faults: Vec<Fault>,
    cards: Vec<Fault>,
    /// The faults that the run must not end without, and how often each has been dealt.
    owed: BTreeMap<Fault, u32>,
    pub(super) took_place: BTreeMap<Fault, u64>,
}

impl Deck {
    /// A fault is owed once it has been dealt, or from the start if `all_are_owed`.
    pub(super) fn new(faults: &[Fault], all_are_owed: bool) -> Deck {
        let owed = faults.iter().filter(|_| all_are_owed).map(|&fault| (fault, 0)).collect();
        Deck { faults: faults.into(), cards: Vec::new(), owed, took_place: BTreeMap::new() }
    }

    /// Once `elapsed` passes `duration` it deals only what is owed, and then nothing.
    pub(super) fn deal(
        &mut self,
        elapsed: Duration,
        duration: Duration,
        random: &mut SmallRng,
    ) -> Option<Fault> {
        let fault = if elapsed >= duration {
            self.missing().find(|fault| self.owed[fault] < MAX_TRIES)?
        } else if let Some(cut) = self.overdue_power_cut(elapsed, random) {
            cut
        } else {
            if self.cards.is_empty() {
                self.cards.clone_from(&self.faults);
                self.cards.shuffle(random);
            }
            self.cards.pop()?
        };
        *self.owed.entry(fault).or_default() += 1;
        Some(fault)
    }

    pub(super) fn has(&self, fault: Fault) -> bool {
        self.faults.contains(&fault)
    }

    /// Any one of the faults that suit.
    pub(super) fn any(&self, suits: fn(Fault) -> bool, random: &mut SmallRng) -> Option<Fault> {
        let suitable: Vec<_> = self.faults.iter().copied().filter(|&it| suits(it)).collect();
        suitable.choose(random).copied()
    }

    /// The faults that are owed and have not taken place.
    pub(super) fn missing(&self) -> impl Iterator<Item = Fault> {
        self.owed.keys().copied().filter(|fault| !self.took_place.contains_key(fault))
    }

    fn overdue_power_cut(&self, elapsed: Duration, random: &mut SmallRng) -> Option<Fault> {
        let cuts = self.took_place.iter().filter(|(fault, _)| fault.cuts_power());
        let due = elapsed.as_secs() / POWER_CUT_INTERVAL.as_secs();
        self.any(Fault::cuts_power, random)
            .filter(|_| cuts.map(|(_, count)| count).sum::<u64>() < due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    /// Plays a run in which every episode takes `seconds`, and `refused` never takes place.
    fn play(mut deck: Deck, duration: u64, seconds: u64, refused: Fault) -> Deck {
        let (mut random, duration) = (SmallRng::seed_from_u64(1), Duration::from_secs(duration));
        let mut elapsed = Duration::ZERO;
        while let Some(fault) = deck.deal(elapsed, duration, &mut random) {
            if fault != refused {
                *deck.took_place.entry(fault).or_default() += 1;
            }
            elapsed += Duration::from_secs(seconds);
        }
        deck
    }

    #[test]
    fn half_an_hour_has_fifty_power_cuts_even_if_episodes_are_slow() {
        let deck = play(Deck::new(Fault::ALL, false), 1800, 20, Fault::Drain);
        assert!(deck.took_place[&Fault::PowerCut] + deck.took_place[&Fault::PowerCutAll] >= 50);
    }

    #[test]
    fn a_run_goes_on_for_the_faults_that_it_owes_but_not_for_ever() {
        let deck = play(Deck::new(Fault::ALL, true), 1, 5, Fault::Drain);
        assert_eq!(Vec::from_iter(deck.missing()), [Fault::Drain]);
    }
}
