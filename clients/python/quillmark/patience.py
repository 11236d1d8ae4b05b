"""How much longer than usual a node is awaited, because the way to it is slow.

Only whole replies can be seen, so a slow link looks like a silent node. But copies sent round it
crowd it further, and a new connection begins again from nothing. So patience grows with the waits
that large messages explain, and with each probe that times out. It soon lapses otherwise.

A probe times out in a cut too. So once the node replies again, only probes keep that gain: they
decide when a connection is closed, and hold up no failover.
"""

import time

# A wait is put down to its bytes only as far as they would take at this rate.
SLOW_BYTES_PER_SECOND = 64_000
# The next wait may be this many times the last.
MARGIN = 3
LONGEST_SECONDS = 30.0


class Patience:
    """It outlives a link."""

    def __init__(self) -> None:
        self._slack = self._lapses_at = 0.0
        # Since when a reply has been awaited, and how many bytes may have to arrive before it.
        self._since: float | None = None
        self._bytes = 0
        # Whether the slack comes of a probe that timed out, and no reply has come since.
        self._is_a_guess = False
        # What that left to the next probes, and until when a wait must begin to get it.
        self._for_probes = self._for_probes_until = 0.0

    @property
    def is_waiting(self) -> bool:
        return self._since is not None

    def stretch(self, usual: float) -> float:
        """What stands in for a limit that suits a fast link."""
        is_current = self.is_waiting or time.monotonic() < self._lapses_at
        return max(usual, self._slack) if is_current else usual

    def for_probe(self, usual: float) -> float:
        """The same for a probe, which goes behind those bytes."""
        since = time.monotonic() if self._since is None else self._since
        least = self._for_probes if since < self._for_probes_until else usual
        return max(self.stretch(usual + self._bytes / SLOW_BYTES_PER_SECOND), least)

    def begin_wait(self, size: int, now: float) -> None:
        if self._lapses_at <= now:
            self._slack = 0.0
        self._since, self._bytes = now, size

    def note_replies(self, size: int, now: float) -> None:
        if self._is_a_guess:
            self._slack, self._is_a_guess = 0.0, False
        if self._since is not None:
            needed = min(now - self._since, (self._bytes + size) / SLOW_BYTES_PER_SECOND) * MARGIN
            self._slack = min(max(needed, self._slack * 7 / 8), LONGEST_SECONDS)
            if needed * 4 >= self._slack:
                self._lapses_at = now + self._slack
        self.end_wait()

    def end_wait(self) -> None:
        self._since, self._bytes = None, 0

    def back_off(self, limit: float, now: float) -> None:
        """A probe had this long, and that was not enough. Each such try wastes all that it carried."""
        self._slack = self._for_probes = min(limit * 4, LONGEST_SECONDS)
        self._lapses_at = self._for_probes_until = now + self._slack / 2
        self._is_a_guess = True
