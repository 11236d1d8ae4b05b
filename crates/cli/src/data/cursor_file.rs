//! The file in which `quillmark changes` notes how far its output has got.

use crate::data::torn_line;
use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use std::{
    fs::{self, File, TryLockError},
    io,
    os::{
        fd::AsFd,
        unix::fs::{FileExt, FileTypeExt},
    },
    path::{Path, PathBuf},
};

/// It is locked, and written in place, so it may be a link or a mount of its own.
pub(crate) struct CursorFile {
    path: PathBuf,
    file: File,
    /// Standard output, unless that is a device such as a terminal.
    output: Option<File>,
    cursor: Bytes,
}

impl CursorFile {
    /// Makes the file if it is missing, and readies standard output to go on from its cursor.
    pub(crate) fn open(path: PathBuf) -> Result<CursorFile> {
        let output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (kind, name) = (output.metadata()?.file_type(), path.display());
        ensure!(
            !kind.is_fifo() && !kind.is_socket(),
            "--cursor-file cannot be used with a pipe or a socket: if the reader died, the lines \
             that it had taken would never come again. Append to a file with `>> FILE`, and read \
             that. Or ask for one period at a time with --after and --through, and note its end \
             once you have dealt with it"
        );
        let file = open_durably(&path).with_context(|| format!("cannot open {name}"))?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another consumer is using {name}"),
            locked => locked.with_context(|| format!("cannot lock {name}"))?,
        }
        let text = io::read_to_string(&file).with_context(|| format!("cannot read {name}"))?;
        let cursor = BASE64_STANDARD.decode(text.trim_start_matches('\u{feff}').trim());
        let cursor = cursor.ok().with_context(|| format!("{name} holds no cursor"))?.into();
        torn_line::mend().context("cannot mend the last line of the output")?;
        Ok(CursorFile { path, file, output: kind.is_file().then_some(output), cursor })
    }

    pub(crate) fn cursor(&self) -> Option<Bytes> {
        (!self.cursor.is_empty()).then(|| self.cursor.clone())
    }

    /// Makes durable all that has been printed, and then the cursor.
    pub(crate) fn save(&mut self, cursor: Bytes) -> Result<()> {
        if cursor == self.cursor {
            return Ok(());
        }
        self.output.iter().try_for_each(File::sync_data).context("cannot write the output")?;
        self.cursor = cursor;
        self.overwrite().with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// One write covers all the old text. It lies within a sector, so no power cut leaves half of it.
    fn overwrite(&self) -> io::Result<()> {
        let line = BASE64_STANDARD.encode(&self.cursor) + "\n";
        let width = self.file.metadata()?.len() as usize;
        let padding = "\n".repeat(width.saturating_sub(line.len()));
        self.file.write_all_at((line + &padding).as_bytes(), 0)?;
        self.file.sync_data()
    }
}

fn open_durably(path: &Path) -> io::Result<File> {
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    File::open(fs::canonicalize(path)?.with_file_name(""))?.sync_all()?;
    Ok(file)
}
