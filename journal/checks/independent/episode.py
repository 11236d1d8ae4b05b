"""Records one cluster under load and faults: `unshare --net episode.py PROGRAM FOLDER KIND`."""

import argparse
import asyncio
import json
import random
import re
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass, field
from pathlib import Path

import load
import workload
from api import Log, now, pb
from faults import Faults, wait
from nodes import Cluster, prepare_network

FAILURES = "kill kill pause pause isolate cut terminate kill_all export "
DISKS = "old_disk empty_disk "
CLOCKS = "few_clocks_wrong few_clocks_wrong one_clock_jitters most_clocks_jump most_clocks_jump "
ANY_CLOCKS = "restart_with_wrong_clocks all_clocks_differ "


@dataclass
class Kind:
    faults: str
    size: int = 4
    groups: int = 120
    replicas: int = 3
    witnesses: int = 0
    lanes: list[int] = field(default_factory=lambda: [1, 1, 2])
    flags: str = "--workers 4 --memory 1GiB"


KINDS = {
    "failures": Kind(FAILURES + DISKS + "move move_and_fail flood", groups=2000),
    "clocks": Kind(CLOCKS + "move_and_fail", size=5),
    "any-clocks": Kind(ANY_CLOCKS * 2 + "most_clocks_jump few_clocks_wrong clocks_stay_wrong"),
    "overload": Kind(
        "flood flood flood flood move_and_fail kill",
        lanes=[1, 1, 1, 4],
        flags="--workers 8 --memory 512MiB --inject-fsync-delay 2ms",
    ),
    "witness": Kind(
        FAILURES + DISKS + "restart_while_one_is_down few_clocks_wrong flood", size=3, witnesses=1
    ),
    "five": Kind(FAILURES + DISKS + "move_and_fail few_clocks_wrong flood", size=6, replicas=5),
    "fast-path": Kind(FAILURES + "old_disk move_and_fail few_clocks_wrong most_clocks_jump flood"),
    "long-jumps": Kind("clocks_are_seldom_right other_clocks_stay_wrong", size=7),
    "sample": Kind("kill pause move flood export"),
}


def restore(faults: Faults, sent: int, at: int) -> None:
    old = faults.cluster
    new = Cluster(old.program, faults.root / "restored", old.log, 3, 7, network="127.0.2")
    new.flags = ["--workers", "4", "--memory", "1GiB"]
    try:
        new.found()
        answer = new.command(f"restore {faults.root / 'backup'} --no-wait")
        if answer.returncode or not faults.record_export(new, sent, at):
            old.log.add("trouble", f"restore: {answer.stderr[-600:]}")
    finally:
        new.close()


def record(
    cluster: Cluster, root: Path, options: argparse.Namespace, started: list[subprocess.Popen[str]]
) -> None:
    def start(script: str, *words: str) -> subprocess.Popen[str]:
        line = [sys.executable, str(Path(__file__).with_name(script)), str(root), *words]
        started.append(subprocess.Popen(line, stdin=subprocess.PIPE, text=True))
        return started[-1]

    cluster.found()
    plan = {"addresses": cluster.addresses, "groups": cluster.groups, "rate": options.rate / 2}
    plan |= {"fast": options.kind == "fast-path", "pipe": options.pipe}
    (root / "plan.json").write_text(json.dumps(plan))
    (root / "skew").write_text("0")
    cluster.log.add("plan", cluster.groups, time.time_ns() - now())
    asyncio.run(asyncio.wait_for(load.open_accounts(root), 60))
    watcher, flooder = start("watch.py"), start("load.py", "flood")
    loaders = [start("load.py", "load-0"), start("load.py", "load-1"), flooder]
    faults = Faults(cluster, root, flooder)
    kinds = (options.faults or KINDS[options.kind].faults).split()
    deck = random.sample(kinds, len(kinds))

    end = time.monotonic() + options.seconds
    while time.monotonic() < end or (options.kind == "sample" and bool(deck)):
        wait(1, 3)
        faults.await_fast_path(8 if plan["fast"] else 3)
        deck = deck or random.sample(kinds, len(kinds))
        faults.inject(deck.pop())
    faults.settle()
    sent, backup = now(), cluster.command(f"backup {root / 'backup'}")
    (root / "stop").touch()
    for it in loaders:
        it.communicate(timeout=60)
        assert it.returncode == 0
    time.sleep(2)
    if not faults.record_export(cluster, now()):
        cluster.log.add("trouble", "The last export failed.")

    # Whatever has not been made by this time is taken never to have run.
    sent_last = now()
    through = pb.NowReply.FromString(faults.calls.insist("Changes/Now", pb.NowRequest())).time
    cluster.log.add("now", sent_last, now(), through)
    cluster.log.add("end", through)
    (root / "end.new").write_text(str(through))
    (root / "end.new").rename(root / "end")
    for account, changes in faults.calls.histories(workload.ACCOUNTS, through):
        cluster.log.add("history", account, changes)
    faults.operate("trial-balance --check")
    assert watcher.wait(90) == 0
    faults.is_over = True
    faults.observer.join()
    cluster.log.add("counts", faults.done + cluster.totals())
    cluster.close()
    if backup.returncode == 0 and (found := re.search(r"\d{19}", backup.stdout + backup.stderr)):
        restore(faults, sent, int(found[0]))
    else:
        cluster.log.add("trouble", f"backup: {backup.stderr[-600:]}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("root", type=Path)
    parser.add_argument("kind", choices=KINDS)
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--rate", type=int, default=2500, help="requests a second, besides floods")
    parser.add_argument("--faults", help="other methods of `Faults` than the kind's own")
    parser.add_argument("--pipe", help="the Rust client's example of that name, to test it too")
    options = parser.parse_args()
    root, kind = options.root.resolve(), KINDS[options.kind]
    prepare_network()
    root.mkdir(parents=True)
    cluster = Cluster(options.program, root / "nodes", Log(root / "run"), kind.size, kind.groups)
    cluster.replicas, cluster.witnesses = kind.replicas, kind.witnesses
    cluster.flags, cluster.lanes = kind.flags.split(), kind.lanes
    started: list[subprocess.Popen[str]] = []
    try:
        record(cluster, root, options, started)
    except Exception:
        print(cluster.command("status", 20).stdout)
        raise
    finally:
        for it in started:
            it.kill()
        cluster.close()
        cluster.log.flush()
        shutil.rmtree(root / "backup", ignore_errors=True)


if __name__ == "__main__":
    main()
