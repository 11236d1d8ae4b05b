//! How full the node is with requests that are moving.
//!
//! A request to a group without a leader may wait seconds, using no processor and no disk. If it
//! kept its place, a few stuck groups would shut all the healthy ones out. So after a while it stops
//! counting here, and is bounded by its bytes alone.
//!
//! But old requests are not stuck while most answers are theirs. They are then the head of a long queue, which
//! would grow without end if they stopped counting.

use std::{
    mem,
    time::{Duration, Instant},
};

/// A request that is stuck counts for between one and two of these.
const GENERATION: Duration = Duration::from_millis(100);

pub(super) struct Occupancy {
    generation: u32,
    began: Instant,
    /// Taken in this generation, and in the one before.
    places: [u64; 2],
    /// Since `began`, the answers to requests of this generation, and to older ones.
    answers: [u64; 2],
}

impl Occupancy {
    pub(super) fn new(now: Instant) -> Occupancy {
        Occupancy { generation: 0, began: now, places: [0; 2], answers: [0; 2] }
    }

    pub(super) fn advance(&mut self, now: Instant) {
        if now - self.began >= GENERATION {
            let [young, old] = mem::take(&mut self.answers);
            self.began = now;
            if young >= old || self.places[1] == 0 {
                self.generation = self.generation.wrapping_add(1);
                self.places = [0, self.places[0]];
            }
        }
    }

    pub(super) fn places(&self) -> u64 {
        self.places.iter().sum()
    }

    /// Returns the generation to give to [`Occupancy::remove`].
    pub(super) fn add(&mut self, places: u64) -> u32 {
        self.places[0] += places;
        self.generation
    }

    pub(super) fn remove(&mut self, generation: u32, places: u64) {
        let age = self.generation.wrapping_sub(generation);
        self.answers[usize::from(age > 0)] += 1;
        if let Some(taken) = self.places.get_mut(age as usize) {
            *taken -= places;
        }
    }
}
