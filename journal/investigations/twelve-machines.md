# The whole load on twelve machines

**The question,** written before any run. The design allows 60 nodes for 400,000 writes a second, and a write has since become cheaper. That load needs more than one machine's 32 cores.
Can twelve nodes carry it with one of them down? If not, what do they carry, and what limits it?

**The target.** Every answer is right, and the quiet p99 is within 2 ms of the limit's, which runs by turns on the same machines.
[The usual rule](../checks/disturbed-runs.md) says which pairs are disturbed, and those are reported too. No node is stressed more than another here, so the first stands for the stressed one, and the last is the one that is down.

**The least that can tell.** Twelve machines of 8 cores, and as few load machines as can send that much.
