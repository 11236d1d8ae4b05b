"""Runs the whole check, and prints a verdict for each promise: `run.py PROGRAM FOLDER`.

It needs root, for a network namespace for each cluster. It exits with 0 if every promise held,
1 if one did not, and 3 if too little was covered to say.
"""

import argparse
import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check import show
from record import PROMISES, Verdict

# Each line runs beside the others.
SCHEDULE = [
    ["failures", "clocks"],
    ["any-clocks", "five"],
    ["witness", "overload"],
    ["long-jumps", "fast-path"],
]
COVERAGE = {
    "acknowledged writes": 1_000_000,
    "standing_payments_total": 50_000,
    "standing_recoveries_total": 1,
    "refused as BUSY": 10_000,
    "processes in which the load opened lanes": 1,
    "processes that found their clock wrong": 1,
    "ran: release": 100,
    "aborted as HOLD_EXPIRED": 100,
    "aborted as FROZEN": 100,
    "refused through the Rust client": 100,
    "old_disk": 1,
    "empty_disk": 1,
    "restored backups": 1,
}


class Check:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.root = options, options.root.resolve()
        self.total, self.gaps = Verdict(), list[str]()
        self.judges = ThreadPoolExecutor(8)
        self.end_of_faults = time.monotonic() + 2 * options.seconds + 90
        self.limit = self.end_of_faults + 270

    def script(self, name: str, kind: str, *words: str, prefix: tuple[str, ...] = ()) -> int:
        line = [*prefix, sys.executable, str(Path(__file__).with_name(name)), *words]
        with (self.root / f"{kind}.txt").open("a") as out:
            process = subprocess.Popen(line, stdout=out, stderr=out, start_new_session=True)
        try:
            return process.wait(max(self.limit - time.monotonic(), 1))
        except subprocess.TimeoutExpired:
            process.kill()
            return process.wait()

    def record(self, kind: str, seconds: int, rate: int) -> bool:
        words = self.options.program, str(self.root / kind), kind
        sizes = f"--seconds={seconds}", f"--rate={rate}", f"--pipe={self.options.pipe}"
        # With a namespace for its processes too, none of them can outlive the episode.
        apart = "unshare", "--net", "--pid", "--kill-child", "--mount-proc"
        if code := self.script("episode.py", kind, *words, *sizes, prefix=apart):
            self.gaps.append(f"{kind} ended with {code}. See {self.root / kind}.txt")
        return not code

    def run_line(self, kinds: list[str]) -> None:
        for kind in kinds:
            left = int(self.end_of_faults - time.monotonic())
            seconds = max(left, 30) if kind == kinds[-1] else self.options.seconds
            if self.record(kind, seconds, self.options.rate):
                self.judges.submit(self.script, "check.py", kind, str(self.root / kind))

    def plant_lies(self) -> None:
        is_recorded = self.record("sample", 0, 500)
        if not is_recorded or self.script("corrupt.py", "lies", str(self.root / "sample")):
            self.gaps.append(f"Not every lie was caught. See {self.root}/lies.txt")

    def add(self, kind: str) -> None:
        if not (path := self.root / kind / "verdict.json").exists():
            self.gaps.append(f"{kind} was not judged.")
            return
        part, total = Verdict(**json.loads(path.read_text())), self.total
        for name in "checked", "broken", "counts":
            getattr(total, name).update(getattr(part, name))
        for name, value in part.greatest.items():
            total.note(name, value)
        total.examples += [f"in {kind}, {it}" for it in part.examples]
        total.troubles += [f"in {kind}, {it}" for it in part.troubles]
        writes = part.counts["acknowledged writes"]
        print(f"{kind}: {writes:,} acknowledged writes, broken: {part.broken or 'nothing'}")

    def run(self) -> int:
        self.root.mkdir(parents=True)
        with self.judges, ThreadPoolExecutor(len(SCHEDULE) + 1) as pool:
            lies = pool.submit(self.plant_lies)
            [*pool.map(self.run_line, SCHEDULE), lies.result()]
        for kinds in SCHEDULE:
            for kind in kinds:
                self.add(kind)
        show(self.total)
        if (path := self.root / "lies.txt").exists():
            print(*path.read_text().splitlines()[-1:])
        counts = self.total.counts
        self.gaps += [f"Too few: {name}" for name, it in COVERAGE.items() if counts[name] < it]
        self.gaps += [f"Untested: {it}" for it in PROMISES if not self.total.checked[it]]
        print(*self.gaps, sep="\n")
        print("BROKEN" if self.total.broken else "INCOMPLETE" if self.gaps else "HELD")
        return 1 if self.total.broken else 3 if self.gaps else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("root", type=Path)
    parser.add_argument("--pipe", required=True, help="the Rust client's example of that name")
    parser.add_argument("--seconds", type=int, default=170, help="of faults, for each cluster")
    parser.add_argument("--rate", type=int, default=2500, help="of requests, for each cluster")
    sys.exit(Check(parser.parse_args()).run())
