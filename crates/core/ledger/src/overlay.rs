//! Reading through changes that have not been stored yet.

mod edits;
mod filter;
mod merge;
mod run;
mod scanned;

pub(crate) use edits::{Savepoint, Slot, Value};
pub(crate) use merge::{Changes, Span, Visit, scan_through};
pub(crate) use run::Run;

use crate::{Draft, content_checksum::hash_key, keys::Account, pool::Pooled};
use edits::Edits;
use merge::amend;
use quillmark_model::{CopyId, Data, GroupId};
use scanned::Scanned;
use std::cell::{Cell, RefCell};

/// Work that must not wait gives up once it has read this much, since it is meant for small requests.
const MAX_PROMPT_BYTES: usize = 8 << 10;

/// A stored copy with drafts on top, and then the changes of the present entry.
pub(crate) struct Overlay<'a> {
    below: Below<'a>,
    pub(crate) edits: Pooled<Edits>,
    /// The size of the large results that operations had before they failed.
    pub(crate) discarded_bytes: usize,
    /// The hashes of the malformed rules that operations took for none. Those may be damage, or a number that
    /// version 0.3 stored under that name. They are joined by OR, since only some replicas make dry runs.
    pub(crate) ignored: Cell<u64>,
}

/// The stored copy and the drafts.
struct Below<'a> {
    data: &'a dyn Data,
    group: GroupId,
    copy: CopyId,
    drafts: &'a [Pooled<Draft>],
    is_careful: bool,
    may_wait: bool,
    is_aside: bool,
    has_missed: Cell<bool>,
    prompt_bytes: Cell<usize>,
    scanned: Memo,
}

type Memo = RefCell<Option<Box<Scanned>>>;

impl<'a> Overlay<'a> {
    #[inline]
    pub(crate) fn new(
        data: &'a dyn Data,
        (group, copy): (GroupId, CopyId),
        drafts: &'a [Pooled<Draft>],
        is_careful: bool,
    ) -> Overlay<'a> {
        let (may_wait, (has_missed, prompt_bytes, scanned)) = (true, Default::default());
        let below = Below {
            data,
            group,
            copy,
            drafts,
            is_careful,
            may_wait,
            is_aside: false,
            has_missed,
            prompt_bytes,
            scanned,
        };
        Overlay { below, edits: Pooled::default(), discarded_bytes: 0, ignored: Cell::new(0) }
    }

    pub(crate) fn group(&self) -> GroupId {
        self.below.group
    }

    /// From now on a scan, or a read that would wait, finds nothing and is a *miss*.
    pub(crate) fn stay_in_memory(&mut self) {
        self.below.may_wait = false;
    }

    /// From now on the copy may be written meanwhile. Scans must ascend, and no number may be read.
    pub(crate) fn step_aside(&mut self) {
        self.below.is_aside = true;
    }

    /// Whether it has shown less than there is. Nothing may come of it then.
    pub(crate) fn has_missed(&self) -> bool {
        self.below.has_missed.get()
    }

    /// Whether it gives up before it has read much.
    pub(crate) fn stays_in_memory(&self) -> bool {
        !self.below.may_wait
    }

    /// Whether slow work may be done. If not, that is a miss.
    pub(crate) fn may_wait(&self) -> bool {
        self.below.has_missed.set(!self.below.may_wait);
        self.below.may_wait
    }

    /// Whether a read has waited for the disk since this was last asked, and others may do so.
    #[inline]
    pub(crate) fn has_waited(&self) -> bool {
        self.below.may_wait && !self.below.is_careful && self.below.data.has_waited()
    }

    /// See [`Data::read_ahead`].
    pub(crate) fn read_ahead(&self, keys: Vec<Vec<u8>>) {
        self.below.data.read_ahead(self.below.group, self.below.copy, &keys);
    }

    /// Reads a key of an account into the edits.
    #[inline]
    pub(crate) fn load(&mut self, section: u8, account: Account<'_>, key: &[u8]) -> Slot {
        let (edits, below) = (&mut *self.edits, &self.below);
        let slot = edits.slot(|out| account.write_key(section, key, out));
        edits.load(slot, |key, hash, out| below.read(key, hash, out));
        slot
    }

    /// A copy of any record.
    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        let (hash, mut value) = (hash_key(key), Vec::new());
        match self.edits.find(key, hash).map(|slot| self.edits.place_of(slot)) {
            None | Some(Value::Unknown) => self.below.read(key, hash, &mut value).then_some(value),
            Some(known) => self.edits.bytes_at(known).map(Into::into),
        }
    }

    /// Changes a record without reading it, given its [weight](crate::content_checksum::weight), or
    /// 0 if it is missing.
    pub(crate) fn overwrite(&mut self, key: &[u8], weight: u64, value: Option<&[u8]>) {
        let slot = self.edits.slot(|out| out.extend_from_slice(key));
        self.edits.overwrite(slot, weight, value);
    }

    /// Passes on what is `found`. If that is nothing, the copy is marked as unreadable for `what`.
    #[inline]
    pub(crate) fn demand<T>(&self, what: &'static str, found: Option<T>) -> Option<T> {
        if found.is_none() && !self.has_missed() {
            self.below.data.note_malformed(self.below.group, what);
        }
        found
    }

    pub(crate) fn scan(&self, span: Span<'_>, visit: Visit<'_>) {
        self.scan_with(Some(&self.below.scanned), span, visit);
    }

    /// The same, for a span that will not be scanned again.
    pub(crate) fn scan_once(&self, span: Span<'_>, visit: Visit<'_>) {
        self.scan_with(None, span, visit);
    }

    fn scan_with(&self, memo: Option<&Memo>, span: Span<'_>, visit: Visit<'_>) {
        if span.start < span.end && self.may_wait() {
            let below = |visit: Visit<'_>| self.below.scan(self.below.drafts, memo, span, visit);
            amend(self.edits.within(span).into_iter(), span.reverse, below, visit);
        }
    }
}

