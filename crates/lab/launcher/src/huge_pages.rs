//! Keeps huge pages from a process that times nodes, but not from the nodes that it starts.
//!
//! On a virtual machine the first touch of a huge page can take 5 ms, which would count as the nodes'
//! latency. The kernel's switch against them is inherited, and nodes load their replicas into them.

use nix::sys::prctl::{get_thp_disable, set_thp_disable};
use std::sync::Mutex;

/// Whether it was [`avoid_huge_pages`] that switched them off.
static IS_AVOIDING: Mutex<bool> = Mutex::new(false);

/// This process takes no more huge pages. Nodes that it starts later still may.
pub fn avoid_huge_pages() {
    let mut is_avoiding = IS_AVOIDING.lock().expect("no holder panics");
    *is_avoiding |= get_thp_disable() == Ok(false) && set_thp_disable(true).is_ok();
}

/// Calls `spawn` with the switch as this process found it.
pub(crate) fn as_inherited<T>(spawn: impl FnOnce() -> T) -> T {
    let is_avoiding = IS_AVOIDING.lock().expect("no holder panics");
    let switch_off = |off| _ = is_avoiding.then(|| set_thp_disable(off));
    switch_off(false);
    let child = spawn();
    switch_off(true);
    child
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::processes::Family;
    use std::fs;
    use tokio::process::Command;

    fn setting_of(process: &str) -> String {
        let status = fs::read_to_string(format!("/proc/{process}/status")).unwrap();
        status.lines().find_map(|line| line.strip_prefix("THP_enabled:")).unwrap().trim().into()
    }

    #[tokio::test]
    async fn a_node_keeps_the_huge_pages_that_its_launcher_avoids() {
        let at_first = setting_of("self");
        avoid_huge_pages();
        let family = Family::new().unwrap();
        let child = family.spawn(Command::new("sleep").arg("60")).unwrap();
        assert_eq!(setting_of(&child.id().unwrap().to_string()), at_first);
        let _no_spawn_under_way = IS_AVOIDING.lock().unwrap();
        assert_eq!(setting_of("self"), "0");
    }
}
