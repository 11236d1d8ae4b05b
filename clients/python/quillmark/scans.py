"""An account's keys in a range, a page at a time."""

from . import arguments, ops
from .ops import Data, Send

PAGE_ENTRIES = 1000


class Scan:
    """A scan that is being read. Each page shows a moment of its own."""

    def __init__(self, account: Data, start: Data, end: Data, reverse: bool) -> None:
        self._account = arguments.data("account", account)
        self._op = ops.scan(start, end, PAGE_ENTRIES, reverse)
        self.has_more = True

    async def next(self, send: Send) -> list[tuple[bytes, bytes]]:
        [page] = (await send(arguments.request(self._account, [self._op]))).done.results
        self.has_more, rest = page.more, self._op.scan
        if page.more and rest.reverse:
            rest.end = page.entries[-1].key
        elif page.more:
            rest.start = page.entries[-1].key + b"\0"
        return [(it.key, it.value) for it in page.entries]
