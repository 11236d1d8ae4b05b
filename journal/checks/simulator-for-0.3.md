# The simulator, the planted bugs and the model, for version 0.3

The aims were 300,000 seeds on the final build, 100,000 of them with damage, and every planted bug caught. **All three were missed.**

## Seeds

The machine had up to four times as much work as cores. No seed was counted twice. Each build ran all 15 ranges in turn, in lots of 100.

| Build | Seeds | Of those, in the two ranges with damage | Failed |
|---|---|---|---|
| 803e8126 | 53,800 | 24,700 | 820008600, 220003119 |
| A later one, with the faster simulator and none of the fixes below | 20,900 | 9,100 | None |
| 14228ce9 | 52,700 | 23,400 | 320006828, 320007570, 620004347, 220009893 |
| 99ae4728 | 40,900 | 19,000 | None |
| The final build | 0 | 0 | |

The pacing of hot groups and the manager of transactions changed after 99ae4728. Only the tests' own seeds cover that.

| Seed | What happened | Outcome |
|---|---|---|
| 820008600 | A leader that had once made way resigned as soon as it was elected again, before any follower had its log. | Fixed |
| 220003119 | Two shares of the feed had no node in common, so one's watermark never reached the other's ledger time. | [The oracle was wrong.](changed-tests.md#the-simulators-oracles-for-03) |
| 320006828, 320007570 | In the first, a disk fell silent while the word of trust was on its way. The second was not traced. | The oracle was wrong. Both pass once it looks when the word arrives, as it does in 99ae4728. |
| 620004347 | A write ran, which the oracle took to be beyond its allowance. Disks were short, and a plain write may then forgo its history. By reading, the oracle lacks that rule. | **Open.** It still fails on 99ae4728. |
| 220009893 | After a disaster and `cluster recover`, node 6 held a copy that is no state of its group's committed log. Its members date from a map that had leapt, while the running cluster's map had not. So there seem to have been two histories. | **Open, and the cause is not known.** The system may be at fault. No answer had been judged wrong. It was not run on a later build. |

## Fixes

Each has a staged test that failed before it.

| Fault | Now | Test |
|---|---|---|
| With one disk destroyed, and one member behind since the upgrade, a damaged unadopted copy was passed on. | It waits for `cluster mend --accept`, group by group, even if it is sound. No test has real nodes do that. | `a_damaged_copy_that_no_other_can_be_compared_with_is_not_passed_on` |
| One wrong read gave an accepted copy wrong sums, as in 900100024. | Two readings must agree. | `one_wrong_read_does_not_give_an_accepted_copy_wrong_sums` |
| Only a follower whose copy was out of service had a sound laggard's entries, as in 800257328. | The leader makes way while a client waits. | `a_sound_laggard_gets_an_entry_that_only_a_follower_with_a_bad_copy_still_has` |
| 820008600 | A new leader first commits an entry. | `a_leader_that_makes_way_first_gives_its_follower_the_log_with_which_to_win` |

The old seeds all pass on 803e8126, with other draws, so they were staged from their descriptions. That of 813017462 passed with no fix of its own. 800205366 was not staged, and no new seed showed it.

## Planted bugs

On 14228ce9, [121 of the simulator's 123](../data/planted-bugs-0.3.csv) were caught. The store's nine were not run.

**`receipt-without-replies` and `withhold-receipt` were missed.** Each passed the staged tests and 500 seeds of each of eight ranges. The script's last stage, with 10,000 seeds of damage, was left out. Both need a staged test.
`ignore-hearsay-of-boots` first failed a test of limping, which may be chance.

## The model of recovery

All 181 checks came out as expected on 803e8126: 86 searches hold in 684 million states, six sets of walks hold, and 89 controls fail.

## Speed

Thirty seeds with damage took 5.84 s of CPU, and 3.66 s after these changes, with the same number of events. They were timed only together.

| Change | Its share of the profile before |
|---|---|
| A copy is hashed again only once it has changed. | 24% |
| No empty vectors are compared by `memcmp`. | Up to 12% |
| jemalloc | 13% |
| Profile-guided optimisation for the machine's processor, which no script does | |
