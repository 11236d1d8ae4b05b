"""A copy with a damaged key is refused by `mend --accept`, or else can be exported."""

import time

from harness import Cluster, admin, main, promised, staged


def run():
    with Cluster(groups=4, flags=["--allow-fault-injection"]) as cluster:
        account = cluster.account_in(1).decode()
        for words in ("transfer", "bank", account, 100), ("put", account, "name", "shop"):
            staged(cluster.cli(*words)[0] == 0, "a write failed")
        time.sleep(2)
        for node in cluster.ids:
            with cluster.channel(node) as channel:
                fault = admin.InjectFaultRequest(alter_group=1).SerializeToString()
                channel.unary_unary("/quillmark.v1.Admin/InjectFault")(fault, timeout=20)
        staged(cluster.cli("cluster", "mend", 1)[0] == 1, "the group still has a sound copy")
        if cluster.cli("cluster", "mend", 1, "--accept", "--node", 1, "--yes")[0] == 0:
            cluster.wait()
            promised(cluster.cli("export")[0] == 0, "the accepted copy cannot be exported")


main(run)
