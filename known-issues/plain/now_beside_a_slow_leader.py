"""A write that is sent after a reply to `Now` gets a later time, though its leader was slow.

CONTROL=1 leaves the stall out.
"""

import os
import signal
import threading
import time
from typing import Any

from harness import Cluster, add, admin, main, pb, promised, request, staged


def call(channel: Any, method: str, message: Any, reply: Any) -> Any:
    send = channel.unary_unary(f"/quillmark.v1.{method}")
    return reply.FromString(send(message.SerializeToString(), timeout=20))


def run() -> None:
    with Cluster(groups=6, flags=["--allow-fault-injection"]) as cluster:
        asked, leader, process = cluster.channel(1), cluster.channel(2), cluster.running[2]
        tries = 0
        for _ in range(12):
            call(asked, "Changes/Now", pb.NowRequest(), pb.NowReply)
            time.sleep(1)
            if not (groups := cluster.led_by(2)):
                continue
            write = request(cluster.account_in(groups[0]), [add(b"n", 1)])
            if not os.environ.get("CONTROL"):
                process.send_signal(signal.SIGSTOP)
            # Longer than `Now` waits, and too short for a failover.
            waking = threading.Timer(0.35, process.send_signal, [signal.SIGCONT])
            waking.start()
            # As from a clock that is ahead, but still counts as agreeing.
            lead = admin.InjectFaultRequest(ledger_time=time.time_ns() + 900_000_000)
            call(asked, "Admin/InjectFault", lead, admin.InjectFaultReply)
            now = call(asked, "Changes/Now", pb.NowRequest(), pb.NowReply).time
            written = call(leader, "Ledger/Execute", write, pb.Reply).time
            waking.join()
            promised(not 0 < written <= now, "a later write is dated before Now")
            tries += written > 0
        staged(tries, "node 2 took no write")


main(run)
