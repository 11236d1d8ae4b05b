//! How the threads of the two schedulers compete for cores.

use quillmark_priority::Priority;
use quillmark_scheduler::WorkerRole;

pub(super) fn priority_for(role: WorkerRole) -> Priority {
    match role {
        WorkerRole::Reserved => Priority::Prompt,
        WorkerRole::General => Priority::Bulk,
    }
}
