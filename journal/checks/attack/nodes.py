"""A cluster of real processes on one loopback address, with their disks and links."""

import fcntl
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import urllib.request
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path

EXT4_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


@dataclass
class Cluster:
    binary: str
    root: Path
    host: str
    size: int
    groups: int
    replicas: int = 3
    witness: bool = False
    proxied: bool = False
    power: bool = False  # Needs a mount namespace of its own, as `unshare -m` gives.
    flags: list[str] = field(default_factory=list)
    port: int = 21100
    running: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)
    proxy: subprocess.Popen[str] | None = None
    exits: list[str] = field(default_factory=list)
    counts: dict[int, dict[str, float]] = field(default_factory=dict)  # By process.

    @property
    def ids(self) -> list[int]:
        return [*range(1, self.size + self.witness + 1)]

    @property
    def addresses(self) -> list[str]:
        return [f"{self.host}:{self.port + it}" for it in self.ids]

    def peer_port(self, source: int, to: int) -> int:
        detour = source if self.proxied and source != to else 0
        return self.port + 100 + 10 * detour + to

    def found(self) -> None:
        self.root.mkdir(parents=True)
        for own in [0, *self.ids]:
            text = f"groups = {self.groups}\nreplicas = {self.replicas}\n"
            for it in self.ids:
                text += f'[[nodes]]\nid = {it}\nclient = "{self.addresses[it - 1]}"\n'
                text += f'peer = "{self.host}:{self.peer_port(own, it)}"\n'
                text += "witness = true\n" if it > self.size else ""
            (self.root / f"{own}.toml").write_text(text)
        if self.proxied:
            pairs = [(a, b) for a in self.ids for b in self.ids if a != b]
            routes = [(a, b, self.peer_port(a, b), self.peer_port(b, b)) for a, b in pairs]
            script = str(Path(__file__).with_name("proxy.py"))
            line = [sys.executable, script, json.dumps([self.host, routes])]
            pipe = subprocess.PIPE
            self.proxy = subprocess.Popen(line, stdin=pipe, stdout=pipe, text=True)
            assert self.proxy.stdout and self.proxy.stdout.readline()
        for it in self.ids:
            self.data(it).parent.mkdir()
            if self.power:
                image = f"{self.data(it).parent}.ext4"
                lazily = "lazy_itable_init=1,lazy_journal_init=1"
                subprocess.run(["truncate", "-s", "32G", image], check=True)
                subprocess.run(["mkfs.ext4", "-qF", "-E", lazily, image], check=True)
                self.mount(it)
            self.start(it)
        line = [self.binary, "init", "--cluster", str(self.root / "0.toml")]
        subprocess.run(line, check=True, capture_output=True)
        assert self.command("cluster wait").returncode == 0

    def data(self, node: int) -> Path:
        return self.root / f"disk-{node}" / "data"

    def mount(self, node: int) -> None:
        disk, options = str(self.data(node).parent), "loop,discard,noinit_itable"
        subprocess.run(["mount", "-t", "ext4", "-o", options, f"{disk}.ext4", disk], check=True)

    def start(self, node: int) -> None:
        line = [self.binary, "node", "--cluster", str(self.root / f"{node}.toml"), *self.flags]
        line += ["--id", str(node), "--data", str(self.data(node)), "--memory", "1GiB"]
        with (self.root / f"{node}.log").open("ab") as log:
            self.running[node] = subprocess.Popen(line, stdout=log, stderr=log)

    def send(self, nodes: Iterable[int], number: signal.Signals) -> None:
        for it in nodes:
            self.running[it].send_signal(number)

    def stop(self, nodes: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.send(nodes, number)
        for it in nodes:
            self.running.pop(it).wait()

    def start_all(self) -> None:
        """Notes any node that has exited by itself."""
        for it in self.ids:
            if it in self.running and (code := self.running[it].poll()) is not None:
                self.exits.append(f"node {it} exited with {code}")
                del self.running[it]
            if it not in self.running:
                self.start(it)

    def cut_power(self, nodes: list[int]) -> bool:
        """Returns whether each disk lost a file that was not synced."""
        disks = [self.data(it).parent for it in nodes]
        handles = [os.open(it, os.O_RDONLY) for it in disks]
        for disk in disks:
            (disk / "canary").write_text("not synced")
        self.send(nodes, signal.SIGSTOP)
        for handle in handles:
            fcntl.ioctl(handle, EXT4_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
            os.close(handle)
        self.stop(nodes)
        for node, disk in zip(nodes, disks, strict=True):
            subprocess.run(["umount", disk], check=True)
            self.mount(node)
        canaries = [it / "canary" for it in disks]
        return not any(it.exists() and it.read_text() for it in canaries)

    def copy_disk(self, node: int) -> None:
        self.send([node], signal.SIGSTOP)
        line = ["cp", "-a", "--sparse=always", str(self.data(node)), f"{self.data(node)}.old"]
        subprocess.run(line, check=True)
        self.send([node], signal.SIGCONT)

    def replace_disk(self, node: int) -> None:
        """With its copy if it has one, and otherwise with nothing."""
        shutil.rmtree(self.data(node))
        if (old := Path(f"{self.data(node)}.old")).exists():
            old.rename(self.data(node))
        if self.power:
            subprocess.run(["sync", "-f", self.data(node).parent], check=True)

    def links(
        self,
        held: Iterable[tuple[int, int]] = (),
        slow: Iterable[tuple[int, int]] = (),
        delay: float = 0,
        reset: bool = False,
    ) -> None:
        if self.proxy and self.proxy.stdin:
            order = {"held": [*held], "slow": [*slow], "delay": delay, "reset": reset}
            print(json.dumps(order), file=self.proxy.stdin, flush=True)

    def command(self, words: str, seconds: float = 90) -> subprocess.CompletedProcess[str]:
        line = [self.binary, *words.split(), "--address", ",".join(self.addresses)]
        try:
            return subprocess.run(line, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(line, -1, "", "it did not end")

    def metrics(self, node: int) -> dict[str, float]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.addresses[node - 1]}/metrics", timeout=2) as page:
                lines = page.read().decode().splitlines()
        except OSError:
            return {}
        wanted = ("quillmark_standing", "quillmark_handovers", "quillmark_follower_rewinds")
        found = {it.split()[0][10:]: float(it.split()[1]) for it in lines if it.startswith(wanted)}
        self.counts[self.running[node].pid] = found
        return found

    def totals(self) -> dict[str, int]:
        """A lower bound, since a process's last counts die with it."""
        for it in self.running:
            self.metrics(it)
        sums: Counter[str] = Counter()
        for counts in self.counts.values():
            sums.update({name: int(it) for name, it in counts.items() if name.endswith("total")})
        return dict(sums)

    def close(self) -> None:
        self.stop([*self.running])
        if self.proxy:
            self.proxy.kill()
        for it in self.ids:
            disk = self.data(it).parent
            if disk.is_mount():
                subprocess.run(["umount", disk], check=False)
                Path(f"{disk}.ext4").unlink(missing_ok=True)
            shutil.rmtree(disk, ignore_errors=True)
