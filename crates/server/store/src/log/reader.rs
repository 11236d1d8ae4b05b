//! Reads the log at start-up, and tells a torn end from damage.
//!
//! A batch lies where the previous batch ends, or else at the start of the next file. Syncs
//! overlap, and a batch is acknowledged only once all earlier batches are synced. So the log ends
//! at the first missing batch, and nothing beyond was acknowledged. If a later header or the
//! last-synced marker says that the missing batch had been synced, the log is damaged.
//!
//! Each header names the previous batch's unique tag. So a batch that was synced ahead of a lost
//! batch is never accepted after the lost batch's replacement. The lost batch's own header is
//! erased, or the sectors of a later write could make it whole.

use super::batch::{BatchHeader, BatchInfo, Link};
use super::block::{Block, PAGE_BYTES};
use super::disk::{Access, Disk, DiskFile};
use super::ring::{Extent, file_name};
use super::synced_marker::SyncedMarker;
use crate::{
    OpenError,
    error::OrFatal,
    files::REQUEST_BYTES,
    ownership::{LOG_EXTENSION, StoreId, is_log_file},
};
use std::{io, ops::RangeInclusive};

/// A batch that counts.
pub(crate) struct Synced<Records> {
    pub(crate) index: u64,
    /// What it takes of the log's files.
    pub(crate) used_bytes: u64,
    pub(crate) records: Records,
}

/// Is shown each batch, in order.
pub(crate) type Visitor<'a> = &'a mut dyn FnMut(Synced<&[u8]>) -> Result<(), OpenError>;

/// What a log was found to hold.
pub(crate) struct Contents {
    pub(crate) first: u64,
    pub(crate) last: BatchInfo,
    pub(super) extent: Extent,
}

pub(super) fn read(disk: &dyn Disk, store: StoreId, visit: Visitor) -> Result<Contents, OpenError> {
    // A killed process may have left names that are not durable.
    disk.sync()?;
    let (oldest, newest) = numbers(disk)?.into_inner();
    let (mut extent, mut last) =
        (Extent { oldest, newest, ..Extent::default() }, None::<BatchHeader>);
    let mut synced = SyncedMarker::open(disk, store)?.read()?;
    let mut torn = Vec::new();
    for number in oldest..=newest {
        let (mut file, mut offset) = (Pages::open(disk, number)?, 0);
        let may_go_on = number == oldest + extent.starts.len() as u64;
        while may_go_on
            && let Some(header) = BatchHeader::decode(file.at(offset, PAGE_BYTES), store)?
            && last.is_none_or(|last| header.link.previous == last.link.tag)
        {
            let Some(records) = header.records(file.at(offset, header.batch_bytes())) else {
                torn.push((number, offset));
                break;
            };
            let (index, used_bytes) = (header.info.index, header.batch_bytes() as u64);
            visit(Synced { index, used_bytes, records })?;
            extent.starts.extend((offset == 0).then_some(index));
            offset += used_bytes;
            (extent.offset, last) = (offset, Some(header));
        }
        // A file that lies a whole file beyond the end would show at once that it had been used.
        let end = if may_go_on { file.length } else { REQUEST_BYTES as u64 };
        for offset in (offset..end).step_by(PAGE_BYTES) {
            let header = BatchHeader::decode(file.at(offset, PAGE_BYTES), store)?;
            synced = synced.max(header.map_or(0, |header| header.info.synced));
        }
    }
    let Some(last) = last.filter(|last| last.info.index >= synced) else {
        return Err(OpenError::damaged(format_args!(
            "synced entries of the log are unreadable after byte {} of {}",
            extent.offset,
            file_name(extent.current().max(oldest))
        )));
    };
    torn.into_iter().try_for_each(|(number, offset)| erase_header(disk, number, offset))?;
    extent.link = Link { tag: rand::random(), previous: last.link.tag };
    Ok(Contents { first: extent.starts[0], last: last.info, extent })
}

fn erase_header(disk: &dyn Disk, number: u64, offset: u64) -> io::Result<()> {
    let file = disk.open(&file_name(number), Access::Direct)?;
    file.write(offset, &Block::zeros(PAGE_BYTES))?;
    file.sync()
}

fn numbers(disk: &dyn Disk) -> Result<RangeInclusive<u64>, OpenError> {
    let names = disk.names()?.into_iter().filter(|name| is_log_file(name, LOG_EXTENSION));
    let mut numbers = Vec::from_iter(names.flat_map(|name| u64::from_str_radix(&name[..16], 16)));
    numbers.sort_unstable();
    match numbers.first().zip(numbers.last()) {
        Some((&oldest, &newest)) if oldest > 0 && numbers.iter().copied().eq(oldest..=newest) => {
            Ok(oldest..=newest)
        }
        _ => Err(OpenError::damaged("files of the log are missing")),
    }
}

/// A window that moves forward through a file.
struct Pages {
    file: Box<dyn DiskFile>,
    length: u64,
    start: u64,
    window: Block,
}

impl Pages {
    fn open(disk: &dyn Disk, number: u64) -> io::Result<Pages> {
        let file = disk.open(&file_name(number), Access::Direct)?;
        file.sync_and_drop_cache()?;
        Ok(Pages { length: file.length()?, file, start: 0, window: Block::default() })
    }

    /// At least `bytes` from `offset` on, unless the file ends first. No page may be left out.
    fn at(&mut self, offset: u64, bytes: usize) -> &[u8] {
        let wanted = self.length.min(offset + bytes as u64);
        while let end = self.start + self.window.len() as u64
            && end < wanted
        {
            let kept = (end - offset) as usize;
            if offset > self.start {
                self.window.copy_within((offset - self.start) as usize.., 0);
                self.start = offset;
            }
            let left = (self.length - end).min(REQUEST_BYTES as u64) as usize;
            self.window.set_length(kept + left.next_multiple_of(PAGE_BYTES));
            let read = match self.file.read(end, &mut self.window[kept..]) {
                Ok(0) => Err(io::ErrorKind::UnexpectedEof.into()),
                read => read,
            };
            self.window.set_length(kept + read.or_fatal("read the log"));
        }
        self.window.get((offset - self.start) as usize..).unwrap_or_default()
    }
}
