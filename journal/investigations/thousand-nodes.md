# A thousand nodes

**The question,** written before any run. With 300 nodes on one machine, a returning zone missed 58% of writes for 31 s. But idle nodes already took 70% of the cores there.
Was it only the cores? No build since version 0.1 has run more than 300 nodes.

**The target.** A thousand nodes in three zones form within a minute, lose and regain a zone with no deadline of 2 s missed, and make payments throughout.

**The least that can tell.** Several nodes to a small machine, as many as leave its cores mostly idle in the calm, and a few machines for the load.

## The answer

**It was not only the cores. The nodes form in time, but a zone's return misses deadlines, and stops payments for 9 s.** [Entry 153](../153-searches-by-lot.md) later found a cause. No answer was wrong.

| | 02c6bb02 | eabc88ed, with [a backlog for distant notes](thousand-nodes-backlog.patch) |
|---|---|---|
| From the first start until `cluster wait` returned, s | 12 | 16 |
| Quiet p99 in the first 20 s, ms | 30 | 28 |
| Deadlines missed while a zone was cut off, and then lost its power | None | 290 |
| At its return, 40 s later | **4,275 in 10 s** | **17,289 in 33 s** |
| While the first node's zone had lost its power | None | 474 |
| At its return, 30 s later | **4,052 in 10 s** | **14,030 in 27 s** |
| Of all those, payments through the fee account | 7,996 | 19,417 |
| Answers checked, none wrong | 1,189,572 | 1,181,904 |
| CPU busy, %: the median machine, and the busiest | 25, 51 | 31, 69 |
| Time stolen, %: the median machine, and the worst | 4, 25 | 4, 55 |

Each is one run of 200 s, on its own 126 virtual machines of 3 cores. A machine ran eight nodes of one zone, with `--workers 4 --memory 1GiB`. There were 300,000 nearly empty groups.
One more machine ran `quillmark bench --cluster`, with 3,000 quiet writes, 500 transfers and 500 payments a second, deadlines of 2 s, and retries after `BUSY`. Every payment had a leg in one fee account, which the first node led.
Traffic goes through tunnels that use the machines' cores. The limit was not run. The first run's load machine lost 10% of its time, which [the rule](../checks/disturbed-runs.md) counts as disturbed.

## Where it stalls

In the first run, from about a second after each return, nearly every payment missed, but only about ten quiet writes a second. That is three nodes' share, and the first nodes also keep the metadata group.
Their machines stayed full for 8 s, a node on each grew by 150 to 240 MiB, and links to the first node timed out. The average machine was 77% busy for one second, and then about half.

So the likely cause is that a third of the cluster calls on the metadata group's members at once. A request that waits 500 ms is sent again by detours, each with a whole roll of boots. No profile was taken there.

| Guess | Trial | Result |
|---|---|---|
| Each request to join has every report of absence judged anew | Let a judgement stand for a time that grows with the reports | No gain. Among 450 coordinators in virtual time, the return cost the leader 195 ms of CPU before and 256 after, for about 7,800 events. Another node had 1,400. That harness has no queues. |
| Frames wait for neighbours' notes and for syncs, which queue behind the crowd | Read other nodes' notes only when no other mail waits | The second column: worse, and taken out. The hosts and the rest of the build differed too, so it is not shown to be the cause of that. |

Not tried: sending verdicts and reports by way of neighbours, so that no node hears from all; backing off with the cluster's size; and leading no data group from the metadata group's leader.

## Also seen

- Nodes took themselves to be limping 80 times in the first run, and handed their groups over. The hosts were uneven, so some may have been.
- `status` took 7 to 8 s. After the first run it said that one node did not answer, though that node had not exited.
- Zones of 333, 333 and 334 nodes get the warning that suggests a misspelt zone.
