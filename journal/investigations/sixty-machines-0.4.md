# Where the time goes on sixty machines in 0.4

**The question,** written before any run. The main job is 400,000 quiet writes a second on 60 nodes of 240,000 replicas, with the storm on one of them. One machine cannot hold that.
How far is 0.4 from the least time that such machines allow, where does the rest go, and why are the slowest machines slowest? At what rate does the cluster begin to refuse, and what does a node's death cost at the full rate?

**The least that can tell.** Sixty machines of 4 cores in three zones, and as few load machines as can time that load.
