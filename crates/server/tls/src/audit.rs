//! The audit log: events under the [`TARGET`] of `tracing`, which a node also writes to a file.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Write},
    io,
    net::{IpAddr, SocketAddr},
    sync::Mutex,
    time::{Duration, Instant},
};

/// Tells audit events from all others.
pub const TARGET: &str = "audit";

/// For each list in a command, which may name 100,000 groups.
const MAX_LIST_CHARS: usize = 200;
/// More than any path has, or any name in a bucket.
const MAX_STRING_CHARS: usize = 5_000;
const MAX_COMMAND_BYTES: usize = 64 << 10;
/// An act that takes many calls is recorded again after this long.
const PERIOD_FOR_REPEATS: Duration = Duration::from_secs(60);
const MAX_RECENT: usize = 1_024;
/// Anyone who can reach a port can be refused, and must not be able to fill the disk that way.
const MAX_REFUSALS: u64 = 100;
const PERIOD_FOR_CERTIFICATES: Duration = Duration::from_secs(60);
const PERIOD_FOR_COMMANDS: Duration = Duration::from_secs(3_600);

static REFUSED_CERTIFICATES: Mutex<Quota> = Mutex::new(Quota::UNUSED);
/// Each holder has a quota, so that one cannot hide another. Only the authority can add a holder.
static REFUSED_COMMANDS: Mutex<BTreeMap<String, Quota>> = Mutex::new(BTreeMap::new());

/// When each such act was last recorded, by its caller's address and its description.
static RECENT: Mutex<BTreeMap<(IpAddr, String), Instant>> = Mutex::new(BTreeMap::new());

/// Records a [`command`] that takes many calls, once a minute. Its description must be short.
pub fn repeated_command(who: impl Display, from: SocketAddr, act: impl fmt::Debug, allowed: bool) {
    let key = (from.ip(), format!("{who} {act:?} {allowed}"));
    let mut recent = RECENT.lock().expect("no panic is survived");
    if recent.get(&key).is_some_and(|at| at.elapsed() < PERIOD_FOR_REPEATS) {
        return;
    }
    if recent.len() >= MAX_RECENT {
        recent.clear();
    }
    recent.insert(key, Instant::now());
    drop(recent);
    command(who, from, act, allowed);
}

/// `who` has asked for an administrative `command`. One that is allowed is always recorded.
pub fn command(who: impl Display, from: SocketAddr, command: impl fmt::Debug, allowed: bool) {
    let mut unrecorded = None;
    if !allowed {
        let mut quotas = REFUSED_COMMANDS.lock().expect("no panic is survived");
        let quota = quotas.entry(who.to_string()).or_insert(Quota::UNUSED);
        let Some(left_out) = quota.take(PERIOD_FOR_COMMANDS) else { return };
        unrecorded = Some(left_out);
    }
    let mut text = Excerpt::default();
    let rest = if write!(text, "{command:?}").is_err() { "..." } else { "" };
    let command = format_args!("{}{rest}", text.kept);
    tracing::info!(target: TARGET, %who, %from, %command, allowed, unrecorded, "command");
}

/// Records a [`refusal`], unless the handshake failed only because the connection did.
pub fn handshake_failure(port: &str, from: SocketAddr, error: &io::Error) {
    if error.kind() == io::ErrorKind::InvalidData {
        refusal(port, from, error);
    }
}

/// A connection to the `client` or `peer` port was refused, or ended, over its certificate.
pub fn refusal(port: &str, from: SocketAddr, why: impl Display) {
    let mut quota = REFUSED_CERTIFICATES.lock().expect("no panic is survived");
    if let Some(unrecorded) = quota.take(PERIOD_FOR_CERTIFICATES) {
        tracing::info!(target: TARGET, port, %from, %why, unrecorded, "refused a certificate");
    }
}

/// Counts the refusals of one period.
struct Quota {
    began: Option<Instant>,
    count: u64,
    unrecorded: u64,
}

impl Quota {
    const UNUSED: Quota = Quota { began: None, count: 0, unrecorded: 0 };

    /// If this refusal is to be recorded, how many were left out before it. Beyond the quota one is
    /// recorded whenever the count has doubled, so that the log shows the size of a flood.
    fn take(&mut self, period: Duration) -> Option<u64> {
        if self.began.is_none_or(|began| began.elapsed() >= period) {
            (self.began, self.count) = (Some(Instant::now()), 0);
        }
        self.count += 1;
        if self.count > MAX_REFUSALS && !self.count.is_power_of_two() {
            self.unrecorded += 1;
            return None;
        }
        Some(std::mem::take(&mut self.unrecorded))
    }
}

/// Shortens lists and strings, so that the fields after them are kept too.
#[derive(Default)]
struct Excerpt {
    kept: String,
    open_lists: usize,
    is_in_string: bool,
    is_escaped: bool,
    /// In the outermost list or string that is open.
    field_chars: usize,
}

impl Write for Excerpt {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        text.chars().try_for_each(|next| self.write_char(next))
    }

    fn write_char(&mut self, next: char) -> fmt::Result {
        match next {
            _ if self.is_escaped => self.is_escaped = false,
            '\\' => self.is_escaped = true,
            '"' => self.is_in_string = !self.is_in_string,
            '[' if !self.is_in_string => self.open_lists += 1,
            ']' if !self.is_in_string => self.open_lists = self.open_lists.saturating_sub(1),
            _ => {}
        }
        let is_in_field = self.is_in_string || self.open_lists > 0;
        self.field_chars = if is_in_field { self.field_chars + 1 } else { 0 };
        let most = if self.open_lists > 0 { MAX_LIST_CHARS } else { MAX_STRING_CHARS };
        match self.field_chars.checked_sub(most) {
            None => self.kept.push(next),
            Some(0) => self.kept.push_str("..."),
            Some(_) => {}
        }
        if self.kept.len() < MAX_COMMAND_BYTES { Ok(()) } else { Err(fmt::Error) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_fields_after_a_long_list_or_string_are_kept() {
        let mut text = Excerpt::default();
        write!(text, "{:?}", (vec![7; 100_000], "\"[".repeat(5_000), 3)).unwrap();
        assert!(
            text.kept.len() < MAX_STRING_CHARS + 300 && text.kept.ends_with("...\", 3)"),
            "{}",
            text.kept
        );
    }
}
