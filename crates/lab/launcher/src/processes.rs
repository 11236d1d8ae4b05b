//! Child processes that cannot outlive their parent.

use crate::huge_pages;
use std::{io, process::Stdio};
use tokio::process::{Child, Command};

/// A process group led by a shell that kills the whole group once its input closes, as it does
/// however this process ends.
///
/// Linux's parent-death signal would not do: it belongs to one thread, and is lost when a node
/// re-executes itself from another.
#[derive(Debug)]
pub(crate) struct Family {
    watchdog: Child,
}

impl Family {
    pub(crate) fn new() -> io::Result<Family> {
        // An orphaned group with a paused member is sent SIGHUP, which the watchdog must survive.
        let watchdog = Command::new("sh")
            .args(["-c", "trap '' HUP; read -r line; kill -s KILL 0"])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Family { watchdog })
    }

    pub(crate) fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        let group = self.watchdog.id().expect("the watchdog is never waited for");
        command.process_group(group as i32).stdin(Stdio::null()).kill_on_drop(true);
        huge_pages::as_inherited(|| command.spawn())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::ExitStatusExt;

    #[tokio::test]
    async fn children_die_when_the_parent_lets_go() {
        let family = Family::new().unwrap();
        let mut child = family.spawn(Command::new("sleep").arg("60")).unwrap();
        drop(family);
        assert_eq!(child.wait().await.unwrap().signal(), Some(9));
    }
}
