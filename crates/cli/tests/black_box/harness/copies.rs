//! Looking at a group's copies, and damaging them.

use super::{Cluster, until};
use quillmark_proto::{
    CopyReport, InjectFaultRequest, InspectCopyRequest, copy_report::Standing,
    inspect_copy_request::Depth,
};

impl Cluster {
    async fn inspect_copy(&self, node: u32, group: u64, depth: Depth) -> CopyReport {
        let request = InspectCopyRequest { group, depth: depth.into() };
        self.connect(node).await.admin().inspect_copy(request).await.unwrap().into_inner()
    }

    /// How the copy stands. The report is empty while its node is out of touch.
    pub(crate) async fn copy(&self, node: u32, group: u64) -> CopyReport {
        self.inspect_copy(node, group, Depth::Describe).await
    }

    /// The same, with a hash of all its records. The node takes no note of what it finds.
    pub(crate) async fn hashed_copy(&self, node: u32, group: u64) -> CopyReport {
        self.inspect_copy(node, group, Depth::Hash).await
    }

    /// Has the node prove its copy now, as its scrubber would in time.
    pub(crate) async fn scrub(&self, node: u32, group: u64) {
        let is_proved = async || self.inspect_copy(node, group, Depth::Prove).await.finding != 0;
        until("it is scrubbed", is_proved).await;
    }

    pub(crate) async fn is_stopped(&self, node: u32, group: u64) -> bool {
        self.copy(node, group).await.standing() == Standing::Stopped
    }

    pub(crate) async fn inject(&self, node: u32, fault: InjectFaultRequest) {
        self.connect(node).await.admin().inject_fault(fault).await.unwrap();
    }

    pub(crate) async fn garble(&self, node: u32, group: u64) {
        self.inject(node, InjectFaultRequest { garble_group: Some(group), ..<_>::default() }).await;
    }

    /// Until they restart, or are told otherwise.
    pub(crate) async fn withhold_snapshots(&self, nodes: &[u32], are_withheld: bool) {
        let fault = InjectFaultRequest { withhold_snapshots: Some(are_withheld), ..<_>::default() };
        for &node in nodes {
            self.inject(node, fault).await;
        }
    }

    /// Any fault brings a flush, and this one does nothing else to a group that has no numbers.
    pub(crate) async fn flush(&self, node: u32) {
        self.inject(node, InjectFaultRequest { miscache_group: Some(0), ..<_>::default() }).await;
    }

    pub(crate) async fn count(&self, node: u32, counter: &str) -> u64 {
        self.inspect(node).await.counters[counter]
    }
}
