//! Gives each group its part in a run. Every load machine derives the same plan from the map.

use crate::{
    ledger::Layout,
    scenario::{Scenario, Wave},
};
use anyhow::{Context, Result, ensure};
use quillmark_proto::{ClusterMap, Span};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    str::FromStr,
};

const FULL_GROUP_BYTES: usize = 2 << 20;
const FULL_GROUP_ACCOUNTS: usize = 200;
/// In a group that begins nearly empty.
const MIN_GROUP_ACCOUNTS: usize = 16;

/// One load machine's part of a run, written `INDEX/COUNT`. Share 0 also runs events and sets.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Share {
    pub(crate) index: usize,
    pub(crate) count: usize,
}

/// What the stressed node is to a group at the start.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relation {
    Leader,
    Follower,
    Stranger,
}

/// A group that this share writes to.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Seat {
    pub group: u64,
    pub leader: u32,
    pub relation: Relation,
    pub fill_bytes: usize,
    pub accounts: usize,
    pub layout: Layout,
    /// Whether a wave moves it, so that it may get another leader.
    pub moves: bool,
}

#[derive(Debug)]
pub(crate) struct Plan {
    pub stressed: u32,
    /// The nodes that this share watches.
    pub nodes: Vec<u32>,
    /// The quiet groups first, in order of popularity, and then those of the sets.
    pub seats: Vec<Seat>,
    pub quiet: usize,
    /// This share's part of the quiet load.
    pub quiet_share: f64,
    /// Where each set lies in `seats`.
    pub sets: BTreeMap<String, std::ops::Range<usize>>,
    /// The groups of the fee account and then of the merchants, which the quiet load leaves alone.
    pub payees: Vec<u64>,
    /// How many of the first seats also have a wallet.
    pub wallets: usize,
    pub wave: Vec<u64>,
    pub sparse_wave: Vec<u64>,
}

impl Plan {
    pub(crate) fn new(scenario: &Scenario, map: &ClusterMap, share: Share) -> Result<Plan> {
        let mut leaders: Vec<u32> = map.spans.iter().map(|span| span.nodes[0]).collect();
        leaders.sort_unstable();
        leaders.dedup();
        let stressed = *leaders.first().context("the map has no groups")?;
        let mut picker = Picker::new(map, stressed);

        let mut sets = Vec::new();
        for (name, set) in &scenario.sets {
            let fits = |relation| !set.led_by_stressed || relation == Relation::Leader;
            sets.push((name, set, picker.pick(set.count, fits)?));
        }
        let payees = match scenario.payments.map_or(0, |it| it.merchants) {
            0 => Vec::new(),
            merchants => {
                let fees = picker.pick(1, |relation| relation == Relation::Leader)?;
                [fees, picker.pick(merchants, |_| true)?].concat()
            }
        };
        let claimed = picker.taken.clone();
        let moved_set = scenario.wave.as_ref().and_then(|wave| wave.set.as_ref());
        let (wave, fills) = match sets.iter().find(|(name, ..)| Some(*name) == moved_set) {
            Some((.., groups)) => (groups.clone(), HashMap::new()),
            None => picker.pick_wave(scenario.wave.as_ref())?,
        };

        let sparse_wave = picker.pick_sparse_wave(scenario.wave.as_ref())?;

        let moving: HashSet<u64> = wave.iter().chain(&sparse_wave).copied().collect();
        let most_accounts = scenario.cluster.accounts.unwrap_or(FULL_GROUP_ACCOUNTS);
        let layout = if scenario.cluster.small_entries { Layout::Small } else { Layout::Real };
        let seat = |group, fill_bytes: usize, accounts: Option<usize>| {
            let fill_bytes = fill_bytes.max(scenario.cluster.fill_bytes);
            let usual_accounts = (most_accounts * fill_bytes / FULL_GROUP_BYTES)
                .max(MIN_GROUP_ACCOUNTS)
                .min(most_accounts);
            let span = span_of(map, group);
            let relation = relation(span, stressed);
            Seat {
                group,
                leader: span.nodes[0],
                relation,
                fill_bytes,
                accounts: accounts.unwrap_or(usual_accounts),
                layout,
                moves: moving.contains(&group),
            }
        };
        let (nodes, stride) = share.leaders(&leaders);
        let led_here = map.spans.iter().filter(|span| nodes.contains(&span.nodes[0]));
        let mut seats: Vec<Seat> = (led_here.flat_map(|span| span.start..span.end))
            .filter(|group| stride.includes(*group) && !claimed.contains(group))
            .map(|group| seat(group, fills.get(&group).copied().unwrap_or(0), None))
            .collect();
        ensure!(!seats.is_empty(), "there are too few groups for this scenario");
        seats.shuffle(&mut picker.random);
        let quiet = seats.len();
        let quiet_share = quiet as f64 / (map.groups - claimed.len() as u64) as f64;

        let mut places = BTreeMap::new();
        for (name, set, groups) in sets.into_iter().filter(|_| share.index == 0) {
            places.insert(name.clone(), seats.len()..seats.len() + groups.len());
            seats.extend(groups.into_iter().map(|group| seat(group, set.fill_bytes, set.accounts)));
        }
        let wallets = scenario.payments.map_or(0, |it| it.wallets.min(quiet));
        Ok(Plan {
            stressed,
            nodes,
            seats,
            quiet,
            quiet_share,
            sets: places,
            payees,
            wallets,
            wave,
            sparse_wave,
        })
    }
}

