//! The priority classes of the traffic that shares a link.

use quillmark_model::Urgency;

/// An ordered stream of items. Every frame has room for a fixed share of each class, so none can
/// starve another, or delay it by more than that share.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    SmallControl,
    Quiet,
    Lazy,
    Hot,
    LargeControl,
}

/// The size of the length that goes before each item.
pub(crate) const PREFIX: usize = 4;

impl Class {
    /// In their order within a frame.
    pub(crate) const ALL: [Class; 5] =
        [Class::SmallControl, Class::Quiet, Class::Lazy, Class::Hot, Class::LargeControl];

    /// The largest payload on a link: every class's share and its length, and a stamp.
    pub(crate) fn payload_limit() -> usize {
        Class::ALL.iter().map(|class| 2 + class.share()).sum::<usize>() + 64
    }

    pub(crate) fn of_message(urgency: Urgency) -> Class {
        match urgency {
            Urgency::Quiet => Class::Quiet,
            Urgency::Hot => Class::Hot,
            Urgency::Lazy => Class::Lazy,
        }
    }

    pub(crate) fn of_control(control_message: &[u8]) -> Class {
        if control_message.len() <= Class::SmallControl.share() {
            Class::SmallControl
        } else {
            Class::LargeControl
        }
    }

    pub(crate) fn carries_control(self) -> bool {
        matches!(self, Class::SmallControl | Class::LargeControl)
    }

    /// The most bytes of it in one frame.
    pub(crate) fn share(self) -> usize {
        match self {
            Class::Quiet => 60 << 10,
            Class::Hot => 32 << 10,
            Class::SmallControl | Class::Lazy | Class::LargeControl => 16 << 10,
        }
    }

    /// Its queue takes nothing more once it holds this many bytes. The large ones leave room
    /// behind an item of the greatest size.
    pub(crate) fn capacity(self) -> usize {
        match self {
            Class::Quiet | Class::Hot | Class::LargeControl => 24 << 20,
            Class::Lazy => 8 << 20,
            Class::SmallControl => 1 << 20,
        }
    }
}
