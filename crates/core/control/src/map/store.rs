//! The local copy of the map: what is known, and how much of that is durable.

use crate::{
    StartError,
    codec::{self, Recovered},
    map::records::{self, Record, Side},
    map::transfer,
    outbox::{Actions, Storing},
};
use quillmark_model::{MapVersion, NodeId};
use quillmark_placement::{Damage, Delta, Map, NodeRecord, NodeState, Sum};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

/// How many deltas are kept for lagging neighbours, unless a lap is shorter.
const MAX_RECENT_DELTAS: u64 = 128;
/// The version and the sum of the last map that was stored whole.
const SUM_KEY: &str = "map-sum";

#[derive(Debug, Default)]
pub(crate) struct MapStore {
    latest: Option<Arc<Map>>,
    /// Present while a store is in flight, with the map if that store makes one durable.
    storing: Option<Option<Arc<Map>>>,
    durable: Option<Arc<Map>>,
    /// Where the pages of the durable map are.
    side: Side,
    /// A map that is being written whole to the other side, and its first page not yet written.
    rewrite: Option<(Arc<Map>, u64)>,
    /// The keys of pages that an earlier incarnation stored of a first map, before it came to the
    /// head.
    strays: Vec<String>,
    /// The deltas that lead up to `latest`, without a gap.
    recent: VecDeque<Arc<Delta>>,
    /// The version that retired each node, if this incarnation has applied that delta.
    retired_at: BTreeMap<NodeId, MapVersion>,
    standing: Standing,
    /// What `latest` must add up to, by the edit that made it or the node that sent it. Version 0.2 stated none.
    stated: Option<Sum>,
    /// Whether the map on the disk did not. Any part of it may be wrong, and would pass its proof.
    is_void: bool,
}

/// The steps by which a damaged map is replaced. Only a sound one is edited, or sent whole.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Standing {
    #[default]
    Sound,
    /// Nothing is built on it or stored from it. It stays published, as most of it is right.
    Quarantined,
    /// The latest map is sound, and must be written whole even if its version is on the disk.
    Replaced,
    Rewriting,
}

/// What a finished store has made durable.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stored {
    Nothing,
    Newer,
    /// A map in the place of a damaged one.
    Repair,
}

fn version_of(map: Option<&Arc<Map>>) -> MapVersion {
    map.map_or(0, |map| map.version())
}

impl MapStore {
    pub(crate) fn recover(recovered: &Recovered) -> Result<MapStore, StartError> {
        let Some((side, map)) = records::restore(recovered)? else {
            return Ok(MapStore { strays: records::page_keys(recovered), ..MapStore::default() });
        };
        let mut recent = VecDeque::<Arc<Delta>>::new();
        for version in (1..=map.version()).rev().take(MAX_RECENT_DELTAS as usize) {
            let Some(delta) = codec::recover(recovered, &records::delta_key(version))? else {
                break;
            };
            recent.push_front(delta);
        }
        let whole = codec::recover::<(MapVersion, Sum)>(recovered, SUM_KEY)?;
        let whole = whole.filter(|it| it.0 == map.version()).map(|it| it.1);
        let (stated, latest) = (whole.or_else(|| recent.back()?.sum()), Some(Arc::new(map)));
        let mut store = MapStore {
            durable: latest.clone(),
            latest,
            side,
            recent,
            stated,
            ..MapStore::default()
        };
        store.is_void = !store.check_sum();
        Ok(store)
    }

    /// Quarantines a map that adds up, but not to what was stated. Returns whether it may be built
    /// on.
    pub(crate) fn check_sum(&mut self) -> bool {
        if self.latest().zip(self.stated).is_some_and(|(map, sum)| map.sum() != sum) {
            self.quarantine("is not the one that was committed");
        }
        !self.is_quarantined()
    }

