# 257. A retirement that waits for a shelved copy holds up that group's repair

**Status:** open. It came with [the fix of bug 246](246-retirement-drops-the-shelf.md). No data is lost, and no answer is wrong.

**Found by** a tester of that fix, on five real nodes.

## How it showed

While a retirement waited for a shelved copy, another member of that group was killed, and given up on. The group served with two copies for as long as it was watched, which was 40 s or more in each of two runs.
`quillmark status` said that it was short of a copy, but not why. It had three within 5 s of `cluster discard-shelved`. 401f03b1 repaired it at once, having already dropped the shelved copy.

## Cause

The repair joins the move that is under way, and a move replaces all its voters in one step. So it waits for as long as the retirement does.

## Why it stays

Letting the move go would end the retirement, and with it what may be the last right value. That is worse than a wait which an operator can end.
Sending one of the two newcomers its snapshot would give it no vote. And if the dead node came back, the move would then need no further snapshot, and the shelved copy would be lost after all.
A real fix would have a move go in two steps, or the map know of shelved copies. None of these was built.

## Test

`known-issues/plain/retirement_holds_up_a_repair.py` is expected to fail. It passes with 401f03b1.
