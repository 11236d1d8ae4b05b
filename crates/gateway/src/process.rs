//! What the operating system knows about this process. A figure that it will not give reads as 0.

use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use quillmark_telemetry::Telemetry;

pub(crate) fn register(telemetry: &Telemetry) {
    telemetry.gauge_with("process_cpu_micros_total", "Processor time used", cpu_micros);
    telemetry.gauge_with("process_resident_bytes", "Resident memory", resident_bytes);
}

pub(crate) fn cpu_micros() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF)
        .map_or(0, |usage| (usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

pub(crate) fn resident_bytes() -> u64 {
    status_field("VmRSS:").unwrap_or(0) << 10
}

pub(crate) fn threads() -> u64 {
    status_field("Threads:").unwrap_or(0)
}

fn status_field(name: &str) -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let field = status.lines().find_map(|line| line.strip_prefix(name))?;
    field.split_whitespace().next()?.parse().ok()
}
