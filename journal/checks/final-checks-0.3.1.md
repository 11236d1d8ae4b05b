# The final checks of 0.3.1

All ran on 8e59f5f6, on one crowded machine of 32 cores. Later commits change only tests, documents and the plot's script.

| Check | Result |
|---|---|
| The promises | [The nineteenth check](promises/nineteenth-check.md) found none broken. It moved no clock. |
| Seeds | 56,400 passed, in lots of 200, for an aim of 300,000. Nine more lots failed: [bug 558](../bugs/558-seeds-with-wrong-clocks.md) and [bug 559](../bugs/559-a-leg-is-lost-in-a-disaster.md). |
| Planted bugs | [All 146 were run](planted-bugs.md). |
| `chaos` | 30 minutes with power cuts passed, on a new seed. |
| The scripts that first showed the bugs of 0.3.0 | 100 of 107 hold. Five could not stage: they follow the feed with `--cursor-file` into a pipe or socket, which is now refused. One lacked HAProxy, and one failed at an import. |
| `.ci/run` in a fresh clone | Failed, at loads of up to 420. `a_node_of_8_gib_with_20_000_open_files_serves_5_000_clients_at_once` and `deletes_of_large_values_all_get_done_within_memory` got unknown outcomes. Neither was traced. |

## Leads that were not followed

- A node that was away during the upgrade from 0.2, and was rebuilt elsewhere, shelved nothing in seven small runs whose writes were only in the log. With a flushed store it shelved every copy. Live data was right.
- `chaos` once failed with "a move was never acknowledged" (seed 86839269). By reading, `is_refusal` in `mover.rs` lacks `Aborted`.
- One group served none of 35 attempts over 26 s, amid three kills of all nodes.
- By reading: `certs --application` does not copy `revoked`, `certs` does not check that the authority's key matches its certificate, and SIGHUP accepts a node's own expired certificate.
