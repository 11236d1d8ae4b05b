//! Every key of every account, as lines of JSON.

use crate::{
    Reader,
    block::{self, Record},
    walk::{Step, Walk},
};
use anyhow::{Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures::StreamExt;
use quillmark_proto::{ReadGroupsRequest, piece::Kind};
use std::{
    io::{self, Write},
    time::Instant,
};

const GROUPS_AT_ONCE: u64 = 1024;
/// A group is held back until it ends, so that it can start again, unless it is larger than this.
const MAX_HELD_BYTES: usize = 64 << 20;

/// Writes accounts by hash and their keys ascending, so equal contents give equal output in any
/// cluster. Each group is as of one moment, after this call began.
pub async fn export(reader: &Reader, output: &mut impl Write) -> Result<()> {
    for start in (0..reader.groups()).step_by(GROUPS_AT_ONCE as usize) {
        let groups = reader.barriers(start..(start + GROUPS_AT_ONCE).min(reader.groups())).await?;
        let mut walk = Walk::new(reader, ReadGroupsRequest { groups, ..<_>::default() }, None);
        let (mut held, mut is_partly_written) = (Vec::new(), false);
        while let Some(step) = walk.next().await? {
            match step {
                Step::Piece(_, Kind::Block(records)) => {
                    for record in block::decode(&records.data)? {
                        write_line(&record, &mut held)?;
                    }
                    if held.len() < MAX_HELD_BYTES {
                        continue;
                    }
                    output.write_all(&held)?;
                    is_partly_written = true;
                }
                Step::Piece(..) => {
                    output.write_all(&held)?;
                    is_partly_written = false;
                }
                Step::Restart(group) => {
                    ensure!(!is_partly_written, "group {group} broke off midway; export again");
                }
            }
            held.clear();
        }
    }
    Ok(output.flush()?)
}

/// The same for one node's copy of one group, once that has every write acknowledged before this call.
/// If `shelved` is not 0, it names a shelved copy instead, which lacks the later writes. The oldest is 1.
pub async fn export_copy(
    reader: &Reader,
    group: u64,
    node: u32,
    shelved: u32,
    output: &mut impl Write,
) -> Result<()> {
    ensure!(group < reader.groups(), "there is no group {group}");
    let (mut groups, began) = (vec![reader.barrier(group).await?], Instant::now());
    if shelved > 0 {
        groups[0].min_version = 0;
    }
    let mut has_begun = false;
    loop {
        let request =
            ReadGroupsRequest { groups: groups.clone(), shelved, compares: true, ..<_>::default() };
        let mut pieces = reader.open(node, request).await;
        let failure = loop {
            match pieces.next().await.map(|piece| piece.map(|it| it.kind)) {
                Some(Ok(Some(Kind::Block(records)))) => {
                    let (records, mut lines) = (block::decode(&records.data)?, Vec::new());
                    records.iter().try_for_each(|record| write_line(record, &mut lines))?;
                    output.write_all(&lines)?;
                    has_begun = true;
                }
                Some(Ok(_)) => return Ok(output.flush()?),
                Some(Err(status)) => break status.message().to_owned(),
                None => break "it broke off".to_owned(),
            }
        };
        ensure!(!has_begun && reader.pause_to_retry(began).await, "node {node}: {failure}");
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
    line.write_all(b"}\n")
}
