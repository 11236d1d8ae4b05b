//! `quillmark changes`

use crate::{change, delivery, output, target::Target, time, torn_line};
use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use quillmark_client::FeedError;
use quillmark_proto::{FollowRequest, follow_request::Start};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
};

const HELP: &str = "Each account's changes come in order. A change may come again after a failure or a restart: \
                    its account, time and request_id tell it from any other.";

#[derive(clap::Args)]
#[command(after_help = format!("{HELP}\n\n{}\n\n{}", change::HELP, time::HELP))]
pub(crate) struct Arguments {
    /// Only changes later than this, such as the time of an export [default: all]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    after: Option<u64>,
    /// Note here how far it has got, and go on from there. Once the file exists, --after is ignored
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Only the Ith of N equal shares of the accounts. Share 0 is share N
    #[arg(long, value_name = "I/N", value_parser = parse_share)]
    share: Option<FollowRequest>,
    /// End once every change up to this is printed [default: never]
    #[arg(long, value_name = "T", value_parser = time::parse)]
    through: Option<u64>,
    #[command(flatten)]
    target: Target,
}

pub(crate) async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { after, cursor_file, share, through, target } = arguments;
    let mut saved = cursor_file.as_deref().map(read_cursor).transpose()?.flatten();
    if cursor_file.is_some() {
        torn_line::mend().context("cannot mend the last line of the output")?;
    }
    let start = saved.clone().map(Start::Cursor).or(after.map(Start::After));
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
        if !batch.changes.is_empty() {
            output::line(Vec::from_iter(batch.changes.iter().map(change::line)).join("\n"))?;
        }
        if let Some(path) = cursor_file.as_ref().filter(|_| saved.as_ref() != Some(&batch.cursor)) {
            if !delivery::is_delivered().await.context("cannot write the output")? {
                return Ok(());
            }
            save_cursor(path, &batch.cursor)
                .with_context(|| format!("cannot write {}", path.display()))?;
            saved = Some(batch.cursor);
        }
    }
}

fn parse_share(text: &str) -> Result<FollowRequest> {
    let numbers =
        text.split_once('/').and_then(|(i, n)| i.trim().parse().ok().zip(n.trim().parse().ok()));
    let (place, count): (u64, u64) = numbers.context("write it as in 2/4")?;
    ensure!(place <= count && count > 0, "there is no share {place} of {count}");
    Ok(FollowRequest::for_share(place.checked_sub(1).unwrap_or(count - 1), count))
}

/// `None` if the file is missing or empty.
fn read_cursor(path: &Path) -> Result<Option<Bytes>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let cursor = BASE64_STANDARD.decode(text.trim_start_matches('\u{feff}').trim());
    let cursor = cursor.ok().with_context(|| format!("{} holds no cursor", path.display()))?;
    Ok((!cursor.is_empty()).then(|| cursor.into()))
}

/// Not even a power cut leaves the file half written.
fn save_cursor(path: &Path, cursor: &[u8]) -> io::Result<()> {
    let new = path.with_added_extension("new");
    let mut file = File::create(&new)?;
    writeln!(file, "{}", BASE64_STANDARD.encode(cursor))?;
    file.sync_data()?;
    fs::rename(new, path)
}
