//! How the threads of the two schedulers compete for cores.

use quillmark_priority::Priority;
use quillmark_scheduler::Duty;

pub(super) fn priority_for(duty: Duty) -> Priority {
    match duty {
        Duty::Reserved => Priority::Prompt,
        Duty::General => Priority::Bulk,
    }
}
