"""Host names, whose lookups take seconds while one name server is down."""

import ipaddress

LOOKUP_SECONDS = 15.0


def lookup_seconds(address: str) -> float:
    """How much longer a new connection to `host:port` must be awaited, for its name."""
    try:
        ipaddress.ip_address(address.rpartition(":")[0].strip("[]"))
    except ValueError:
        return LOOKUP_SECONDS
    return 0.0
