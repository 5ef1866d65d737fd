"""The receiving half of a client: it grants pages to requests, and watches what becomes of them."""

import collections
import time
from types import SimpleNamespace

from . import files
from .device import lend
from .files import BLANK, PAGE_BYTES, PAINT, SOURCE

OFFERS_EACH = 32
SIZES, WEIGHTS = (1, 3, 8, 64, 512), (8, 8, 8, 5, 1)  # In pages.


class Owner:
    def __init__(self, client):
        self._client, self._random = client, client.random
        self._pool = files.pool(client.scratch, client.life)
        self._region = client.node.register(lend(self._pool))
        self._free = list(range(files.GUARD_PAGE + 1, files.PAGES))
        self._random.shuffle(self._free)
        self._open = {}
        self._painted = {}  # Watched for as long as there are other pages.

    def step(self, senders: list[int]) -> None:
        for request in list(self._open.values()):
            if request.revoke_at and request.revoke_at < time.monotonic():
                self._revoke(request)
            if request.ended and request.awaited <= request.announced:
                self._settle(request)
        held = collections.Counter(request.sender for request in self._open.values())
        for sender in senders:
            if held[sender] < OFFERS_EACH:
                self._offer(sender)

    def begun(self, number: int) -> None:
        """One request in eight is revoked under fire."""
        if number in self._open and self._random.random() < 1 / 8:
            self._open[number].revoke_at = time.monotonic() + self._random.choice((0, 0, 0.02))

    def ended(self, number: int, awaited: list[int], in_doubt: bool) -> None:
        if request := self._open.get(number):
            request.ended, request.awaited = True, set(awaited)
            if in_doubt:
                self._revoke(request)

    def announced(self, number: int, attempt: int) -> list | None:
        """What the pages hold, or held when they were painted."""
        request = self._open.get(number) or self._painted.get(number)
        if not request:
            return None
        request.announced.add(attempt)
        return request.last_marks or self._marks(request)

    def forget(self, sender: int) -> None:
        for request in [each for each in self._open.values() if each.sender == sender]:
            self._revoke(request)
            self._settle(request)

    def finish(self) -> None:
        while self._painted:
            self._reuse()
        self._client.record("guard", untouched=not self._pool[files.GUARD_PAGE].any())

    def _marks(self, request) -> list:
        return files.marks(request.number, self._pool[request.pages])

    def _offer(self, sender: int) -> None:
        (count,) = self._random.choices(SIZES, WEIGHTS)
        while not (pages := self._allocate(count)):
            if not self._painted:
                return
            self._reuse()
        pull = self._random.random() < 0.3
        number = next(self._client.serials)
        self._pool[pages] = files.pattern(number, count, SOURCE if pull else BLANK)
        grant = self._region.grant([(page * PAGE_BYTES, PAGE_BYTES) for page in pages])
        self._open[number] = SimpleNamespace(
            number=number,
            sender=sender,
            pages=pages,
            grant=grant,
            revoke_at=None,
            ended=False,
            announced=set(),
            last_marks=None,
        )
        offer = {"request": number, "pages": pages, "pull": pull}
        self._client.mail(sender, "offer", handle=str(grant.handle), **offer)

    def _paint(self, request) -> None:
        request.last_marks = self._marks(request)
        self._pool[request.pages] = files.pattern(request.number, len(request.pages), PAINT)

    def _revoke(self, request) -> None:
        request.revoke_at = None
        if not request.last_marks:
            self._client.record("revoking", request=request.number)
            request.grant.revoke()
            returned = time.monotonic()
            self._paint(request)
            self._client.record(
                "revoked", request=request.number, returned=returned, marks=request.last_marks
            )

    def _settle(self, request) -> None:
        """Its grant stays open, so only the transfer's own promise keeps late copies out."""
        if not request.last_marks:
            self._paint(request)
            self._client.record("settled", request=request.number, marks=request.last_marks)
        self._painted[request.number] = self._open.pop(request.number)

    def _reuse(self) -> None:
        request = self._painted.pop(next(iter(self._painted)))
        request.grant.revoke()
        self._client.record("reused", request=request.number, marks=self._marks(request))
        self._deallocate(request.pages)

    def _allocate(self, count: int) -> list[int]:
        return [self._free.pop() for _ in range(count)] if count <= len(self._free) else []

    def _deallocate(self, pages: list[int]) -> None:
        self._free += pages
