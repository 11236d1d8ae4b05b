//! The question that a command asks before it does something that can lose data.

use anyhow::{Result, ensure};
use std::io::stdin;

/// Says what is at stake, and fails unless the operator agrees or has passed `--yes`.
pub(crate) fn confirm(stakes: &str, yes: bool) -> Result<()> {
    eprintln!("{stakes}");
    if yes {
        return Ok(());
    }
    eprint!("Type yes to go on: ");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was changed; answer yes, or pass --yes");
    Ok(())
}
