//! Runs local nodes as users do: without root's privileges, and within the memory, cores and disks
//! that the scenario gives them.

use crate::{Setup, machine::Unfit, memory_limit::MemoryLimits, scenario::Scenario};
use anyhow::{Context, Result, ensure};
use nix::{
    sched::{CpuSet, sched_getaffinity},
    unistd::{Pid, geteuid},
};
use quillmark_launcher::Options;
use std::os::unix::fs::symlink;
use tempfile::TempDir;

/// Wrappers are made for this many nodes beyond the initial ones, for scenarios that add some.
const SPARE_NODES: u32 = 16;

/// What must outlive the nodes.
#[derive(Default)]
pub(crate) struct Confinement {
    _memory: Option<MemoryLimits>,
    _directories: Vec<TempDir>,
}

impl Confinement {
    /// Prepares the limits, and sets `options` so that each node starts within its own.
    pub(crate) fn prepare(
        scenario: &mut Scenario,
        setup: &Setup,
        options: &mut Options,
    ) -> Result<Confinement> {
        let (memory, cores) = (limit_memory(scenario)?, share_cores(scenario)?);
        for node in 1..=options.nodes + SPARE_NODES {
            let wrapper = options.node_wrappers.entry(node).or_default();
            wrapper.extend(memory.iter().flat_map(|it| it.wrapper(node)));
            if let Some(cores) = cores.get(node as usize - 1) {
                wrapper.extend(["taskset", "--cpu-list", cores].map(Into::into));
            }
            if geteuid().is_root() {
                // The node keeps root's files, but gets none of its capabilities, such as that of
                // raising a thread's priority.
                wrapper.extend(["setpriv", "--securebits=+noroot"].map(Into::into));
            }
        }
        let mut directories = Vec::new();
        for (node, disk) in (1..=options.nodes).zip(setup.node_disks.iter().cycle()) {
            let directory = TempDir::with_prefix_in("quillmark-bench-", disk);
            let directory = directory.with_context(|| format!("cannot use {}", disk.display()))?;
            symlink(directory.path(), options.data_directory(node))?;
            directories.push_mut(directory).disable_cleanup(setup.keep_data);
        }
        Ok(Confinement { _memory: memory, _directories: directories })
    }
}

fn limit_memory(scenario: &mut Scenario) -> Result<Option<MemoryLimits>> {
    let Some(mib) = scenario.cluster.memory_mib else { return Ok(None) };
    let limits = MemoryLimits::create(scenario.cluster.nodes, mib)
        .map_err(|error| Unfit(format!("the nodes' memory cannot be limited here: {error:#}")))?;
    scenario.notes.push(format!("each node has {mib} MiB of memory, page cache included"));
    Ok(Some(limits))
}

/// Each node's list of cores, if the scenario gives them their own.
fn share_cores(scenario: &mut Scenario) -> Result<Vec<String>> {
    let Some(each) = scenario.cluster.cores else { return Ok(Vec::new()) };
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
    let cores: Vec<String> = cores.map(|core| core.to_string()).collect();
    let (nodes, each) = (scenario.cluster.nodes as usize, each.get());
    ensure!(cores.len() > nodes * each, Unfit(format!("this needs over {} cores", nodes * each)));
    scenario.notes.push(format!("each node runs on {each} of the cores"));
    Ok(cores.chunks(each).take(nodes).map(|own| own.join(",")).collect())
}
