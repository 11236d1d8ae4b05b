//! `quillmark export`

use crate::{
    backup::{cut::At, name_groups},
    support::{target::Target, time},
};
use anyhow::{Result, ensure};
use std::io;
use tokio::io::{AsyncWriteExt, BufWriter};

const BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
#[command(after_help = format!("{}\n{}", r#"A line is {"account":"alice","key":"balance","value":"650"}.
A field that is not UTF-8 is given in base64 instead, as account_base64, key_base64 or value_base64.
All accounts are as of one ledger time, which is printed to standard error."#, time::HELP))]
pub(crate) struct Arguments {
    /// Export only this group, from the copy on --node. A bad copy is printed too, with exit code 1
    #[arg(long, requires = "node", conflicts_with = "at")]
    group: Option<u64>,
    /// The node whose copy of --group is read
    #[arg(long, requires = "group")]
    node: Option<u32>,
    // Gains the values of a copy that was replaced; there is nothing to measure. Off because that
    // copy lacks later writes. Turn it on to see what that copy held:
    // journal/bugs/98-laggard-gets-a-damaged-copy.md.
    /// Read a copy that the node has replaced and shelved. The oldest is 1
    #[arg(long, requires = "group", num_args = 0..=1, default_missing_value = "1", value_name = "N")]
    shelved: Option<u32>,
    #[command(flatten)]
    at: At,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { group, node, shelved, at, target }: Arguments) -> Result<()> {
    let reader = target.reader().await?;
    let is_unwanted = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    // While the reader is slow, this thread must answer its connections and renew its hold.
    let output = &mut BufWriter::with_capacity(BUFFER_BYTES, tokio::io::stdout());
    let exported = match group.zip(node) {
        Some((group, node)) => {
            quillmark_backup::export_copy(&reader, group, node, shelved.unwrap_or(0), output)
                .await
                .map(|()| Vec::new())
        }
        None => {
            at.read(&reader, async |time| quillmark_backup::export(&reader, time, output).await)
                .await
        }
    };
    let flushed = output.flush().await;
    let unproved = match exported.and_then(|it| Ok(flushed.map(|()| it)?)) {
        Err(error) if error.downcast_ref().is_some_and(is_unwanted) => return Ok(()),
        outcome => outcome?,
    };
    ensure!(
        unproved.is_empty(),
        "it lacks {}, of which no copy could be proved. Export again once every node is up, and if \
         that does not help, run `cluster mend`. `export --group G --node N` prints a copy as it is",
        name_groups(&unproved)
    );
    Ok(())
}
