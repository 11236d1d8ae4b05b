//! The one way into RocksDB: sorted files, taken in all together or not at all.

pub(crate) mod placeholders;

use super::{
    Tables,
    spares::{Job, Writer},
};
use crate::{
    error::OrFatal,
    files::names,
    ownership::INCOMING,
    state::{database::table_writer::TableWriter, file::BOTTOM, keys::Table},
};
use rocksdb::{Error, IngestExternalFileOptions, Options};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// Files that are being written.
pub(crate) struct Ingestion<'a> {
    tables: &'a Tables,
    options: &'a Options,
    /// For the message, should the disk fail.
    action: &'static str,
    /// With its table.
    open: Option<(TableWriter, u8)>,
    files: Vec<PathBuf>,
}

impl<'a> Ingestion<'a> {
    pub(crate) fn new(
        tables: &'a Tables,
        options: &'a Options,
        action: &'static str,
    ) -> Ingestion<'a> {
        Ingestion { tables, options, action, open: None, files: Vec::new() }
    }

    /// Has `add` add about `input_bytes` of keys and values to one table, in files of their own.
    pub(crate) fn add_run(
        &mut self,
        (writer, table): (Writer, Table),
        input_bytes: usize,
        add: impl FnOnce(&mut Self),
    ) {
        let (tables, table, input_bytes) = (self.tables, table as u8, input_bytes as u64);
        let job = Job { writer, table, input_bytes, file_bytes: tables.compaction.file_bytes };
        self.cut();
        tables.spares.forecasts.during(job, || {
            add(self);
            self.cut();
        });
    }

    /// Adds a value, or a deletion. Keys must ascend.
    pub(crate) fn add(&mut self, key: &[u8], value: Option<&[u8]>) {
        if self.open.as_ref().is_none_or(|(_, table)| *table != key[0]) {
            self.cut();
            self.tables.caches.choose_filters(key[0], BOTTOM..=BOTTOM);
            self.open = Some((self.create(), key[0]));
        }
        let (writer, _) = self.open.as_mut().expect("it has just been opened");
        writer.add(key, value).or_fatal(self.action);
        if writer.file_bytes() >= self.tables.compaction.file_bytes {
            self.cut();
        }
    }

    /// Ends the present file, and syncs it.
    pub(crate) fn cut(&mut self) {
        if let Some((writer, _)) = self.open.take() {
            writer.finish().or_fatal(self.action);
        }
    }

    /// Takes over files whose keys follow its own.
    pub(crate) fn append(&mut self, files: Vec<PathBuf>) {
        self.cut();
        self.files.extend(files);
    }

    /// Makes all of it durable and visible, in one step.
    pub(crate) fn commit(self) {
        let (tables, action, files) = (self.tables, self.action, self.into_files());
        if let Err(error) = ingest(tables, &files) {
            tables.ingest_above_damage(&files, error, action);
        }
        tables.list_files();
    }

    pub(crate) fn into_files(mut self) -> Vec<PathBuf> {
        self.cut();
        self.files
    }

    fn create(&mut self) -> TableWriter {
        let name = format!("{INCOMING}{:016x}", rand::random::<u64>());
        let path = self.tables.database.db.path().join(name);
        let writer = TableWriter::create(&path, self.options, self.tables.is_direct);
        self.files.push(path);
        writer.or_fatal(self.action)
    }
}

/// If it fails, the files are still there.
pub(super) fn ingest<'a>(
    tables: &Tables,
    files: impl IntoIterator<Item = &'a PathBuf>,
) -> Result<(), Error> {
    let (mut options, files) = (IngestExternalFileOptions::default(), files.into_iter().collect());
    options.set_move_files(true);
    let _ingesting = tables.database.damage.ingesting.read();
    tables
        .database
        .count_ingestion(|| tables.database.db.ingest_external_file_opts(&options, files))
}

/// Removes the files that a crash left on their way in.
pub(crate) fn remove_leftovers(directory: &Path) -> io::Result<()> {
    let leftovers = names(directory)?.into_iter().filter(|name| name.starts_with(INCOMING));
    leftovers.map(|name| directory.join(name)).try_for_each(fs::remove_file)
}
