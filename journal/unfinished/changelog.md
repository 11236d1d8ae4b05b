# Text for the changelog and the README, once the patches are applied

## Rules and holds

Upgrading:
- Keys that begin with `quillmark/` are reserved: a put or an add of one is `INVALID`. Rename any such keys before you upgrade. Those that are left can be read, and deleted unless they are named `quillmark/rules`, `quillmark/held`, `quillmark/hold/…` or `quillmark/due/…`.
- Backups have format 3, which 0.3 refuses. Formats 1 and 2 restore as before. (The line "nor every backup that it makes" becomes "nor any backup".)
- `Leg` has a new field, `currency`, and `OpResult` has `account`. Rust and Go code that builds a `Leg` by listing every field must use `Leg::new`, or name its fields.
New:
- **Account rules**, which the servers enforce against every caller: a currency, a floor, and the states open, no-debits, frozen and closed. Each currency sums to zero in a transaction, a mistyped payee is declined, and an exchange is one call. Changing rules needs an operator's certificate, or one made with `certs --application NAME --set-rules`. `quillmark account open|set|show`, `transfer --currency`.
- **Holds**: reserve, capture in part or several times, void, and expire with no timer. `quillmark hold|capture|void`. They replace the guide's recipe, which let an expired hold be captured (bug 730).
- Both are in all four clients, statements, the feed, exports and backups.

### For README.md (a tour)
    quillmark account open bank --currency EUR --no-floor
    quillmark account open alice --currency EUR
    quillmark account open hotel --currency EUR
    quillmark transfer bank alice 100 --currency EUR
    quillmark hold alice stay 70 --currency EUR --for 7d
    quillmark capture alice stay hotel 30 --currency EUR --key night-1 --keep-rest
    quillmark account show alice    # {"balance":"70","currency":"EUR","floor":"0","held":"40","state":"open"}
Known limit: an expiry is no write, so the feed shows it only with the account's next hold, release or change of rules. The hold's record has its expiry.

### Changed tests (for a second reader)
- clients/python/tests/guide.py `holder`: its subject (the recipe) is gone. It now races capture against void on the servers' holds, and demands that an expired one is declined.
- `the_backup_after_one_of_the_first_format_…` expects `QMBK\x03`, not `\x02`.
- The simulator's model of a leg (oracle/books/accounts.rs) was restructured to take rules and times; the final scan of an account has no limit of 100. Seeds outside 270M-280M draw as before.

## The flight recorder

- A flight recorder is always on. `quillmark slow` prints the latest requests that took over 10 ms, each with its stages and cause (work, core, disk, network or host), and takes `--request-id`, `--account` and `--payments`. The status page and `quillmark_slow_requests_total` show the same. The API has `Admin.ListSlow`, which any certificate may call.
- Payments have a latency histogram (`quillmark_stage_wait_seconds{stage="payment"}`), which `QuillmarkQuietRequestsSlow` now covers, and are counted in `quillmark_payments_total`.
- `quillmark_last_backup_age_seconds` is new, with the alert `QuillmarkBackupOld` (a ticket after 26 hours). Upgrade step: reload deploy/alerts.yml. That alert also fires for a cluster that has never been backed up.
- `quillmark bench` reports each window's causes: `slow.*`, `slow_stage.*`, `stalled_ms.*` and `slow_sync_ms.*` in JSON, and two tables under `-v`, also with `--cluster`.

