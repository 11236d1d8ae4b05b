//! `quillmark changes`

use crate::{
    data::{change, cursor_file::CursorFile},
    support::{output, target::Target, time},
};
use anyhow::{Context, Result, bail, ensure};
use quillmark_client::FeedError;
use quillmark_proto::{ChangeBatch, FollowRequest, follow_request::Start};
use std::path::PathBuf;
use tokio::task::spawn_blocking;

const HELP: &str = "Each account's changes come in order. A change may come again after a failure or a restart: \
                    its account, time and request_id tell it from any other.";

#[derive(clap::Args)]
#[command(after_help = format!("{HELP}\n\n{}\n\n{}", change::HELP, time::HELP))]
pub(crate) struct Arguments {
    /// Only changes later than this, such as the time of an export [default: all]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    after: Option<u64>,
    /// Note here how far it has got, and go on from there. Once it holds a cursor, --after is ignored.
    /// The output must not be a pipe or a socket
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Only the Ith of N equal shares of the accounts. Share 0 is share N
    #[arg(long, value_name = "I/N", value_parser = parse_share)]
    share: Option<FollowRequest>,
    /// End once every change up to this is printed [default: never]
    #[arg(long, value_name = "T", value_parser = time::parse_end)]
    through: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { after, cursor_file, share, through, target } = arguments;
    let mut cursor_file = cursor_file.map(CursorFile::open).transpose()?;
    let saved = cursor_file.as_ref().and_then(CursorFile::cursor);
    let start = saved.map(Start::Cursor).or(after.map(Start::After));
    let request = FollowRequest {
        start,
        through: through.map_or(0, |it| it.max(1)),
        ..share.unwrap_or_default()
    };
    let client = target.connect().await?;
    let (mut feed, mut has_warned) = (client.follow(request), false);
    loop {
        let batch = match feed.next().await {
            Ok(Some(batch)) => batch,
            Ok(None) => return Ok(()),
            Err(error @ FeedError::Unavailable(_)) if through.is_none() => {
                if !std::mem::replace(&mut has_warned, true) {
                    eprintln!("warning: {error}; still trying");
                }
                continue;
            }
            Err(error @ FeedError::TooOld(_)) if let Ok(now) = client.now().await => {
                bail!(
                    "{error}. All changes after {} ({}) are kept.",
                    now.kept_after,
                    time::date(now.kept_after)
                )
            }
            Err(error) => bail!(error),
        };
        has_warned = false;
        // While a slow reader holds that up, this thread must answer the node's pings.
        cursor_file = spawn_blocking(move || deliver(batch, cursor_file)).await??;
    }
}

/// May block. It gives the file back.
fn deliver(batch: ChangeBatch, mut cursor_file: Option<CursorFile>) -> Result<Option<CursorFile>> {
    if !batch.changes.is_empty() {
        output::line(Vec::from_iter(batch.changes.iter().map(change::line)).join("\n"))?;
    }
    if let Some(file) = &mut cursor_file {
        file.save(batch.cursor)?;
    }
    Ok(cursor_file)
}

fn parse_share(text: &str) -> Result<FollowRequest> {
    let numbers =
        text.split_once('/').and_then(|(i, n)| i.trim().parse().ok().zip(n.trim().parse().ok()));
    let (place, count): (u64, u64) = numbers.context("write it as in 2/4")?;
    ensure!(place <= count && count > 0, "there is no share {place} of {count}");
    Ok(FollowRequest::for_share(place.checked_sub(1).unwrap_or(count - 1), count))
}
