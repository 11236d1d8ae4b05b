//! The map in pieces of bounded size: a head, and a page for each of some fixed ranges of hashes.
//!
//! The pieces need not be of one version. A delta states results, so replaying the deltas that
//! followed each piece brings them all to the same map.

use crate::{Delta, Invalid, Map, NodeRecord, Span, map::invalid::require};
use quillmark_model::{ClusterId, GroupId, MapVersion, NodeId};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Keeps a page to about 100 kB when every group is a span of its own.
pub const PAGE_GROUPS: u64 = 4096;
const MIN_PAGES: u64 = 64;
const MAX_PAGES: u64 = 2048;

/// All of a map but the present placement of its data groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Head(Map);

impl Head {
    /// The version that it was taken from.
    pub fn version(&self) -> MapVersion {
        self.0.version
    }

    /// Whose map it is.
    pub fn cluster(&self) -> ClusterId {
        self.0.cluster()
    }

    /// All its nodes.
    pub fn nodes(&self) -> &std::collections::BTreeMap<NodeId, NodeRecord> {
        self.0.nodes()
    }

    /// What it says about a node.
    pub fn node(&self, node: NodeId) -> Option<&NodeRecord> {
        self.0.node(node)
    }
}

/// The placement of the groups that hold one range of hashes, as of one version.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Page {
    version: MapVersion,
    first_hash: u64,
    spans: Vec<Span>,
}

impl Page {
    /// The version that it was taken from.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// How many spans it has.
    pub fn span_count(&self) -> u64 {
        self.spans.len() as u64
    }
}

impl Map {
    /// Its head.
    pub fn head(&self) -> Head {
        Head(Map { spans: self.bootstrap.spans.clone(), ..self.clone() })
    }

    /// How many pages it has, which never changes.
    pub fn pages(&self) -> u64 {
        self.groups().div_ceil(self.page_groups())
    }

    /// One of those pages.
    pub fn page(&self, index: u64) -> Page {
        let spans = self.spans.within(self.groups_on(index)).collect();
        Page { version: self.version, first_hash: self.first_hash_on(index), spans }
    }

    /// Whether that page adds up.
    pub fn is_page_sound(&self, index: u64) -> bool {
        self.are_spans_sound(self.groups_on(index))
    }

    /// Where a page's range of hashes begins. It ends where the next one begins.
    pub fn first_hash_on(&self, page: u64) -> u64 {
        *self.hashes_of(self.groups_on(page).start).start()
    }

    fn page_groups(&self) -> u64 {
        let pages = self.groups().div_ceil(PAGE_GROUPS).clamp(MIN_PAGES, MAX_PAGES);
        self.groups().div_ceil(pages)
    }

    fn groups_on(&self, page: u64) -> Range<GroupId> {
        page * self.page_groups()..self.groups().min((page + 1) * self.page_groups())
    }
}

/// A map that is being put together. Each step takes time in proportion to the piece given.
#[derive(Debug)]
pub struct Assembly {
    map: Map,
    /// The version of the pages that are in place. The head may be ahead of it.
    version: MapVersion,
    placed: Vec<bool>,
}

impl Assembly {
    /// Starts from `head`. The result shares memory with the `older` map wherever they agree.
    pub fn new(Head(mut map): Head, older: Option<&Map>) -> Assembly {
        if let Some(older) = older.filter(|it| it.bootstrap == map.bootstrap && map.version > 1) {
            map.spans = older.spans.clone();
        }
        // At the bootstrap, the head says it all.
        let placed = vec![map.version == 1; map.pages() as usize];
        Assembly { version: map.version, placed, map }
    }

    /// Puts a map together from pieces of any versions, and from ascending `deltas`.
    pub fn restore(head: Head, mut pages: Vec<Page>, deltas: Vec<Delta>) -> Result<Map, Invalid> {
        let mut assembly = Assembly::new(head, None);
        pages.sort_by_key(Page::version);
        assembly.version = pages.iter().map(Page::version).fold(assembly.version, u64::min);
        let mut pages = pages.into_iter().peekable();
        let oldest = assembly.version;
        let mut deltas = deltas.iter().skip_while(|delta| delta.version() <= oldest);
        loop {
            while let Some(page) = pages.next_if(|page| page.version == assembly.version) {
                assembly.place(page)?;
            }
            let Some(delta) = deltas.next() else { break };
            assembly.apply(delta)?;
        }
        assembly.finished().filter(|_| pages.next().is_none()).ok_or(Invalid::Incomplete)
    }

    /// The version that the next page must be of, and that the next delta must follow.
    pub fn version(&self) -> MapVersion {
        self.version
    }

    /// The first page that it lacks.
    pub fn missing_page(&self) -> Option<u64> {
        self.placed.iter().position(|placed| !placed).map(|index| index as u64)
    }

    /// Brings the head, and the pages that are in place, to the next version.
    pub fn apply(&mut self, delta: &Delta) -> Result<(), Invalid> {
        let out_of_order = Invalid::OutOfOrder { map: self.version, delta: delta.version() };
        require(delta.version() == self.version + 1, out_of_order)?;
        let mut edits = delta.unpack(self.map.groups())?;
        if delta.version() > self.map.version {
            self.map = self.map.with_head_of(delta)?;
        }
        let page = |group| (group / self.map.page_groups()) as usize;
        edits.retain(|it| {
            self.placed[page(it.groups.start)..=page(it.groups.end - 1)].contains(&true)
        });
        self.map.spans.overwrite(edits);
        self.version += 1;
        Ok(())
    }

    /// Puts a page in place.
    pub fn place(&mut self, Page { version, first_hash, spans }: Page) -> Result<(), Invalid> {
        require(version == self.version, Invalid::Version)?;
        let index = self.map.group_of(first_hash) / self.map.page_groups();
        let groups = self.map.groups_on(index);
        let covered = spans.iter().try_fold(groups.start, |end, span| {
            (span.groups.start == end && span.groups.end > end).then_some(span.groups.end)
        });
        require(covered == Some(groups.end), Invalid::Groups)?;
        for span in &spans {
            self.map.validate_placement(&span.assignment, &span.pins)?;
        }
        let mut edits = Vec::new();
        self.map.spans.find_differences(&spans, &mut edits);
        self.map.spans.overwrite(edits);
        self.placed[index as usize] = true;
        Ok(())
    }

    /// The map, once nothing is missing.
    pub fn finished(&self) -> Option<Map> {
        (self.missing_page().is_none() && self.version == self.map.version)
            .then(|| self.map.clone())
    }
}
