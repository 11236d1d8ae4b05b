# The governor starts by the slack, and cuts faster

**Status:** in use. It changes [the governor](20-governor.md).

## The problem

In 9 storms of 15, the slowest hot group got only 8,000 to 15,000 writes a second in the first hot window. Admission's windows were suspected. **It was the governor.** This is its share every 0.8 s from the start of that window, where 1.85 is the most:

| Run | Share | Slowest hot group, writes/s |
|---|---|---|
| Before, with a calm left from the preload | 0.42, 0.70, 0.86, 1.19, 1.63, 1.85 | 15,800 |
| Before, without one | 1.12, 1.20, 1.71, 1.69, 1.66, 1.84 | 19,800 |
| After | 1.85, 1.85, 1.85, 1.85, 1.85, 1.85 | 26,000 |
| After, on a host whose calm p99 was 6.4 ms | 1.16, 1.29, 1.70, 1.85, 1.85, 1.85 | 25,000 |

The preload had made quiet requests slow, so the governor had measured a calm of about 10 ms. For the next 30 s it took the host for a slow one, and started hot groups at 42% ([bug 770](bugs/770-hot-groups-start-slowly.md)). Even a start at 1.12 needed over a second to reach the most.

## The choice

- **The usual p99 is the upper quartile of the last three seconds' readings.** It had drifted down by 2% at each reading, and so took over ten seconds to forget a bulk load.
- **A hot spot starts as high as that p99 leaves slack.** With a quarter of the target to spare it starts at the most. With none it starts as before.
- **Each reading in a row that is a quarter over doubles the cut,** twice at most. One stall still costs nothing, and a slow spell takes the share to its least in five readings, where it took thirteen.
- **The target falls by up to 1 ms while lanes wait for cores.** On 16 cores a node's own p99 of 6.3 ms was 9 at the client, whose waits in sockets and for a core the node cannot see.
  With this and the changes to lanes, two of its three windows fell from 9.0 to 7.7 ms, and hot groups lost a fifth or more. That is one run of each.

**The price.** A hot spot now begins with a step. In the three such storms the hot window's p99 was 6.6, 7.2 and 7.6 ms, against 6.1 and 6.5 with the slow start, at two fifths more hot writes. The last of the three had its share fixed at the most.
