//! The local copy of the map: what is known, and how much of that is durable.

use crate::{
    StartError,
    codec::{self, Recovered},
    outbox::{Outbox, Storing},
};
use quillmark_model::MapVersion;
use quillmark_placement::{Delta, Map};
use std::{collections::VecDeque, sync::Arc};

const MAP_KEY: &str = "map";
/// How many deltas are stored after a full map, and how many are kept for lagging neighbours.
const KEPT_DELTAS: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Keeper {
    latest: Option<Arc<Map>>,
    storing: Option<Arc<Map>>,
    durable: Option<Arc<Map>>,
    /// The version of the stored full map.
    base: MapVersion,
    /// The deltas that lead up to `latest`, without a gap.
    recent: VecDeque<Arc<Delta>>,
}

fn delta_key(version: MapVersion) -> String {
    format!("delta/{version}")
}

fn version_of(map: Option<&Arc<Map>>) -> MapVersion {
    map.map_or(0, |map| map.version())
}

impl Keeper {
    pub(crate) fn recover(recovered: &Recovered) -> Result<Keeper, StartError> {
        let latest = codec::recover(recovered, MAP_KEY)?;
        let mut keeper = Keeper { base: version_of(latest.as_ref()), latest, ..Keeper::default() };
        loop {
            let key = delta_key(keeper.version() + 1);
            let Some(delta) = codec::recover(recovered, &key)? else { break };
            if !keeper.extend(delta) {
                return Err(StartError::Unreadable(key));
            }
        }
        keeper.durable = keeper.latest.clone();
        Ok(keeper)
    }

    /// The newest map known. The directory has committed it, but it may not be acted on yet.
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
        if self.recent.len() == KEPT_DELTAS {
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
    pub(crate) fn begin_store(&mut self, outbox: &mut Outbox) {
        let stored = version_of(self.durable());
        if self.storing.is_some() || stored == self.version() {
            return;
        }
        let short = self.version() - self.base <= KEPT_DELTAS as u64;
        let deltas = self.since(stored).filter(|_| short).map(|deltas| {
            deltas.map(|delta| (delta_key(delta.version()), Some(codec::encode(delta)))).collect()
        });
        let values = deltas.unwrap_or_else(|| {
            let superseded = (self.base + 1..=stored).map(|version| (delta_key(version), None));
            self.base = self.version();
            superseded.chain([(MAP_KEY.into(), self.latest().map(codec::encode))]).collect()
        });
        self.storing = self.latest.clone();
        outbox.store(Storing::Map, values);
    }

    pub(crate) fn finish_store(&mut self) {
        self.durable = Some(self.storing.take().expect("a store of the map was begun"));
    }
}
