# 292. A slow node tries a larger window

**Status:** in use. Its figures are from the model in the gateway's tests.

## The problem

While most quiet requests take over 8 ms, the gateway's window shrinks to 448. If the delay comes from the host or the followers, refusals do not shorten it.
At 67 ms that window cannot carry a node's usual 6,667 writes a second, and [starved machines](investigations/sixty-machines-0.4.md) refused a load that they could have served.

## Options

| Option | Verdict |
|---|---|
| A larger least window | Every flood would then wait that much longer. |
| Keep room for three times what is in the node, while nothing is refused | Not built. A client that adapts to delay would never meet a refusal, and quiet requests would share its queue of 200 ms. |
| Judge by the share that is refused | A slow node and a mild flood look the same. |
| **Double the window on trial, as BBR probes for bandwidth** | Built. |

A trial is made only while the delay is over 50 ms and steady, and requests are refused. It stands if answers rise by 30%, and by more than the delay does, which is Kleinrock's *power*.
One that fails goes back to the least window, and waits for sixteen rounds.

In the model, 7,000 requests a second are all served at 70, 150 and 200 ms, and so are 20,000 at 90 ms. **At 400 ms the trials fail,** and 57% are still refused, for the reason below.

## A collapse that the model found

A request stopped counting after 100 to 200 ms, so that groups without a leader could not shut the others out. So the least window let in up to 4,480 requests a second, whatever the node served.
A node that served 4,000 reached a median wait of 16 s. Old requests now go on counting while most answers are theirs, and that wait is 111 ms.
Requests that were forgotten before the first answer came still blur the count, which hides a trial's gain at 400 ms.

## Payments

A payment's delay was never sampled, since it includes waits for other groups. So beside few quiet requests the window stayed at 7,168, and in `flood-payments` a payment spent 170 to 200 ms in its node on average.
Payments now have a second window of the same kind, with a target of 60 ms, which binds only them. In the model, five times too many then have a median wait of under 100 ms.

## What failed

- Stepping down one doubling after a failed trial. Rounds last for a few delays, so a flood that met a large window took over 10 s to shrink it.
- Judging a trial from its first moment. For one delay, its answers are still those of the smaller window.
- A trial while the first burst of a flood drained. It doubled the waits of a node that was fast.