impl Below<'_> {
    /// Appends the value of a key to `out`, and says whether there is one.
    fn read(&self, key: &[u8], hash: u64, out: &mut Vec<u8>) -> bool {
        let &Below { data, group, copy, is_careful, .. } = self;
        let runs = self.drafts.iter().rev().map(|draft| &draft.run);
        let mut runs = runs.filter(|run| is_careful || run.may_contain(hash));
        if let Some(value) = runs.find_map(|run| run.get(key)) {
            return value.inspect(|value| out.extend_from_slice(value)).is_some();
        }
        if self.may_wait && is_careful {
            let value = data.get_uncached(group, copy, key);
            return value.inspect(|value| out.extend_from_slice(value)).is_some();
        }
        if self.may_wait {
            return data.get_into(group, copy, key, out);
        }
        let start = out.len();
        let is_in_vain =
            self.has_missed.get() || is_careful || self.prompt_bytes.get() > MAX_PROMPT_BYTES;
        let found = if is_in_vain { None } else { data.get_cached_into(group, copy, key, out) };
        self.has_missed.set(found.is_none());
        self.prompt_bytes.update(|bytes| bytes + key.len() + out.len() - start);
        found == Some(true)
    }

    /// Scans a span of what is stored, as amended by `drafts`.
    fn scan(
        &self,
        drafts: &[Pooled<Draft>],
        memo: Option<&Memo>,
        span: Span<'_>,
        visit: Visit<'_>,
    ) {
        for (place, draft) in drafts.iter().enumerate().rev() {
            let within = draft.run.within(span);
            if within.len() > 0 {
                let below = |visit: Visit<'_>| self.scan(&drafts[..place], memo, span, visit);
                return amend(within, span.reverse, below, visit);
            }
        }
        let stored = |Span { start, end, reverse }: Span<'_>, visit: Visit<'_>| match reverse {
            false if self.is_aside => {
                self.data.scan_aside(self.group, self.copy, start..end, visit)
            }
            _ if !self.is_careful => {
                self.data.scan_filtered(self.group, self.copy, start..end, reverse, visit);
            }
            false => self.data.scan(self.group, self.copy, start, end, visit),
            true => self.data.scan_reverse(self.group, self.copy, start, end, visit),
        };
        match memo {
            Some(memo) => memo.borrow_mut().get_or_insert_default().scan(span, stored, visit),
            None => stored(span, visit),
        }
    }
}
