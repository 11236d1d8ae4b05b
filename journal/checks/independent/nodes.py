"""Real nodes, with their disks, clocks and links. It needs a network namespace of its own."""

import os
import random
import shutil
import signal
import struct
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

from api import SECOND, Log, now

COUNTED = ("standing_", "lanes_open", "clock_wrong", "follower_rewinds", "requests_shed")


def ip(words: str) -> None:
    subprocess.run(["ip", *words.split()], check=True)


def prepare_network() -> None:
    links = subprocess.run(["ip", "-o", "link", "show", "up"], capture_output=True, check=True)
    assert not links.stdout, "This is no new network namespace."
    for words in "link set lo up", "rule add pref 200 lookup local", "rule del pref 0":
        ip(words)


@dataclass
class Cluster:
    program: str
    root: Path
    log: Log
    size: int
    groups: int
    replicas: int = 3
    witnesses: int = 0
    flags: list[str] = field(default_factory=list)
    lanes: list[int] = field(default_factory=lambda: [1])  # Each start draws its --min-lanes.
    network: str = "127.0.1"
    running: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)
    floors: dict[int, int] = field(default_factory=dict)  # By process, as are the counts.
    counts: dict[int, dict[str, int]] = field(default_factory=dict)
    cuts: list[str] = field(default_factory=list)

    @property
    def ids(self) -> list[int]:
        return [*range(1, self.size + self.witnesses + 1)]

    @property
    def addresses(self) -> dict[int, str]:
        return {it: f"{self.network}.{it}:7101" for it in self.ids}

    def found(self) -> None:
        self.root.mkdir(parents=True)
        shim = str(Path(__file__).with_name("shim.c"))
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", shim, "-o", self.root / "shim.so"])
        text = f"groups = {self.groups}\nreplicas = {self.replicas}\n"
        for it, address in self.addresses.items():
            text += f'[[nodes]]\nid = {it}\nclient = "{address}"\n'
            text += f'peer = "{self.network}.{it}:7201"\n'
            text += "witness = true\n" if it > self.size else ""
            (self.root / f"{it}.clock").write_bytes(bytes(8))
        (self.root / "cluster.toml").write_text(text)
        self.start_all()
        line = [self.program, "init", "--cluster", str(self.root / "cluster.toml")]
        subprocess.run(line, check=True, capture_output=True)
        assert self.command("cluster wait").returncode == 0

    def data(self, node: int) -> Path:
        return self.root / f"data-{node}"

    def start(self, node: int) -> None:
        lanes = random.choice(self.lanes)
        line = [self.program, "node", "--cluster", str(self.root / "cluster.toml"), *self.flags]
        line += ["--id", str(node), "--data", str(self.data(node)), "--min-lanes", str(lanes)]
        shim = {"LD_PRELOAD": str(self.root / "shim.so"), "SOURCE": f"{self.network}.{node}"}
        shim["CLOCK_FILE"] = str(self.root / f"{node}.clock")
        with (self.root / f"{node}.log").open("ab") as out:
            self.running[node] = subprocess.Popen(line, stdout=out, stderr=out, env=shim)
        self.floors[self.running[node].pid] = lanes

    def start_all(self) -> None:
        self.note_exits()
        for it in self.ids:
            if it not in self.running:
                self.start(it)

    def note_exits(self) -> None:
        for node, process in [*self.running.items()]:
            if process.poll() is not None:
                self.log.add("exit", node, process.returncode, now())
                del self.running[node]

    def send(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for it in nodes:
            if it in self.running:
                self.running[it].send_signal(number)

    def stop(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.note_exits()
        self.send(nodes, number)
        for it in nodes:
            if it in self.running:
                self.running.pop(it).wait()

    def freeze(self, nodes: list[int]) -> None:
        """Returns once every thread has stopped."""
        self.send(nodes, signal.SIGSTOP)
        for process in [self.running[it] for it in nodes if it in self.running]:
            if process.returncode is None:
                os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def pause(self, nodes: list[int], seconds: float) -> None:
        self.freeze(nodes)
        start = now()
        time.sleep(seconds)
        self.log.add("pause", nodes, start, now())
        self.send(nodes, signal.SIGCONT)

    def set_clock(self, node: int, seconds: float) -> None:
        with (self.root / f"{node}.clock").open("r+b") as file:
            file.write(struct.pack("q", int(seconds * SECOND)))

    def cut(self, links: Iterable[tuple[int, int]]) -> None:
        """Drops the packets of these links, each in one direction, and heals all others."""
        while self.cuts:
            ip(f"rule del {self.cuts.pop()}")
        for a, b in links:
            self.cuts.append(f"pref 100 from {self.network}.{a} to {self.network}.{b} blackhole")
            ip(f"rule add {self.cuts[-1]}")

    def copy_disk(self, node: int) -> None:
        self.freeze([node])
        line = ["cp", "-a", "--sparse=always", str(self.data(node)), f"{self.data(node)}.old"]
        subprocess.run(line, check=True)
        self.send([node], signal.SIGCONT)

    def replace_disk(self, node: int) -> None:
        """With its copy if it has one, and otherwise with nothing."""
        shutil.rmtree(self.data(node))
        if (old := Path(f"{self.data(node)}.old")).exists():
            old.rename(self.data(node))

    def command(self, words: str, seconds: float = 90) -> subprocess.CompletedProcess[str]:
        line = [self.program, *words.split(), "--address", ",".join(self.addresses.values())]
        try:
            return subprocess.run(line, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(line, -1, "", "It did not end.")

    def read_metrics(self) -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for node, process in [*self.running.items()]:
            try:
                with opener.open(f"http://{self.addresses[node]}/metrics", timeout=0.5) as page:
                    lines = page.read().decode().splitlines()
            except Exception:  # A node may die in the middle of the page.
                continue
            kept = self.counts.setdefault(process.pid, {})
            for line in lines:
                if line.removeprefix("quillmark_").startswith(COUNTED):
                    name, value = line.removeprefix("quillmark_").rsplit(" ", 1)
                    kept[name] = max(kept.get(name, 0), int(float(value)))

    def totals(self) -> Counter[str]:
        """A lower bound, since a process's last counts die with it."""
        sums: Counter[str] = Counter()
        for pid, counts in [*self.counts.items()]:
            sums.update({name: it for name, it in [*counts.items()] if "_total" in name and it})
            sums["processes that found their clock wrong"] += counts.get("clock_wrong", 0)
            sums["processes with several lanes"] += counts.get("lanes_open", 0) > 1
            has_opened = counts.get("lanes_open", 0) > self.floors[pid]
            sums["processes in which the load opened lanes"] += has_opened
        return sums

    def close(self) -> None:
        self.stop([*self.running])
        for it in self.root.glob("data-*"):
            shutil.rmtree(it)
