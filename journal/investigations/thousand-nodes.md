# A thousand nodes

**The question,** written before any run. With 300 nodes on one machine, a returning zone missed 58% of writes for 31 s. But idle nodes already took 70% of the cores there.
Was it only the cores? No build since version 0.1 has run more than 300 nodes.

**The target.** A thousand nodes in three zones form within a minute, lose and regain a zone with no deadline of 2 s missed, and make payments throughout.

**The least that can tell.** Several nodes to a small machine, as many as leave its cores mostly idle in the calm, and a few machines for the load.
