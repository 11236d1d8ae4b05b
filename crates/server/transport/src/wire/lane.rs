//! The classes of traffic that share a link.

use quillmark_model::Urgency;

/// An ordered stream of items. Every frame has room for a fixed share of each lane, so none can
/// starve another, or delay it by more than that share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lane {
    SmallNotes,
    Quiet,
    Lazy,
    Hot,
    LargeNotes,
}

/// The size of the length that goes before each item.
pub(crate) const PREFIX: usize = 4;

impl Lane {
    /// In their order within a frame.
    pub(crate) const ALL: [Lane; 5] =
        [Lane::SmallNotes, Lane::Quiet, Lane::Lazy, Lane::Hot, Lane::LargeNotes];

    /// The largest payload on a link: every lane's share and its length, and a stamp.
    pub(crate) fn payload_limit() -> usize {
        Lane::ALL.iter().map(|lane| 2 + lane.share()).sum::<usize>() + 64
    }

    pub(crate) fn of_message(urgency: Urgency) -> Lane {
        match urgency {
            Urgency::Quiet => Lane::Quiet,
            Urgency::Hot => Lane::Hot,
            Urgency::Lazy => Lane::Lazy,
        }
    }

    pub(crate) fn of_note(note: &[u8]) -> Lane {
        if note.len() <= Lane::SmallNotes.share() { Lane::SmallNotes } else { Lane::LargeNotes }
    }

    pub(crate) fn carries_notes(self) -> bool {
        matches!(self, Lane::SmallNotes | Lane::LargeNotes)
    }

    /// The most bytes of it in one frame.
    pub(crate) fn share(self) -> usize {
        match self {
            Lane::Quiet => 60 << 10,
            Lane::Hot => 32 << 10,
            Lane::SmallNotes | Lane::Lazy | Lane::LargeNotes => 16 << 10,
        }
    }

    /// Its queue takes nothing more once it holds this many bytes. The large ones leave room
    /// behind an item of the greatest size.
    pub(crate) fn capacity(self) -> usize {
        match self {
            Lane::Quiet | Lane::Hot | Lane::LargeNotes => 24 << 20,
            Lane::Lazy => 8 << 20,
            Lane::SmallNotes => 1 << 20,
        }
    }
}
