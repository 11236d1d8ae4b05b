"""A probe that timed out in a cut does not delay the next failover, once the node has replied."""

import time

from quillmark.patience import Patience

for is_seen_waiting in (False, True):
    now, patience = time.monotonic(), Patience()
    patience.back_off(1.0, now)
    if is_seen_waiting:
        patience.begin_wait(100, now)
    patience.note_replies(100, now)
    patience.begin_wait(100, now + 1)
    assert patience.stretch(0.25) == 0.25
    # A large reply may be what the probe had waited behind, and is still to come.
    assert patience.for_probe(1.0) == 4.0

    patience.end_wait()
    patience.begin_wait(0, now + 3)
    assert patience.for_probe(1.0) == 1.0
