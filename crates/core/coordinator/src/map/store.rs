//! The local copy of the map: what is known, and how much of that is durable.

use crate::{
    StartError,
    codec::{self, Recovered},
    map::records::{self, Record, Side},
    map::transfer,
    outbox::{Actions, Storing},
};
use quillmark_model::MapVersion;
use quillmark_placement::{Delta, Map};
use std::{collections::VecDeque, mem, sync::Arc};

/// How many deltas are kept for lagging neighbours, unless a lap is shorter.
const MAX_RECENT_DELTAS: u64 = 128;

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
    /// The keys of pages that an earlier boot stored of a first map, before it came to the head.
    strays: Vec<String>,
    /// The deltas that lead up to `latest`, without a gap.
    recent: VecDeque<Arc<Delta>>,
}

fn version_of(map: Option<&Arc<Map>>) -> MapVersion {
    map.map_or(0, |map| map.version())
}

impl MapStore {
    pub(crate) fn recover(recovered: &Recovered) -> Result<MapStore, StartError> {
        let Some((side, map)) = records::restore(recovered)? else {
            return Ok(MapStore { strays: records::page_keys(recovered), ..MapStore::default() });
        };
        let mut recent = VecDeque::new();
        for version in (1..=map.version()).rev().take(MAX_RECENT_DELTAS as usize) {
            let Some(delta) = codec::recover(recovered, &records::delta_key(version))? else {
                break;
            };
            recent.push_front(delta);
        }
        let latest = Some(Arc::new(map));
        Ok(MapStore { durable: latest.clone(), latest, side, recent, ..MapStore::default() })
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

    /// Applies a committed delta, if it is the next one.
    pub(crate) fn extend(&mut self, delta: Arc<Delta>) -> bool {
        let Some(latest) = &mut self.latest else { return false };
        if delta.version() != latest.version() + 1 {
            return false;
        }
        if let Err(error) = Arc::make_mut(latest).apply(&delta) {
            tracing::warn!(%error, version = delta.version(), "ignoring an edit to the map");
            return false;
        }
        if self.recent.len() as u64 >= records::lap(latest).min(MAX_RECENT_DELTAS) {
            self.recent.pop_front();
        }
        self.recent.push_back(delta);
        true
    }

    /// Takes a committed map, if it is the first, or a newer one of the same cluster.
    pub(crate) fn replace(&mut self, map: Arc<Map>) -> bool {
        let succeeds = |old: &Arc<Map>| {
            (old.cluster(), old.groups()) == (map.cluster(), map.groups())
                && old.version() < map.version()
        };
        let taken = self.latest().is_none_or(succeeds);
        if taken {
            self.latest = Some(map);
            self.recent.clear();
        }
        taken
    }

    /// The deltas after `version`, if they are all still at hand.
    pub(crate) fn since(&self, version: MapVersion) -> Option<impl Iterator<Item = &Arc<Delta>>> {
        let skipped = version.checked_sub(self.version() - self.recent.len() as u64)?;
        Some(self.recent.iter().skip(skipped as usize))
    }

    /// Begins to store whatever is new, unless a store is in flight.
    pub(crate) fn begin_store(&mut self, outbox: &mut Actions) {
        let stored = version_of(self.durable());
        if self.storing.is_some() || stored == self.version() {
            return;
        }
        let latest = self.latest.clone().expect("a map is known");
        let edits = self
            .since(stored)
            .filter(|_| self.rewrite.is_none())
            .map(|deltas| deltas.flat_map(|delta| self.side.edit(delta, &latest)).collect());
        let (values, completed) = match edits {
            Some(values) => (values, Some(latest)),
            None => self.continue_rewrite(latest),
        };
        self.storing = Some(completed);
        outbox.store(Storing::Map, values);
    }

    /// The next batch of a map that no deltas lead to, and the map if that batch is its last.
    fn continue_rewrite(&mut self, latest: Arc<Map>) -> (Vec<Record>, Option<Arc<Map>>) {
        let (map, first) = self.rewrite.take().unwrap_or((latest, 0));
        let (old_side, side) = (self.side, self.side.other());
        // The head of the bootstrap map says it all.
        let is_bootstrap = map.version() == 1;
        let pages = if is_bootstrap { Vec::new() } else { transfer::pages_from(&map, first) };
        let next = first + pages.len() as u64;
        let record = |(index, page)| records::record(side.page_key(&map, index), &page);
        let mut values: Vec<_> = (first..).zip(pages).map(record).collect();
        // This map may not overwrite them all.
        let mut strays = mem::take(&mut self.strays);
        strays.retain(|stray| values.iter().all(|(key, _)| key != stray));
        values.extend(strays.into_iter().map(|key| (key, None)));
        if next < map.pages() && !is_bootstrap {
            self.rewrite = Some((map, next));
            return (values, None);
        }
        values.push(side.head(&map));
        if let Some(old) = self.durable() {
            let deltas = (1..=old.version()).rev().take(records::lap(old) as usize);
            values.extend(deltas.map(|version| (records::delta_key(version), None)));
            values.extend((0..old.pages()).map(|page| (old_side.page_key(old, page), None)));
        }
        self.side = side;
        (values, Some(map))
    }

    /// Returns whether a newer map is now durable.
    pub(crate) fn finish_store(&mut self) -> bool {
        let completed = self.storing.take().expect("a store of the map was begun");
        completed.map(|map| self.durable = Some(map)).is_some()
    }
}
