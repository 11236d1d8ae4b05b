//! How soon mail must be read.

/// How soon a message must be read. One that can wait is read with the group's next mail, or else at
/// the end of a period, along with all other such mail. That saves most wake-ups.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MailPriority {
    /// At once.
    Prompt,
    /// When a [`Lane`](crate::Lane) has time, and within
    /// [`Config::max_deferral`](crate::Config::max_deferral). At once if there is no lane, or the group is hot.
    Deferred,
    /// Within [`Config::unhurried_period`](crate::Config::unhurried_period).
    Unhurried,
    /// Within [`Config::lazy_period`](crate::Config::lazy_period).
    Lazy,
    /// Other mail is likely to follow, and if none does, within
    /// [`Config::idle_period`](crate::Config::idle_period).
    Idle,
    /// As soon as the group has as many such messages as it [needs](crate::Inbox::await_answers).
    /// If it needs none, they are deferred.
    Answer,
}
