# 323. One call from a reader held up every probe

**Status:** fixed. The tests are `a_census_takes_only_so_many_nodes_to_be_stopping_and_looks_for_each_member_once`,
`a_survey_waits_for_no_census_of_nodes_that_are_stopping` and `a_question_may_name_only_so_many_groups`.

**Found by:** an independent test of guards and bad input.

## How it showed

After one `GetCensus` that named a million nodes as stopping, `/healthz` hung for 90 s, and `status` called every group down.

## Cause

The list was searched for each voter of each group. All censuses took turns, so many short lists would have done the same.

## Fix

The list has at most 1,024 entries, and is reduced to the cluster's members. The probes' census no longer takes turns with the others.

| Other lists | Bound |
|---|---|
| `AskFeed` | Now 16,384 groups to close, each once, or 1,024 to read |
| `GetStatus`, `ListSurvivors` | 100,000 groups, or a set from 1 MiB. They now have threads of their own, so `GetMap`, `Inspect` and `GetHorizon` do not wait for them. |
| `Init` | 1 MiB, from an admin, and only compared |
| `Move`, `ReadGroups`, `Revive`, zones, operations, legs and keys | They had bounds. |

## Cost

While `cluster safe-to-stop` and the probes both run, censuses can take two tenths of a core, and not one.
