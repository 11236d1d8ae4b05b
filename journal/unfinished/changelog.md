# Text for the changelog and the README, once the patches are applied

## The flight recorder

- A flight recorder is always on. `quillmark slow` prints the latest requests that took over 10 ms, each with its stages and cause (work, core, disk, network or host), and takes `--request-id`, `--account` and `--payments`. The status page and `quillmark_slow_requests_total` show the same. The API has `Admin.ListSlow`, which any certificate may call.
- Payments have a latency histogram (`quillmark_stage_wait_seconds{stage="payment"}`), which `QuillmarkQuietRequestsSlow` now covers, and are counted in `quillmark_payments_total`.
- `quillmark_last_backup_age_seconds` is new, with the alert `QuillmarkBackupOld` (a ticket after 26 hours). Upgrade step: reload deploy/alerts.yml. That alert also fires for a cluster that has never been backed up.
- `quillmark bench` reports each window's causes: `slow.*`, `slow_stage.*`, `stalled_ms.*` and `slow_sync_ms.*` in JSON, and two tables under `-v`, also with `--cluster`.

