//! What the operating system knows about this process. A figure that it will not give reads as 0.

use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use quillmark_proto::unix_micros;
use quillmark_telemetry::{Series, Telemetry};
use quillmark_tls::Identity;

pub(crate) fn register(telemetry: &Telemetry, identity: Option<&Identity>) {
    let version = Series::labelled("build_info", "version", env!("CARGO_PKG_VERSION"));
    telemetry.gauge(version, "Always 1; the label says which version is running").set(1);
    telemetry
        .gauge("process_start_time_micros", "When the node started, in Unix time")
        .set(unix_micros());
    let certificates =
        identity.into_iter().flat_map(|it| (0..2).map(move |index| (it.clone(), index)));
    for (identity, index) in certificates {
        let (certificate, _) = identity.expiries()[index];
        let series =
            Series::labelled("certificate_expiry_timestamp_seconds", "certificate", certificate);
        let expiry = move || identity.expiries()[index].1;
        telemetry.gauge_with(series, "When a certificate in use runs out, in Unix time", expiry);
    }
    telemetry.gauge_with("process_cpu_micros_total", "Processor time used", cpu_micros);
    telemetry.gauge_with("process_resident_memory_bytes", "Resident memory", resident_bytes);
}

pub(crate) fn cpu_micros() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF)
        .map_or(0, |usage| (usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

/// The memory that this process has resident.
pub fn resident_bytes() -> u64 {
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
