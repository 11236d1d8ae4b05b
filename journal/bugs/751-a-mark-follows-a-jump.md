# 751. A mark takes an idle cluster's ledger time along with a long jump of most clocks

**Status:** open. Its expected failure is `they_do_so_if_they_are_made_a_minute_after_such_a_jump`.
`they_do_so_even_if_a_round_of_expiry_went_by_the_jump`, which version 0.3.1 passed, fails for the same reason.

**Found by:** a second reading of the changed tests. That test's jump had been shortened from 126 s to 55 s.

## How it shows

Most of the metadata group's clocks jump half a day ahead for two minutes, and return. No client calls meanwhile. Yet [ledger time is ahead](../../docs/operating/troubleshoot.md#ledger-time-is-ahead) afterwards,
so later writes are dated late, and do not expire by age until the clocks catch up. Nothing is lost or reordered.

## Cause

The metadata group's leader makes a mark every eighth of `history keep`, with a time from `Now`, and `Now` raises ledger time to the present. The jump does harm only if a mark falls due while the present follows it.

## What can be done

`quillmark history expire` still works, given a ledger time.
A mark need only be later than the changes that exist. So the fix is to take its time from the nodes' counters, without raising those to the present. Each node that stores the time also rises to the present, in `feed::closing`, so both steps of `Now` must change.
