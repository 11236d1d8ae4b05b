//! Reads the output of `quillmark export`, whether of the cluster itself or of one restored from it.

use super::{Recorder, exit_code, now, wire};
use crate::record::{Audit, Command, Event, Export};
use crate::{api, books::Extract};
use anyhow::{Context, Result};
use base64::{Engine, engine::general_purpose::STANDARD};
use std::collections::{BTreeMap, HashMap};
use std::io::BufRead;
use std::{process::Stdio, sync::Arc, time::Duration};
use tokio::{process, task::spawn_blocking};

/// Sorts the lines of an export by account. `names` are the record's accounts, in their order.
/// Those of the payments go to `books`.
pub fn read_export(
    lines: impl BufRead,
    names: &[String],
    books: &mut Extract,
    from: u64,
    to: u64,
) -> Result<Export> {
    let mut audits: HashMap<&[u8], Audit> = (names.iter().enumerate())
        .map(|(account, name)| (name.as_bytes(), Audit { account, ..Audit::default() }))
        .collect();
    let mut strays = Vec::new();
    for line in lines.lines() {
        let fields: BTreeMap<String, String> = serde_json::from_str(&line?)?;
        let field = |name: &str| match fields.get(&format!("{name}_base64")) {
            Some(encoded) => Ok::<_, anyhow::Error>(STANDARD.decode(encoded)?),
            None => Ok(fields.get(name).context("a line lacks a field")?.clone().into_bytes()),
        };
        let (account, entry) =
            (field("account")?, api::Entry { key: field("key")?, value: field("value")? });
        let audit = audits.get_mut(&account[..]);
        if audit.and_then(|audit| wire::audit_entry(audit, &entry)).is_none()
            && !books.take(&account, &entry.key, &entry.value)
        {
            strays.push(format!("{} {}", account.escape_ascii(), entry.key.escape_ascii()));
        }
    }
    let mut audits: Vec<Audit> = audits.into_values().collect();
    audits.sort_by_key(|audit| audit.account);
    Ok(Export { from, to, audits, strays })
}

impl Recorder {
    /// Any may fail, since faults go on.
    pub(super) async fn trial_balances(self: Arc<Self>) {
        while self.is_running() {
            _ = self.teller.trial_balance(&self.options.quillmark, &self.addresses).await;
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    }

    /// Records an export, which must succeed.
    pub(crate) async fn export(&self) -> Result<()> {
        let mut command = process::Command::new(&self.options.quillmark);
        command.arg("export").env("QUILLMARK_ADDRESS", &self.addresses).stdin(Stdio::null());
        let (started, run, ended) = (now(), command.output().await?, now());
        self.log(&Event::Command(Command {
            line: "export".into(),
            started,
            ended,
            code: exit_code(run.status),
            must_succeed: Some(true),
            output: String::from_utf8_lossy(&run.stderr).into_owned(),
        }));
        if run.status.success() {
            let names: Vec<String> = self.accounts.iter().map(|it| it.name.clone()).collect();
            let mut books = self.teller.extract();
            let read =
                move || (read_export(&run.stdout[..], &names, &mut books, started, ended), books);
            let (export, books) = spawn_blocking(read).await?;
            self.log(&Event::Export(export?));
            self.teller.record(books, started, ended, &run.stderr);
        }
        Ok(())
    }
}
