# 461. Listings fail while no node reaches one node's client port

**Status:** open. The expected failure is `client_ports.py`.

**Found by:** an independent test of the fixes, before they were released. It is in 0.3.0 too.

## How it showed

Clients reached the port, and every write succeeded. Python's `accounts()` ended `NotRun` 12 times of 12, and `quillmark accounts` took 15 s.

## Cause

By reading, a node's reader sends its barriers straight to client ports, and has no way by the peer port.

## What was tried

Nothing yet.
