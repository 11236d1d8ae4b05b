//! The rule, over generated histories of one group: writes, aborted writes, one damaged copy, guards that
//! meet the damage, elections, and nodes that are down or restarted.
//!
//! The decisions are the real ones. The copies, and the order in which `Readings` asks, are a model.

use super::Evidence;
use crate::{copies::is_same_history, progress};
use quillmark_proto::Revision;
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};

const NODES: [u32; 3] = [1, 2, 3];

struct World {
    random: StdRng,
    /// After each entry. A checksum stands for the contents.
    sound: Vec<Revision>,
    /// Its `node` has this copy instead.
    damaged: Option<Revision>,
    leader: u32,
    down: Option<u32>,
    lives: [u64; 4],
    /// How often a copy has changed.
    changes: u32,
}

impl World {
    fn index(&self) -> usize {
        self.sound.len() - 1
    }

    fn copy(&self, node: u32) -> Revision {
        let copy = self.damaged.filter(|it| it.node == node).unwrap_or(self.sound[self.index()]);
        Revision { node, origin: self.lives[node as usize] * 4 + u64::from(node), ..copy }
    }

    fn append(&mut self) {
        let (time, mut sound) = (self.sound.len() as u64, self.sound[self.index()]);
        let (runs_if_sound, runs_if_damaged) = match self.random.random_range(0..8) {
            0 | 1 => (true, true),
            2 => (true, false),
            3 => (false, true),
            _ => (false, false),
        };
        let damaged = self.damaged.as_mut().map(|it| (it, runs_if_damaged));
        for (copy, runs) in damaged.into_iter().chain([(&mut sound, runs_if_sound)]) {
            copy.resendable_until_unix_micros = time;
            if runs {
                (copy.version, copy.changed_unix_micros) = (copy.version + 1, time);
                copy.checksum = self.random.next_u64();
                self.changes += 1;
            }
        }
        self.sound.push(sound);
    }

    fn stir(&mut self) {
        let (node, leader) = (self.random.random_range(1..=3), self.leader);
        match self.random.random_range(0..8) {
            0 if self.damaged.is_none() => {
                self.damaged =
                    Some(Revision { checksum: self.random.next_u64(), ..self.copy(node) });
            }
            1 => self.lives[node as usize] += 1,
            2 => self.down = Some(node),
            3 | 4 => self.down = None,
            5 => self.leader = node,
            _ => self.append(),
        }
        if self.down == Some(self.leader) {
            self.leader = self.leader % 3 + 1;
        }
        // Nothing tells the election of a copy that is out of step from a write, and clients see it as one.
        let is_damaged = self.damaged.is_some_and(|it| it.node == self.leader);
        self.changes +=
            u32::from(is_damaged && !is_same_history(self.copy(self.leader), self.copy(leader)));
    }

    fn node_for(&self, avoided: &[u32]) -> u32 {
        let up = NODES.into_iter().filter(|&node| self.down != Some(node));
        up.min_by_key(|node| avoided.iter().rposition(|it| it == node)).unwrap()
    }

    /// The node answers as in `send_group`.
    fn read(&mut self, evidence: &mut Evidence, avoided: &[u32], is_busy: bool) {
        if is_busy && self.random.random() {
            self.append();
        }
        let node = self.node_for(avoided);
        let mut copy = self.copy(node);
        let [own, leader] =
            [node, self.leader].map(|it| progress::of(self.index() as u64, self.copy(it)));
        assert!(!progress::is_behind(own, Some(leader), leader.version, true));
        if progress::are_out_of_step(own, leader) {
            copy.out_of_step_with = self.leader;
        }
        let is_offered =
            |it: &Revision| evidence.readings.last().is_none_or(|last| is_same_history(*it, *last));
        if let Some(known) =
            evidence.earlier.filter(|it| is_offered(it) && is_same_history(*it, copy))
            && known.second_origin != 0
            && [known.origin, known.second_origin].contains(&copy.origin)
        {
            let Revision { origin, second_origin, checksum, .. } = known;
            copy = Revision { origin, second_origin, checksum, ..copy };
        }
        evidence.readings.push(copy);
    }

