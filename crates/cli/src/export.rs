//! `quillmark export`

use crate::target::Target;
use anyhow::Result;
use std::io::{self, BufWriter};

#[derive(clap::Args)]
#[command(after_help = r#"A line is {"account":"alice","key":"balance","value":"650"}.
A field that is not UTF-8 is given in base64 instead, as account_base64, key_base64 or value_base64.
Each group is as of one moment, but different groups are as of different moments."#)]
pub(crate) struct Arguments {
    /// Export only this group, from the copy on --node, to see which copy is right in a dispute
    #[arg(long, requires = "node")]
    group: Option<u64>,
    /// The node whose copy of --group is read
    #[arg(long, requires = "group")]
    node: Option<u32>,
    // Gains the values of a copy that was replaced; there is nothing to measure. Off because that
    // copy lacks later writes. Turn it on to settle a dispute:
    // journal/bugs/98-laggard-gets-a-damaged-copy.md.
    /// Read a copy that the node has replaced and shelved. The oldest is 1
    #[arg(long, requires = "group", num_args = 0..=1, default_missing_value = "1", value_name = "N")]
    shelved: Option<u32>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(Arguments { group, node, shelved, target }: Arguments) -> Result<()> {
    let reader = target.reader().await?;
    let is_unwanted = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    let output = &mut BufWriter::new(io::stdout());
    let exported = match group.zip(node) {
        Some((group, node)) => {
            quillmark_backup::export_copy(&reader, group, node, shelved.unwrap_or(0), output).await
        }
        None => quillmark_backup::export(&reader, output).await,
    };
    match exported {
        Err(error) if error.downcast_ref().is_some_and(is_unwanted) => Ok(()),
        outcome => outcome,
    }
}
