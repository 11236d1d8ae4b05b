//! The record: one JSON event to a line. Times are the recorder's, in microseconds since 1970.
#![allow(missing_docs)] // The fields that need a word have one.

use crate::books::record::Books;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::{fs::File, io::BufRead, io::BufReader, path::Path};

pub const SECOND: u64 = 1_000_000;
/// The size of a full group.
pub(crate) const FULL_GROUP_BYTES: usize = 2 << 20;

/// Names one posting, and is part of the keys that it writes.
pub type Token = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// An account, by its index, with its group and that group's version before the load began.
    Account {
        account: usize,
        name: String,
        group: u64,
        version: u64,
    },
    Call(Call),
    /// All that concerns payments between accounts.
    Books(Box<Books>),
    Audit(Audit),
    Export(Export),
    Copy(GroupCopy),
    Probe(Probe),
    Roles(Roles),
    Removal(Removal),
    Move(Move),
    Command(Command),
    /// The documents promise service now, so every group must take a write between these times.
    Demand {
        why: String,
        from: u64,
        to: u64,
        /// The groups to which the promise does not apply.
        #[serde(default)]
        excused: Vec<u64>,
    },
    /// The node's process was paused throughout, and so saw nothing that was sent meanwhile.
    Paused {
        node: u32,
        from: u64,
        to: u64,
    },
    /// The node had by then run on a disk that was declared destroyed, and exited.
    Disowned {
        node: u32,
        until: u64,
    },
    Cloned(Cloned),
    /// The node's clock was set, to a wrong time or to the right one.
    ClockSet {
        node: u32,
        at: u64,
        seconds_ahead: i64,
    },
    /// A process exited when it should not have, or did not when it should.
    Misbehaved {
        at: u64,
        what: String,
    },
    Note {
        at: u64,
        what: String,
    },
    /// Without this the record lacks the calls that were in flight, and cannot be judged.
    End,
}

/// One request, and every copy of it that was sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub account: usize,
    pub work: Work,
    pub deadline: u64,
    /// The deadline was sent only as a gRPC timeout.
    #[serde(default)]
    pub is_relative: bool,
    pub attempts: Vec<Attempt>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Work {
    Post(Posting),
    /// Reads the account's state, and the entry of an acknowledged posting.
    Read {
        entry: Option<Token>,
        by: Lookup,
    },
}

impl Work {
    /// The plainest read.
    pub const READ: Work = Work::Read { entry: None, by: Lookup::Gets };
}

/// Which operations a read uses. All must give the same answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Lookup {
    Gets,
    Scans { reverse: bool },
}

/// A write that raises the account's count, swaps its token in as the last, adds `delta` to the
/// balance unless that would overdraw it, counts its own runs, and stores an entry of `size` bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Posting {
    pub token: Token,
    pub delta: i64,
    pub size: usize,
    /// An acknowledged posting whose entry this one deletes. No other posting deletes that one.
    pub deletes: Option<Token>,
    pub has_id: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub node: u32,
    /// Sent on `Pipeline`, which never forwards, and not through `Execute`.
    pub direct: bool,
    pub sent: u64,
    pub received: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// For a posting, `state.last` is the token that it replaced. `entry` is a digest.
    Done {
        version: u64,
        state: State,
        entry: Option<u64>,
    },
    Overdrawn {
        version: u64,
        balance: i64,
    },
    Refused(String),
    Unknown,
    /// A reply that fits the request in no history.
    Malformed(String),
}

impl Outcome {
    /// The version, if the request was answered.
    pub fn version(&self) -> Option<u64> {
        match self {
            Self::Done { version, .. } | Self::Overdrawn { version, .. } => Some(*version),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub count: u64,
    pub last: Option<Token>,
    pub balance: i64,
}

/// All of one account at one version, once the load has ended.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub account: usize,
    pub version: u64,
    pub state: State,
    /// How often each posting ran.
    pub runs: Vec<(Token, u64)>,
    /// The digest of each entry.
    pub entries: Vec<(Token, u64)>,
    /// Keys that no posting writes, or that came out of order.
    pub strays: Vec<String>,
}

/// Every account, as an export or a backup that ran between these times had it, without versions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub from: u64,
    pub to: u64,
    /// In the order of the accounts.
    pub audits: Vec<Audit>,
    /// The accounts and keys that no posting writes.
    pub strays: Vec<String>,
}

/// One node's own copy of a group, once the load has ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupCopy {
    pub node: u32,
    pub group: u64,
    /// The group's accounts in their order, or why they could not be read. Others' keys are left out.
    pub audits: Result<Vec<Audit>, String>,
}

/// A request for a node's copy of a group that was once removed from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub node: u32,
    pub group: u64,
    pub sent: u64,
    pub received: u64,
    pub was_served: bool,
}

/// A second process of `node` ran on a copy of its disk, and is in the record as `alias`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cloned {
    pub node: u32,
    pub alias: u32,
    pub from: u64,
    /// When the original had exited.
    pub ousted: u64,
    pub to: u64,
}

/// The replicas that one node said it had, as sorted pairs of group and replica id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roles {
    pub node: u32,
    pub sent: u64,
    pub received: u64,
    pub replicas: Vec<(u64, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    pub node: u32,
    pub group: u64,
    /// An id that no removed replica exceeds, and that any later one on that node does.
    pub bound: u64,
    pub asked: u64,
    pub acknowledged: u64,
}

/// A move, once the recorder has stopped asking for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Move {
    pub node: u32,
    pub groups: Vec<u64>,
    pub asked: u64,
    /// `None` if it was still open long after every fault had been mended.
    pub ending: Option<Ending>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Finished,
    Refused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    pub line: String,
    pub started: u64,
    pub ended: u64,
    /// Its exit code, as a shell would give it, or `None` if it was still running at its limit.
    pub code: Option<i32>,
    /// What the documents promise, if the faults of the moment decide it.
    pub must_succeed: Option<bool>,
    pub output: String,
}

impl Command {
    pub fn succeeded(&self) -> bool {
        self.code == Some(0)
    }
}

/// The value of a posting's entry, which does not compress.
pub fn entry_value(token: Token, size: usize) -> Vec<u8> {
    (0u64..)
        .flat_map(|word| digest(&(token << 20 | word).to_le_bytes()).to_le_bytes())
        .take(size)
        .collect()
}

pub fn digest(value: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(value)
}

pub fn books(events: &mut [Event]) -> Option<&mut Books> {
    events
        .iter_mut()
        .find_map(|it| if let Event::Books(books) = it { Some(&mut **books) } else { None })
}

pub fn read(path: &Path) -> Result<Vec<Event>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let lines = BufReader::new(file).lines();
    let events: Vec<Event> =
        lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect::<Result<_>>()?;
    ensure!(matches!(events.last(), Some(Event::End)), "the record is unfinished");
    Ok(events)
}