#[cfg(test)]
impl Seat {
    /// The only group of a test.
    pub(crate) fn alone(accounts: usize, layout: Layout) -> Seat {
        let relation = Relation::Leader;
        Seat { group: 0, leader: 1, relation, fill_bytes: 0, accounts, layout, moves: false }
    }
}

/// The span that holds `group`.
pub(crate) fn span_of(map: &ClusterMap, group: u64) -> &Span {
    &map.spans[map.spans.partition_point(|span| span.end <= group)]
}

fn relation(span: &Span, stressed: u32) -> Relation {
    match span.nodes.iter().position(|&node| node == stressed) {
        Some(0) => Relation::Leader,
        Some(_) => Relation::Follower,
        None => Relation::Stranger,
    }
}

/// Draws scattered groups, none of them twice.
struct Picker<'a> {
    map: &'a ClusterMap,
    stressed: u32,
    random: StdRng,
    taken: HashSet<u64>,
}

impl Picker<'_> {
    fn new(map: &ClusterMap, stressed: u32) -> Picker<'_> {
        Picker { map, stressed, random: StdRng::seed_from_u64(0), taken: HashSet::new() }
    }

    fn pick(&mut self, count: usize, fits: impl Fn(Relation) -> bool) -> Result<Vec<u64>> {
        let spans = self.map.spans.iter().filter(|span| fits(relation(span, self.stressed)));
        let groups = spans.flat_map(|span| span.start..span.end);
        let mut groups: Vec<u64> = groups.filter(|group| !self.taken.contains(group)).collect();
        ensure!(groups.len() >= count, "{count} groups are needed, but only {} fit", groups.len());
        let picked = groups.partial_shuffle(&mut self.random, count).0.to_vec();
        self.taken.extend(&picked);
        Ok(picked)
    }

    /// The groups that move, and how far to fill them.
    fn pick_wave(&mut self, wave: Option<&Wave>) -> Result<(Vec<u64>, HashMap<u64, usize>)> {
        let Some(wave) = wave else { return Ok(Default::default()) };
        let groups =
            self.pick(wave.groups, |found| (found == Relation::Stranger) == wave.inward)?;
        let fills = groups.iter().take(wave.full).map(|&group| (group, FULL_GROUP_BYTES)).collect();
        Ok((groups, fills))
    }

    fn pick_sparse_wave(&mut self, wave: Option<&Wave>) -> Result<Vec<u64>> {
        let Some(one_in) = wave.and_then(|wave| wave.sparse_one_in) else { return Ok(Vec::new()) };
        let spans = self.map.spans.iter().filter(|span| span.nodes.contains(&self.stressed));
        let held: u64 = spans.map(|span| span.end - span.start).sum();
        self.pick((held as usize).div_ceil(one_in.get()), |found| found != Relation::Stranger)
    }
}

