//! One group's records as lines of JSON, each once, however often the group is begun anew.

use crate::block::{self, Record};
use anyhow::{Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use quillmark_proto::Block;
use std::io::{self, Write};
use tokio::io::{AsyncWrite, AsyncWriteExt};

const DIFFERS: &str = "what was printed of it differs from a second reading, and may be wrong";

/// The first records of a group.
#[derive(Default, Clone, Copy, PartialEq, Eq)]
struct Prefix {
    count: usize,
    sum: u64,
}

impl Prefix {
    fn extend(&mut self, records: &[Record]) {
        self.count += records.len();
        self.sum = self.sum.wrapping_add(block::sum(records));
    }
}

/// Every reading of one cut has the same records in the same order.
#[derive(Default)]
pub(crate) struct Lines {
    printed: Prefix,
    /// In the present reading.
    read: Prefix,
}

impl Lines {
    /// Prints what is new in the reading's next block. Returns whether there was any.
    pub(crate) async fn print(
        &mut self,
        block: &Block,
        output: &mut (impl AsyncWrite + Unpin),
    ) -> Result<bool> {
        let records = block::decode(&block.data)?;
        let (old, new) = records.split_at(records.len().min(self.printed.count - self.read.count));
        self.read.extend(old);
        if new.is_empty() {
            return Ok(false);
        }
        self.check()?;
        self.read.extend(new);
        self.printed = self.read;
        let mut lines = Vec::new();
        new.iter().try_for_each(|record| write_line(record, &mut lines))?;
        output.write_all(&lines).await?;
        Ok(true)
    }

    pub(crate) fn restart(&mut self) {
        self.read = Prefix::default();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.printed.count == 0
    }

    /// Fails unless the present reading has had just what was printed.
    pub(crate) fn check(&self) -> Result<()> {
        ensure!(self.read == self.printed, DIFFERS);
        Ok(())
    }
}

/// A field that is not UTF-8 goes in base64, and `_base64` is added to its name.
fn write_line(Record { account, key, value }: &Record, line: &mut Vec<u8>) -> io::Result<()> {
    for (opening, bytes) in [("{\"account", account), (",\"key", key), (",\"value", value)] {
        line.extend(opening.as_bytes());
        match str::from_utf8(bytes) {
            Ok(text) => {
                line.extend(b"\":");
                serde_json::to_writer(&mut *line, text)?;
            }
            Err(_) => write!(line, "_base64\":\"{}\"", BASE64_STANDARD.encode(bytes))?,
        }
    }
    writeln!(line, "}}")
}
