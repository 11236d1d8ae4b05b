# Credits, and a refusal that costs little

**Status:** in use (1437dd8, f942c65, f531cef).

**The problem.** In the storm, half of the hot requests were sent only to be refused. Each was copied, decoded and checked first, under
a lock of its own, on the threads that also read quiet requests. Any client may ignore whatever we offer, so both ways had to be cheap.

The figures are single runs of 6 s on a crowded 32-core EPYC, with 60,000 groups, data in memory, and real-time priority. They are
good for CPU and for large differences, and poor for p99. [The raw runs](data/credits-and-pacing.csv) are in a data file.

## A client that ignores credits

Admission now reads only an *outline* of each request: tag, account, deadline and the kinds of its operations, without allocating.
It judges a slice of up to 256 under one lock. Only what it lets in is decoded, and quiet requests are decoded first.

Five hot groups were offered 600,000 writes/s on the very streams that carry the quiet load:

| Node | Quiet p99, ms | Hot writes served a second | Gateway, cores |
|---|---|---|---|
| f482c1e | 94 | 50,900 | 2.00 |
| 61ffe7b | 5.8 | 62,200 | 2.06 |

The old gateway had fallen behind, and the new one spent much of its time waking and sleeping. The second row also has the new store and
poller. Against the ordinary storm's 1.6 to 1.8 cores, the further 475,000 refusals a second cost under 1 µs each; they had cost
[2.9 to 4.8](11-admission.md#the-cost-of-a-refusal).

## A client that follows them

Replies carry a window for each hot group: `GroupWindow` in `quillmark.proto`. With 125,000 hot writes/s offered:

| Client | Gateway, cores | Generator, cores | Quiet p99, ms |
|---|---|---|---|
| Ignores windows | 1.81 | 2.91 | 5.9 |
| Follows them | 1.65 | 2.84 | 5.1 |
| **And lets a deep window's requests gather for 1 ms** | 1.40 | 2.63 | 4.2 |

**A wrong guess.** I expected the windows to halve the gateway's work, as they halve its requests. They saved a tenth. Once a refusal is
cheap, the cost is in packets, and a client that sends half as much sends as many packets. Hence the last row, which replaces the
client's `linger`: a request waits for company only if 64 of its own group are already in flight, and any other request takes it along.

These were chosen by reasoning, and are held by unit tests:

- **A window is for a group, not for a stream,** unlike Breakwater's. A stream's window would hold back the quiet requests that share it.
- **A connection may have an even share of a group, or what the others leave.** With even shares alone, ten clients that each send one
  request would leave a flooding client a tenth of the group. One that is under its share may overdraw a full group, which shrinks the others' windows.
- **A client that retries holds its excess in order,** and sends it as replies make room. Before, each request backed off by itself.
- **The pool for hot groups is 1 MiB again,** after [256 KiB had won](11-admission.md#the-pool-for-hot-groups) before a stand-in with one queue.
  The real node paces them in queues of their own, and a window must also cover the wire. The price is that a saturated group's writes take about 36 ms.

The price of windows is that a node no longer sees what is held back, so its counts of refusals understate the demand.

## Light accounts on a flooded connection

Overload was shed by connection, and by a fixed heat of 44 requests a second. A flood over 10,000 groups stays near that, so a light account
that shared its connection was refused with it. Now requests are counted by their group's heat, and the coolest that together make up three quarters
of what the node answers are let in on any connection. The table of heat grew from 4,096 groups to 32,768, and lost its five exponentials a request.
In `overload-shared`, with 100,000 groups, 47% of all requests were served and 99.3% of the quiet ones, against 51% at f482c1e. By arithmetic, that load's few
busiest groups ask as much as the flood's do, and make about that difference.

Two versions failed first. Measuring capacity by what was *let in* refused 700 of 21,000 light requests in a unit test: while the node drains, only light
ones get in, so they seemed to be all of the load. Measuring it by the last 20 ms alone made everyone heavy during a stall of the disk.

## What is left

- **On a quiet machine with a real disk, `storm-shared-plain` missed:** 27 to 35 ms in its one run ([a9ff3c2](data/write-path.csv)), where three runs of `storm` gave 11 to 16 in the wave.
  Hot groups kept their whole share, so the governor either did not see the delay or took it for the calm. The cause is not known. With data in memory the wave gave 6.4 and 3.1 ms, and 4.1 in `storm-plain`; confined to 20 crowded cores, it gave 51.
- In two runs of `overload-5x` every request was answered in time. The node served 99% and **79%** of its capacity, where 80% is the aim.
- A light account in a hot *group* shares that group's fate, unless it has a connection of its own.
- Overload spread over many groups gets no windows. A client that obeyed them would hide the heat by which light groups are told from heavy.
- `Execute` has no windows, and a refused call still costs an HTTP/2 stream. A flood of such calls has not been measured.
