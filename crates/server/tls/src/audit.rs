//! The audit log: events under the [`TARGET`] of `tracing`, which a node also writes to a file.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Write},
    io,
    net::SocketAddr,
    sync::Mutex,
    time::{Duration, Instant},
};

/// Tells audit events from all others.
pub const TARGET: &str = "audit";

/// A command may name 100,000 groups.
const MAX_COMMAND_CHARS: usize = 400;
/// Anyone who can reach a port can be refused, and must not be able to fill the disk that way.
const MAX_REFUSALS: u64 = 100;
const PERIOD_FOR_CERTIFICATES: Duration = Duration::from_secs(60);
const PERIOD_FOR_COMMANDS: Duration = Duration::from_secs(3_600);

static REFUSED_CERTIFICATES: Mutex<Quota> = Mutex::new(Quota::UNUSED);
/// Each holder has a quota, so that one cannot hide another. Only the authority can add a holder.
static REFUSED_COMMANDS: Mutex<BTreeMap<String, Quota>> = Mutex::new(BTreeMap::new());

/// `who` has asked for an administrative `command`. One that is allowed is always recorded.
pub fn command(who: impl Display, from: SocketAddr, command: impl fmt::Debug, allowed: bool) {
    let mut unrecorded = None;
    if !allowed {
        let mut quotas = REFUSED_COMMANDS.lock().expect("no panic is survived");
        let quota = quotas.entry(who.to_string()).or_insert(Quota::UNUSED);
        let Some(left_out) = quota.take(PERIOD_FOR_COMMANDS) else { return };
        unrecorded = Some(left_out);
    }
    let mut text = Excerpt(String::new());
    let rest = if write!(text, "{command:?}").is_err() { "..." } else { "" };
    let command = format_args!("{}{rest}", text.0);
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

/// Stops the formatting once it has enough.
struct Excerpt(String);

impl Write for Excerpt {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        self.0.push_str(&text[..text.floor_char_boundary(MAX_COMMAND_CHARS - self.0.len())]);
        if self.0.len() + 4 > MAX_COMMAND_CHARS { Err(fmt::Error) } else { Ok(()) }
    }
}
