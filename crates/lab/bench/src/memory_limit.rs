//! Limits each node's memory, page cache included, with control groups of either version.

use anyhow::{Context, Result};
use std::{
    ffi::OsString,
    fs,
    path::{Path, PathBuf},
    process,
};

/// One control group for each node, all beneath this process's own.
pub(crate) struct MemoryLimits(Vec<PathBuf>);

impl MemoryLimits {
    /// Call this before starting any process: version 2 needs this one to be alone in its group.
    pub(crate) fn create(nodes: u32, mib: u64) -> Result<MemoryLimits> {
        let membership = fs::read_to_string("/proc/self/cgroup")?;
        let own = |marker| membership.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let (parent, limit, swap) = match own(":memory:") {
            Some(path) => {
                let parent = PathBuf::from(format!("/sys/fs/cgroup/memory{path}"));
                (parent, "memory.limit_in_bytes", "memory.swappiness")
            }
            None => {
                let path = own("0::").context("there are no cgroups")?;
                let parent = PathBuf::from(format!("/sys/fs/cgroup{path}"));
                delegate_memory(&parent)?;
                (parent, "memory.max", "memory.swap.max")
            }
        };
        let mut limits = MemoryLimits(Vec::new());
        for node in 1..=nodes {
            let group = create_group(&parent, &format!("node-{node}"))?;
            limits.0.push(group.clone());
            fs::write(group.join(limit), (mib << 20).to_string())?;
            // A kernel without swap lacks this file.
            let _ = fs::write(group.join(swap), "0");
        }
        Ok(limits)
    }

    /// A command that starts another under the node's limit, so that the node sees the limit as it
    /// chooses its default `--memory`. Nodes that were added later have none.
    pub(crate) fn wrapper(&self, node: u32) -> Vec<OsString> {
        let Some(group) = self.0.get(node as usize - 1) else { return Vec::new() };
        let script = r#"echo $$ >"$0" && exec "$@""#;
        vec!["sh".into(), "-c".into(), script.into(), group.join("cgroup.procs").into()]
    }
}

/// In version 2, a group other than the root may limit its children only while it holds no process.
fn delegate_memory(parent: &Path) -> Result<()> {
    let enable = || fs::write(parent.join("cgroup.subtree_control"), "+memory");
    if enable().is_err() {
        fs::write(create_group(parent, "bench")?.join("cgroup.procs"), process::id().to_string())?;
        enable()
            .context("run it alone in a cgroup, as `systemd-run --scope -p Delegate=yes` does")?;
    }
    Ok(())
}

fn create_group(parent: &Path, name: &str) -> Result<PathBuf> {
    let group = parent.join(format!("quillmark-{}-{name}", process::id()));
    fs::create_dir(&group).with_context(|| format!("cannot make {}", group.display()))?;
    Ok(group)
}

impl Drop for MemoryLimits {
    fn drop(&mut self) {
        // This fails only while a process lives, and then leaves an empty group behind.
        self.0.iter().for_each(|group| _ = fs::remove_dir(group));
    }
}
