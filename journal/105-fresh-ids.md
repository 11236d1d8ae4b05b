# Ids that a group issues

**Status:** in use, in `ledger/outcomes/epoch.rs` and both clients.

## The problem

After all clocks have run ahead for over a minute, a group has forgotten outcomes whose deadlines come round again. It then refused every write with an id, for as long as the jump had lasted.
[Bug 107](bugs/107-jump-returns.md) proves that no group of bounded size can do better while clients choose their ids freely.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| The client resends once with no id | It changes no format. But a proxy can then run the write twice, and a payment needs an id. |
| The client picks another deadline | All within its 60 s may be forgotten. |
| The cluster spreads an epoch with heartbeats, and every request names it | Every caller must first fetch one, every entry grows, and the metadata group must notice each jump. |
| A field in the request for an epoch of the group | The gateway, the entry and each step of a payment must carry it. |
| **The refusal offers an id that has the epoch in it** | Nothing on a write's way changes, and a group that never refuses stores nothing. |

## The choice

An epoch is a number, and the latest deadline forgotten since it began. Half of a fresh id is a hash of the refused one, and the other half a hash of that half and the number.
A write with such an id cannot have run before the epoch began. So if its deadline is later than all that the epoch has forgotten, and it is not remembered, it is new.

A refusal begins another epoch if the present one has forgotten that deadline too. Ids of earlier epochs then count as any others, and are refused. The old id stays refused for ever, since nothing leaves the set of forgotten deadlines.

Under its fresh id the request is a new write. So a client takes it only if it chose the old id itself, and every copy that it sent was refused. That is just when it would have told its caller that nothing was written.
A client's own id passes for a fresh one, or two writes get the same, with a chance of one in 2^64.

## Cost and checks

Each such write is committed twice. A group that has once refused keeps up to ten more bytes in its head. A head of the format of version 0.2 issues none.

The simulator's clients send two copies under each fresh id. Its oracle asked a ledger of the old format which writes are refused, and so took the first one for a wrong result. It now asks one of the present format.
Payments get the same refusal from their home, but the simulator's payers do not take the id. No test has real nodes through a long jump.
