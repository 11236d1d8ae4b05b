//! The record of what clients sent and got back.
//!
//! It is kept on disk, split by group, so that only a part of a long run is ever in memory.

use crate::account::{Account, Action, State};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

/// How many files a history is split into.
pub(crate) const SHARDS: u64 = 64;

/// Microseconds since the run began, by the clients' monotonic clock.
pub(crate) type Micros = i64;

/// One request, with every copy of it that was sent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Record {
    pub(crate) number: u64,
    pub(crate) account: Account,
    pub(crate) action: Action,
    pub(crate) deadline: Micros,
    pub(crate) attempts: Vec<Attempt>,
}

/// One copy of a request, sent to one node.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub(crate) node: u32,
    pub(crate) call: Call,
    pub(crate) sent: Micros,
    pub(crate) ended: Micros,
    pub(crate) outcome: Outcome,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Call {
    Pipeline,
    Execute,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Answered(Answer),
    /// This copy had no effect and never will.
    Refused(Refused),
    /// OUTCOME_UNKNOWN, a broken connection, or silence.
    Unknown,
    /// A reply that the API does not allow for this request.
    Malformed(String),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Refused {
    Busy,
    Expired,
    /// With the node to try next, or 0.
    NotLeader(u32),
    /// There was no connection to send it on.
    Unsent,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) version: u64,
    pub(crate) found: Found,
    /// Only for [`Action::List`].
    pub(crate) page: Option<Box<Page>>,
}

/// What an answer shows of the account, just before the request ran.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Found {
    Done(State),
    /// The balance or the holder that made it abort.
    Aborted(i64),
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub(crate) entries: Vec<u64>,
    pub(crate) more: bool,
}

/// One account, as an export or a backup has it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Extract {
    pub(crate) account: Account,
    /// When the command did.
    pub(crate) began: Micros,
    pub(crate) ended: Micros,
    pub(crate) state: State,
    pub(crate) entries: Vec<u64>,
}

impl Attempt {
    pub(crate) fn answer(&self) -> Option<&Answer> {
        if let Outcome::Answered(answer) = &self.outcome { Some(answer) } else { None }
    }

    pub(crate) fn refused(&self) -> bool {
        matches!(self.outcome, Outcome::Refused(_))
    }
}

/// The files that hold a run's records and extracts.
pub(crate) struct History {
    directory: PathBuf,
    records: Shards,
    extracts: Shards,
}

impl History {
    pub(crate) fn create(directory: PathBuf) -> Result<History> {
        fs::create_dir_all(&directory)?;
        let records = Shards::create(&directory, "shard")?;
        Ok(History { records, extracts: Shards::create(&directory, "extracts")?, directory })
    }

    pub(crate) fn append(&self, record: &Record) {
        self.records.append(record.account.group, record);
    }

    pub(crate) fn append_extract(&self, extract: &Extract) {
        self.extracts.append(extract.account.group, extract);
    }

    /// Every record of the groups that leave this remainder when divided by [`SHARDS`].
    pub(crate) fn read(&self, shard: u64) -> Result<Vec<Record>> {
        self.records.read(shard)
    }

    /// Likewise.
    pub(crate) fn read_extracts(&self, shard: u64) -> Result<Vec<Extract>> {
        self.extracts.read(shard)
    }

    /// Writes one group's records as text, for a person to study.
    pub(crate) fn transcribe(&self, group: u64) -> Result<()> {
        let mut records = self.read(group % SHARDS)?;
        records.retain(|record| record.account.group == group);
        records.sort_by_key(|record| record.number);
        let file = File::create(self.directory.join(format!("group-{group}.txt")))?;
        let mut text = BufWriter::new(file);
        records.iter().try_for_each(|record| writeln!(text, "{record:?}"))?;
        Ok(text.flush()?)
    }
}

struct Shards(Vec<(PathBuf, Mutex<BufWriter<File>>)>);

impl Shards {
    fn create(directory: &Path, name: &str) -> Result<Shards> {
        let create = |shard| {
            let path = directory.join(format!("{name}-{shard}.bin"));
            let file = Mutex::new(BufWriter::new(File::create(&path)?));
            Ok((path, file))
        };
        (0..SHARDS).map(create).collect::<Result<_>>().map(Shards)
    }

    /// Panics if the disk fails, since a history with holes proves nothing.
    fn append(&self, group: u64, item: &impl Serialize) {
        let mut file = self.0[(group % SHARDS) as usize].1.lock();
        postcard::to_io(item, &mut *file).expect("the history must be writable");
    }

    fn read<T: DeserializeOwned>(&self, shard: u64) -> Result<Vec<T>> {
        let (path, file) = &self.0[shard as usize];
        file.lock().flush()?;
        let bytes = fs::read(path)?;
        let (mut items, mut rest) = (Vec::new(), &bytes[..]);
        while !rest.is_empty() {
            let (item, after) = postcard::take_from_bytes(rest).context("damaged history")?;
            items.push(item);
            rest = after;
        }
        Ok(items)
    }
}