    /// As `Readings::take`.
    fn back_up(&mut self, evidence: &mut Evidence, compares: bool, is_busy: bool) {
        let version = self.copy(self.leader).version;
        self.read(evidence, &evidence.avoided_at_first(version), is_busy);
        let mut min_version = version;
        let now = self.copy(self.leader).version;
        if compares
            && evidence.is_uncompared()
            && !evidence.needs_arbiter()
            && now == evidence.last().version
        {
            min_version = now;
            self.read(evidence, &evidence.avoided(), is_busy);
        }
        if let Some(avoided) = evidence.avoided_if_overtaken(min_version)
            && self.node_for(&avoided) != evidence.last().node
        {
            self.read(evidence, &avoided, is_busy);
        }
        while evidence.needs_arbiter() {
            self.read(evidence, &evidence.avoided(), is_busy);
            assert!(evidence.readings.len() <= 6, "the search does not end");
        }
    }
}

/// Returns how many of its backups were disputed, and how many outvoted a copy.
fn run(seed: u64, share_comparing: f64) -> (u32, u32) {
    let sound = vec![Revision { version: 1, ..<_>::default() }];
    let random = StdRng::seed_from_u64(seed);
    let mut world =
        World { random, sound, damaged: None, leader: 1, down: None, lives: [0; 4], changes: 0 };
    let (mut earlier, mut earlier_suspects, mut changes) = (None, Vec::new(), None);
    let (mut was_caught, mut counts) = (false, (0, 0));
    for number in 0..12 {
        (0..world.random.random_range(0..4)).for_each(|_| world.stir());
        let (began, is_busy) = (world.index(), world.random.random_bool(0.3));
        // The others are those of earlier releases.
        let compares = number == 0 || world.random.random_bool(share_comparing);
        let mut evidence = Evidence { earlier, earlier_suspects, ..<_>::default() };
        world.back_up(&mut evidence, compares, is_busy);
        let (held, suspects, distrusted) =
            (evidence.conclusion(), evidence.suspects(), evidence.distrusted());
        let story =
            format!("seed {seed}, backup {number}: {earlier:?}, then {:?}", evidence.readings);
        let is_held = |it: &Revision| it.checksum == held.checksum;
        // A damaged leader may have told its clients that the writes since then were aborted.
        let is_as_told = world.sound.iter().any(is_held)
            && world.damaged.is_some_and(|it| it.node == world.leader)
            && evidence.readings.iter().all(|it| it.out_of_step_with == 0 || it.node != held.node);
        let is_right = world.sound[began..].iter().any(is_held) || is_as_told;
        if !suspects.is_empty() {
            assert!(world.damaged.is_some(), "sound copies are disputed: {story}");
            assert!(is_busy || world.down.is_some(), "a third copy could decide: {story}");
        } else if !is_right {
            assert!(is_busy || !compares, "it was at rest, and could be compared: {story}");
            // Only the first reading after a change may rest on one copy, and that is the usual one.
            assert_ne!(changes, Some(world.changes), "a quiet group is wrong: {story}");
            assert_eq!(held.second_origin, 0, "it is confirmed: {story}");
            assert_eq!(held.out_of_step_with, 0, "it is out of step: {story}");
            assert!(!was_caught, "that copy has been contradicted before: {story}");
            assert_eq!(held.node, world.node_for(&[]), "it was read only for comparison: {story}");
        }
        earlier_suspects = [&suspects[..], &distrusted].concat();
        was_caught |= !earlier_suspects.is_empty();
        counts = (
            counts.0 + u32::from(!suspects.is_empty()),
            counts.1 + u32::from(!distrusted.is_empty()),
        );
        (earlier, changes) = (Some(held), Some(world.changes));
    }
    counts
}

#[test]
fn one_damaged_copy_is_believed_only_while_nothing_could_have_contradicted_it() {
    for share_comparing in [0.1, 1.0] {
        let counts: Vec<_> = (0..50_000).map(|seed| run(seed, share_comparing)).collect();
        assert!(counts.iter().any(|it| it.0 > 0) && counts.iter().any(|it| it.1 > 0));
    }
}
