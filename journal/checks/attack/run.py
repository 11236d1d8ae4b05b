"""Runs payments under faults on a new cluster, and checks the record."""

import argparse
import asyncio
import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

import check
from faults import Faults
from load import ACCOUNTS, EURO, PAYERS, PLAIN, POOR, Load, Row, line_of
from nodes import Cluster

from quillmark import AsyncClient


async def open_accounts(cluster: Cluster, root: Path) -> None:
    async with AsyncClient(cluster.addresses, timeout=40) as client:
        floors = {it: None if it == "bank" else 0 for it in EURO}
        await asyncio.gather(*(client.open_account(it, "EUR", floor=floors[it]) for it in EURO))
        await client.open_account("usd-bank", "USD", floor=None)
        load = Load(client, root, "opening")
        for _ in range(2):
            await asyncio.gather(
                *(load.pay("bank", [(it, 300 if it in POOR else 10**7)]) for it in PAYERS),
                *(load.pay("plain-bank", [(it, 10**6)], None) for it in PLAIN),
            )
        load.record.close()


async def read_books(cluster: Cluster) -> Row:
    async with AsyncClient(cluster.addresses, timeout=40) as client:
        now = await client.now()
        books = {it: [line_of(line) async for line in client.statement(it)] for it in ACCOUNTS}
        balances = {it: int(await client.get(it, "balance") or 0) for it in ACCOUNTS}
        return {"now": now, "statements": books, "balances": balances}


def restore(cluster: Cluster, root: Path) -> Row:
    new = Cluster(cluster.binary, root / "restored", cluster.host, 3, 7, port=cluster.port + 400)
    try:
        new.found()
        answer = new.command(f"restore {cluster.root / 'backup'} --no-wait")
        assert answer.returncode == 0, answer.stderr
        return asyncio.run(read_books(new))
    finally:
        new.close()


def attack(
    cluster: Cluster, options: argparse.Namespace, clients: list[subprocess.Popen[bytes]]
) -> bool:
    root, faults = options.root, Faults(cluster, options.seed)
    cluster.found()
    asyncio.run(open_accounts(cluster, root))
    leaders = {it: faults.members(it)[0] for it in {*map(faults.group_of, PAYERS)}}
    favourite = faults.random.randint(1, cluster.size)
    focus = [it for it in PAYERS if leaders[faults.group_of(it)] == favourite] or PAYERS
    plan = {"addresses": cluster.addresses, "focus": focus}
    plan |= {"rate": options.rate / 2, "reads": options.reads / 2}
    (root / "plan.json").write_text(json.dumps(plan))
    for name in "a", "b", "feed":
        script = str(Path(__file__).with_name("load.py"))
        clients.append(subprocess.Popen([sys.executable, script, root, name]))

    end = time.monotonic() + options.seconds
    deck: list[str] = []
    while time.monotonic() < end and not faults.troubles:
        kinds = options.faults.split(",")
        deck = deck or faults.random.sample(kinds, len(kinds))
        faults.inject(deck.pop())
    if options.recover:
        faults.operate("cluster wait")
        faults.inject("recover")
    faults.operate("cluster wait")
    time.sleep(2)
    (root / "stop").touch()
    print("faults", dict(Counter(faults.done)), cluster.totals(), flush=True)
    assert [it.wait(120) for it in clients[:2]] == [0, 0]

    time.sleep(2)
    final = asyncio.run(read_books(cluster))
    (root / "end.new").write_text(str(final["now"]))
    (root / "end.new").rename(root / "end")
    assert clients[2].wait(60) == 0
    audit = cluster.command("audit")
    final["audited"] = [json.loads(it)["request_id"] for it in audit.stdout.splitlines()]
    final["revived"] = faults.revived
    print("audit:", audit.returncode, len({*final["audited"]}), "transactions")
    if not options.recover:
        faults.operate("audit")
        faults.operate("trial-balance --check")
    cluster.start_all()
    cluster.close()
    if faults.backup:
        final["restored"] = restore(cluster, root) | faults.backup
    (root / "final.json").write_text(json.dumps(final))
    print("restored:", bool(faults.backup), "exits:", cluster.exits)
    return check.report(root) and not faults.troubles and not cluster.exits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("root", type=Path)
    numbers = {"seed": 1, "nodes": 4, "groups": 24, "replicas": 3, "seconds": 60}
    for name, default in (numbers | {"rate": 800, "reads": 20, "sync-ms": 0}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    for name in "witness", "recover":
        parser.add_argument(f"--{name}", action="store_true")
    parser.add_argument("--faults", default="kill,pause")
    options = parser.parse_args()
    cluster = Cluster(
        options.binary,
        options.root / "cluster",
        f"127.77.{options.seed // 250}.{options.seed % 250 + 1}",
        options.nodes,
        options.groups,
        options.replicas,
        options.witness,
        proxied=any(it in options.faults for it in ("isolate", "cut", "delay")),
        power="power" in options.faults,
        flags=["--workers", "2", "--inject-fsync-delay", f"{options.sync_ms}ms"],
    )
    clients: list[subprocess.Popen[bytes]] = []
    try:
        has_held = attack(cluster, options, clients)
    except Exception:
        print(cluster.command("status").stdout)
        raise
    finally:
        for it in clients:
            it.kill()
        cluster.close()
        shutil.rmtree(cluster.root / "backup", ignore_errors=True)
    print("HELD" if has_held else "FAILED")
    sys.exit(not has_held)


if __name__ == "__main__":
    main()