    /// Whether nothing but this node's disk says that the map is right.
    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.stated.is_none() && self.version() > 1
    }

    /// Takes the word of the metadata group, which has this map.
    pub(crate) fn confirm(&mut self, committed: &Map) {
        if committed.version() == self.version() {
            self.stated = Some(committed.sum());
            self.check_sum();
        }
    }

    /// Whether the durable map must not be acted on until it has been replaced.
    pub(crate) fn is_void(&self) -> bool {
        self.is_void
    }

    /// The newest map known. The metadata group has committed it, but it may not be acted on yet.
    pub(crate) fn latest(&self) -> Option<&Arc<Map>> {
        self.latest.as_ref()
    }

    /// Its version, or 0.
    pub(crate) fn version(&self) -> MapVersion {
        version_of(self.latest())
    }

    /// The map that may be published and passed on.
    pub(crate) fn durable(&self) -> Option<&Arc<Map>> {
        self.durable.as_ref()
    }

    /// Whether no damage is known in either map.
    pub(crate) fn is_sound(&self) -> bool {
        self.standing == Standing::Sound
    }

    pub(crate) fn is_quarantined(&self) -> bool {
        self.standing == Standing::Quarantined
    }

    /// Has the map replaced by another node's. A mistaken verdict costs only that transfer.
    pub(crate) fn quarantine(&mut self, why: &str) {
        if mem::replace(&mut self.standing, Standing::Quarantined) != Standing::Quarantined {
            tracing::error!(version = self.version(), "the map in memory {why}: fetching another");
        }
    }

    /// The oldest version that can take the latest map's place. Edits that a quarantined map has
    /// not stored are committed elsewhere, and will come again.
    pub(crate) fn oldest_successor(&self) -> MapVersion {
        match self.standing {
            Standing::Quarantined if self.storing.is_none() && self.rewrite.is_none() => {
                version_of(self.durable())
            }
            Standing::Quarantined => self.version(),
            _ => self.version() + 1,
        }
    }

    pub(crate) fn damage(&mut self, damage: Damage) {
        for map in [&mut self.latest, &mut self.durable].into_iter().flatten() {
            Arc::make_mut(map).damage(damage);
        }
    }

    /// Applies a committed delta, if it is the next one.
    pub(crate) fn extend(&mut self, delta: Arc<Delta>) -> bool {
        let Some(latest) = &mut self.latest else { return false };
        if delta.version() != latest.version() + 1 || self.standing == Standing::Quarantined {
            return false;
        }
        let is_retired = |it: &NodeRecord| it.standing == NodeState::Retired;
        let retires = |(node, new): &&(NodeId, NodeRecord)| {
            is_retired(new) && !latest.node(*node).is_some_and(is_retired)
        };
        let retired = Vec::from_iter(delta.nodes().iter().filter(retires).map(|it| it.0));
        if let Err(error) = Arc::make_mut(latest).apply(&delta) {
            tracing::warn!(%error, version = delta.version(), "ignoring an edit to the map");
            return false;
        }
        if self.recent.len() as u64 >= records::lap(latest).min(MAX_RECENT_DELTAS) {
            self.recent.pop_front();
        }
        self.retired_at.extend(retired.into_iter().map(|node| (node, delta.version())));
        self.stated = delta.sum();
        self.recent.push_back(delta);
        true
    }

    /// Takes a committed map, if it is the first, or a successor of the same cluster.
    pub(crate) fn replace(&mut self, map: Arc<Map>) -> bool {
        let succeeds = |old: &Arc<Map>| {
            (old.cluster(), old.groups()) == (map.cluster(), map.groups())
                && map.version() >= self.oldest_successor()
        };
        let taken = self.latest().is_none_or(succeeds);
        if taken {
            (self.stated, self.latest) = (Some(map.sum()), Some(map));
            self.recent.clear();
            self.retired_at.clear();
            if self.is_quarantined() {
                (self.standing, self.rewrite) = (Standing::Replaced, None);
            }
        }
        taken
    }

    /// The version that retired `node`, if that is known.
    pub(crate) fn retired_at(&self, node: NodeId) -> Option<MapVersion> {
        self.retired_at.get(&node).copied()
    }

    /// The deltas after `version`, if they are all still at hand.
    pub(crate) fn since(&self, version: MapVersion) -> Option<impl Iterator<Item = &Arc<Delta>>> {
        let skipped = version.checked_sub(self.version() - self.recent.len() as u64)?;
        Some(self.recent.iter().skip(skipped as usize))
    }

    /// Begins to store whatever is new, unless a store is in flight.
    pub(crate) fn begin_store(&mut self, outbox: &mut Actions) {
        let stored = version_of(self.durable());
        let is_due = match self.standing {
            Standing::Sound => stored != self.version(),
            Standing::Quarantined => false,
            Standing::Replaced | Standing::Rewriting => true,
        };
        if self.storing.is_some() || !is_due {
            return;
        }
        let latest = self.latest.clone().expect("a map is known");
        // Whom this node watches, and whether it may go on at all, follows from the head once it is stored.
        if !latest.is_head_sound() {
            return self.quarantine("fails its proof");
        }
        let edit = |delta: &Arc<Delta>| {
            records::is_piece_sound(delta, &latest).then(|| self.side.edit(delta, &latest))
        };
        let deltas = self.since(stored).filter(|_| self.rewrite.is_none() && self.is_sound());
        let batch = match deltas.map(|deltas| deltas.map(edit).collect::<Option<Vec<_>>>()) {
            Some(edits) => edits.map(|it| (it.into_iter().flatten().collect(), Some(latest))),
            None => self.continue_rewrite(latest),
        };
        let Some((values, completed)) = batch else { return self.quarantine("fails its proof") };
        if self.standing == Standing::Replaced {
            self.standing = Standing::Rewriting;
        }
        self.storing = Some(completed);
        outbox.store(Storing::Map, values);
    }

    /// The next batch of a map that no deltas lead to, and the map if that batch is its last.
    /// There is none if it does not add up.
    fn continue_rewrite(&mut self, latest: Arc<Map>) -> Option<(Vec<Record>, Option<Arc<Map>>)> {
        let (map, first) = self.rewrite.clone().unwrap_or((latest, 0));
        let (old_side, side) = (self.side, self.side.other());
        // The head of the bootstrap map says it all.
        let is_bootstrap = map.version() == 1;
        let pages = if is_bootstrap { Vec::new() } else { transfer::pages_from(&map, first) };
        let next = first + pages.len() as u64;
        let is_last = next == map.pages() || is_bootstrap;
        if !(first..next).all(|page| map.is_page_sound(page)) || is_last && !map.is_head_sound() {
            return None;
        }
        let record = |(index, page)| records::record(side.page_key(&map, index), &page);
        let mut values: Vec<_> = (first..).zip(pages).map(record).collect();
        // This map may not overwrite them all.
        let mut strays = mem::take(&mut self.strays);
        strays.retain(|stray| values.iter().all(|(key, _)| key != stray));
        values.extend(strays.into_iter().map(|key| (key, None)));
        self.rewrite = (!is_last).then(|| (map.clone(), next));
        if !is_last {
            return Some((values, None));
        }
        values.extend([
            side.head(&map),
            records::record(SUM_KEY.into(), &(map.version(), map.sum())),
        ]);
        if let Some(old) = self.durable() {
            let deltas = (1..=old.version()).rev().take(records::lap(old) as usize);
            values.extend(deltas.map(|version| (records::delta_key(version), None)));
            values.extend((0..old.pages()).map(|page| (old_side.page_key(old, page), None)));
        }
        self.side = side;
        Some((values, Some(map)))
    }

    pub(crate) fn finish_store(&mut self) -> Stored {
        let completed = self.storing.take().expect("a store of the map was begun");
        let Some(map) = completed else { return Stored::Nothing };
        self.durable = Some(map);
        if self.standing != Standing::Rewriting {
            return Stored::Newer;
        }
        (self.standing, self.is_void) = (Standing::Sound, false);
        Stored::Repair
    }
}