impl Share {
    /// The only share of a run.
    pub const WHOLE: Share = Share { index: 0, count: 1 };

    /// The neighbouring leaders that this share loads, so that it needs few connections, and its
    /// part of their groups if there are more shares than leaders.
    fn leaders(self, all: &[u32]) -> (Vec<u32>, Share) {
        if self.count <= all.len() {
            let bound = |index: usize| index * all.len() / self.count;
            return (all[bound(self.index)..bound(self.index + 1)].to_vec(), Share::WHOLE);
        }
        let position = self.index % all.len();
        let count = (self.count - position).div_ceil(all.len());
        (vec![all[position]], Share { index: self.index / all.len(), count })
    }

    fn includes(self, group: u64) -> bool {
        group as usize % self.count == self.index
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Share> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT")?;
        let share = Share { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count, "shares are numbered from 0 to COUNT - 1");
        Ok(share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(nodes: u32, groups_each: u64) -> ClusterMap {
        let span = |index: u32| Span {
            start: u64::from(index) * groups_each,
            end: u64::from(index + 1) * groups_each,
            nodes: (0..3).map(|step| (index + step) % nodes + 1).collect(),
            interim_leader: 0,
        };
        let spans = (0..nodes).map(span).collect();
        ClusterMap { groups: u64::from(nodes) * groups_each, spans, ..ClusterMap::default() }
    }

    #[test]
    fn shares_divide_the_groups_and_the_rate() {
        let (storm, map) = (Scenario::load("storm").unwrap(), ring(5, 1_000));
        for count in [1, 2, 5, 7, 12] {
            let plan = |index| Plan::new(&storm, &map, Share { index, count }).unwrap();
            let plans: Vec<Plan> = (0..count).map(plan).collect();
            let seats = || plans.iter().flat_map(|plan| &plan.seats);
            let mut groups: Vec<u64> = seats().map(|seat| seat.group).collect();
            groups.sort_unstable();
            assert_eq!(groups, (0..map.groups).collect::<Vec<_>>());
            assert_eq!(seats().filter(|seat| seat.fill_bytes > 0).count(), 200);
            assert!((plans.iter().map(|plan| plan.quiet_share).sum::<f64>() - 1.0).abs() < 1e-9);
        }
    }

    #[test]
    fn the_storm_lands_on_the_stressed_node() {
        let map = ring(5, 1_000);
        let plan = Plan::new(&Scenario::load("storm").unwrap(), &map, Share::WHOLE).unwrap();
        assert!(plan.seats[plan.sets["merchants"].clone()].iter().all(|seat| seat.leader == 1));
        let count = |wanted| {
            plan.wave.iter().filter(|&&group| relation(span_of(&map, group), 1) == wanted).count()
        };
        assert!(count(Relation::Leader) > 500 && count(Relation::Follower) > 1_000);
        assert_eq!(count(Relation::Stranger), 0);
    }

    #[test]
    fn a_sparse_wave_takes_one_in_120_of_the_replicas_and_none_of_the_wave() {
        let map = ring(4, 1_000);
        let plan = Plan::new(&Scenario::load("storm-full").unwrap(), &map, Share::WHOLE).unwrap();
        assert_eq!((plan.sparse_wave.len(), plan.wave.len()), (3_000 / 120, 2_000));
        for group in &plan.sparse_wave {
            assert!(span_of(&map, *group).nodes.contains(&1) && !plan.wave.contains(group));
        }
    }
}
