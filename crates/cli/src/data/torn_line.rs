//! A kill, a power cut or a full disk can leave a file of changes with half a line, which would spoil the next.

use serde_json::Value;
use std::{
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::fd::AsFd,
};

/// A shell opens the output only for writing, so it is read by this name.
const OUTPUT: &str = "/dev/stdout";
/// No change takes more, even with every byte escaped.
const LINE_BYTES: u64 = 2 << 20;
const LINE_START: &[u8] = br#"{"account"#;

/// If standard output is a file, drops half a change from its end, and ends any other line there.
pub(crate) fn mend() -> io::Result<()> {
    let has_text = fs::metadata(OUTPUT).is_ok_and(|it| it.is_file() && it.len() > 0);
    // A service's log may be closed to the service.
    let Some(Ok(mut file)) = has_text.then(|| File::open(OUTPUT)) else { return Ok(()) };
    let (size, mut end) = (file.metadata()?.len(), Vec::new());
    let start = file.seek(SeekFrom::Start(size.saturating_sub(LINE_BYTES)))?;
    file.take(size - start).read_to_end(&mut end)?;
    let line = end.rsplit(|&byte| byte == b'\n').next().unwrap_or_default();
    if line.is_empty() {
        return Ok(());
    }
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    // A power cut can leave zeros in place of what was not synced.
    let text = line.split(|&byte| byte == 0).next().unwrap_or_default();
    let is_change = text.starts_with(LINE_START) || LINE_START.starts_with(text);
    if is_change
        && (text != line || serde_json::from_slice::<Value>(line).is_err_and(|it| it.is_eof()))
    {
        output.set_len(size - line.len() as u64)?;
        output.seek(SeekFrom::End(0)).map(drop)
    } else {
        output.write_all(b"\n")
    }
}
