"""Accounts are listed though no node reaches one node's client port."""

import subprocess
import time

from faults import Faulty, within
from harness import main, promised

import quillmark


def drop(cluster, calls):
    rules = ["add table ip q", "add chain ip q ports { type filter hook output priority 0; }"]
    for i, j in calls:
        rules.append(f"add rule ip q ports meta skgid {5000 + i} tcp dport {cluster.base + j} drop")
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True, check=True)


def listing():
    with Faulty(4, 20) as cluster, quillmark.Client([cluster.address(1)]) as client:

        def write():
            for number in range(60):
                client.add(f"account-{number}", "count", 1)

        def is_listed():
            write()
            try:
                return len([*client.accounts()]) == 60
            except quillmark.NotRun:
                return False

        write()
        drop(cluster, [(i, 2) for i in (1, 3, 4)])
        time.sleep(3)
        promised(within(15, is_listed), "no accounts are listed")


main(listing)
