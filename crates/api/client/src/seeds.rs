//! The addresses that a client was given. They may be its only way in, as a forwarded port is.

use crate::{ConnectError, Map};
use rustc_hash::FxHashSet;
use std::sync::Arc;
use tonic::codegen::http::uri::Authority;

/// A link to a seed goes by this number plus the seed's place. No node has so great an id.
const FIRST_ID: u32 = 1 << 31;

#[derive(Clone)]
pub(crate) struct Seeds(Arc<[String]>);

impl Seeds {
    /// A mistyped one is refused now, and not missed only once the others are down.
    pub(crate) fn new(
        seeds: impl IntoIterator<Item = impl ToString>,
    ) -> Result<Seeds, ConnectError> {
        let check = |seed: &str| match seed.parse::<Authority>() {
            Ok(address) if address.port().is_some() => Ok(seed.to_owned()),
            _ => Err(ConnectError::new(&format!("`{seed}`"), "it is not of the form host:port")),
        };
        seeds
            .into_iter()
            .map(|seed| check(seed.to_string().trim()))
            .collect::<Result<_, _>>()
            .map(Seeds)
    }

    pub(crate) fn all(&self) -> &[String] {
        &self.0
    }

    pub(crate) fn is_seed(id: u32) -> bool {
        id >= FIRST_ID
    }

    /// Where the link to a node, or to a seed, leads.
    pub(crate) fn address_of<'a>(&'a self, id: u32, map: &'a Map) -> Option<&'a str> {
        match id.checked_sub(FIRST_ID) {
            Some(place) => self.0.get(place as usize).map(String::as_str),
            None => map.address_of(id),
        }
    }

    /// Whom to ask for what any node can do, in order. A seed that the map does not name comes first,
    /// since it may be there for want of a way to those that it does. Any other comes last: another
    /// node than the map says may answer at it.
    pub(crate) fn around(&self, map: &Map) -> Vec<u32> {
        let addresses: FxHashSet<_> = map.nodes().iter().map(|it| &*it.client_address).collect();
        let is_named =
            |&id: &u32| self.address_of(id, map).is_some_and(|it| addresses.contains(it));
        let (mut named, mut others): (Vec<_>, Vec<_>) =
            (FIRST_ID..).take(self.0.len()).partition(is_named);
        let mut nodes: Vec<_> = map.nodes().iter().map(|node| node.id).collect();
        for ids in [&mut others, &mut nodes, &mut named] {
            let by = rand::random_range(0..=ids.len());
            ids.rotate_left(by);
        }
        [others, nodes, named].concat()
    }
}
