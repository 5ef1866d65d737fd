"""The sending half of a client, for one peer: transfers, and a stream of notifications."""

import collections
import json
import time
import zlib
from types import SimpleNamespace

import numpy as np
import stile

from . import files
from .device import lend
from .files import BLANK, PAGE_BYTES, RING_SLOTS, SCRIBBLE, SLOT_WORDS

MOST_RUNNING, MOST_ATTEMPTS, MEAN_REST_S = 20, 3, 0.1
IN_DOUBT = ("peer_failed", "peer_restarted", "origin_failed")
WATCH_S = 0.3
FLOOD = 2500  # Notifications. Two senders' transfers and streams overfill a queue with so many.


def note(sender: int, target: int, name: list) -> bytes:
    """Its length, up to the limit, follows from its name."""
    head = json.dumps([sender, target, name]).encode() + b"\n"
    size = (len(head), 300, *[4096] * 6)[zlib.crc32(head) % 8]
    return (head * (size // len(head) + 1))[:size]


def outcome(work) -> tuple[str, str]:
    try:
        work.wait(0)
    except stile.Error as error:
        return error.code, str(error)
    return "ok", ""


class Transfers:
    DEADLINES_S = (2, 2, 4, 15)

    def __init__(self, client, target: int, address: str):
        self._client, self._random = client, client.random
        self._target, self._address = target, address
        self._pool = files.pool(client.scratch, target)
        self._offers = client.offers[target]
        self.running = []
        self._scribbled = collections.deque()
        self._next_at = 0

    def step(self, winding_down: bool) -> None:
        for each in list(self.running):
            each.states.add(each.transfer.state.name)
            if each.transfer.done():
                self._end(each)
            elif each.cancel_at and each.cancel_at < time.monotonic():
                each.cancel_at = None
                self._client.record("cancel", name=each.name)
                each.transfer.cancel()
        while self._scribbled and self._scribbled[0].ended_at + WATCH_S < time.monotonic():
            each = self._scribbled.popleft()
            marks = files.marks(each.offer["request"], each.buffer)
            self._client.record("buffer", name=each.name, marks=marks)
        if not winding_down and self._next_at < time.monotonic():
            self._next_at = time.monotonic() + self._random.expovariate(1 / MEAN_REST_S)
            for _ in range(self._random.choice((1, 1, 6))):
                if self._offers and sum(each.name[0] > 0 for each in self.running) < MOST_RUNNING:
                    self._begin(self._offers.popleft(), 1)

    def end_if_done(self, some: list[SimpleNamespace]) -> list[SimpleNamespace]:
        """Returns the rest."""
        rest = []
        for each in some:
            (self._end if each.transfer.done() else rest.append)(each)
        return rest

    def begin_empty(self) -> None:
        """A transfer of no pages, with a number that no owner gives."""
        self._begin({"request": -next(self._client.serials), "pull": False, "pages": []}, 1)

    def _begin(self, offer: dict, attempt: int) -> None:
        client, dice = self._client, self._random.random
        request, pull, count = offer["request"], offer["pull"], len(offer["pages"])
        buffer = files.pattern(request, count, BLANK if pull else attempt)
        name, stray = [request, attempt], count > 0 and dice() < 0.06
        pairs = [self._pages(offer, buffer, stray)] if count else []
        words = sum(ours.size_bytes // 8 // (count + stray) * count for ours, _ in pairs)
        deadline, notifies = self._random.choice(self.DEADLINES_S), dice() < 0.8 or not count
        how = {"pull": pull, "stray": stray, "deadline": deadline, "notifies": notifies}
        client.mail(self._target, "begun", request=request)
        client.record("begin", name=name, target=self._target, words=words, **how)
        transfer = (client.node.pull if pull else client.node.push)(
            self._address,
            pairs,
            notify=note(client.life, self._target, name) if notifies else None,
            deadline=deadline,
        )
        delay = self._random.choice((0, 0, 0.01, 1, 3))
        each = SimpleNamespace(name=name, offer=offer, buffer=buffer, transfer=transfer)
        each.states, each.cancel_at = set(), time.monotonic() + delay if dice() < 0.25 else None
        each.notifies = notifies
        self.running.append(each)

    def _pages(self, offer: dict, buffer: np.ndarray, stray: bool) -> tuple:
        here = stile.PagePool(lend(buffer), page_bytes=PAGE_BYTES)
        there = stile.PagePool(stile.RegionHandle.parse(offer["handle"]), page_bytes=PAGE_BYTES)
        if offer["request"] % 7 == 0:
            here, there = here.sliced(**files.SLICES), there.sliced(**files.SLICES)
        ours, theirs = list(range(len(buffer))), list(offer["pages"])
        if stray:
            at = self._random.randint(0, len(buffer))
            ours.insert(at, 0)
            theirs.insert(at, files.GUARD_PAGE)
        return here[ours], there[theirs]

    def _end(self, each) -> None:
        self.running.remove(each)
        (code, message), (request, attempt) = outcome(each.transfer), each.name
        memory = each.buffer.copy() if each.offer["pull"] else self._pool[each.offer["pages"]]
        each.buffer[:] = files.pattern(request, len(each.buffer), SCRIBBLE)
        each.ended_at = time.monotonic()
        found = {"marks": files.marks(request, memory), "landed": each.transfer.landed_bytes // 8}
        found |= {"code": code, "message": message, "states": list(each.states)}
        self._client.record("end", name=each.name, target=self._target, **found)
        if each.offer["pull"]:
            self._scribbled.append(each)
        if code == "peer_failed" and attempt < MOST_ATTEMPTS and self._random.random() < 0.7:
            self._begin(each.offer, attempt + 1)  # The failed one must not land over it.
            return
        awaited = [attempt] if code == "ok" and each.notifies else []
        in_doubt = code in IN_DOUBT or (code != "ok" and attempt > 1)
        self._client.mail(
            self._target, "ended", request=request, awaited=awaited, in_doubt=in_doubt
        )


class Stream:
    """Puts a slot and notifies, with no fence. After an error it resets until that succeeds."""

    def __init__(self, client, target: int, address: str, handle: str):
        self._client, self._target = client, target
        self._ring = files.rings(client.scratch, target)[client.life]
        self._stamps = files.stamps(client.scratch, target)[client.life]
        self._start = stile.RegionHandle.parse(handle).at(client.life * self._ring.nbytes)
        self._endpoint = client.node.connect(address)
        self._number, self._must_reset = 0, False
        self._reset = self._still = None
        self._still_since = 0.0
        self._resume_at = self._flood_to = 0
        self.running = collections.deque()

    def step(self, winding_down: bool) -> None:
        while self.running and self.running[0][1].done():
            number, operation = self.running.popleft()
            code, message = outcome(operation)
            self._noted(number, code, message)
        if self._reset:
            self._await_reset()
        elif winding_down or time.monotonic() < self._resume_at:
            return
        elif self._must_reset:
            self._client.record("resetting", target=self._target)
            self._reset = self._endpoint.reset()
        elif len(self.running) < RING_SLOTS // 2:
            self.look()
            self._send()
            while self._number < self._flood_to and len(self.running) < RING_SLOTS // 2:
                self._send()

    def flood(self) -> None:
        self._flood_to = self._number + FLOOD

    def look(self) -> None:
        """Says which puts have landed since the last reset, and when a driver was given each."""
        if self._still is not None:
            ring = self._ring.copy()  # First, since a stamp is written ahead of its bytes.
            late = [
                (number, int(self._stamps[slot]) / 1e9)
                for slot in np.flatnonzero((ring != self._still).any(axis=1))
                for number in np.unique(ring[slot][ring[slot] != self._still[slot]]).tolist()
            ]
            since = self._still_since
            self._client.record("after_reset", target=self._target, since=since, late=late)
            self._still = None

    def _await_reset(self) -> None:
        if self.running or not self._reset.done():
            return
        code, message = outcome(self._reset)
        self._reset, self._must_reset = None, code != "ok"
        self._still_since = time.monotonic()
        self._client.record("reset", target=self._target, code=code, message=message)
        if not self._must_reset:
            self._still = self._ring.copy()
            self._resume_at = time.monotonic() + WATCH_S
            if self._target in self._client.replaced:  # It may yet wake.
                self._resume_at = float("inf")

    def _send(self) -> None:
        self._number += 1
        number, client = self._number, self._client
        self._must_reset |= client.random.random() < 0.001
        client.record("notify", target=self._target, number=number)
        slot = self._start + number % RING_SLOTS * SLOT_WORDS * 8
        try:
            self._endpoint.put(lend(np.full(SLOT_WORDS, number, np.int64)), slot)
            operation = self._endpoint.notify(note(client.life, self._target, [number]))
            self.running.append((number, operation))
        except stile.Error as error:
            self._noted(number, error.code, str(error))

    def _noted(self, number: int, code: str, message: str) -> None:
        there = bool((self._ring[number % RING_SLOTS] == number).all())
        self._client.record(
            "notified", target=self._target, number=number, code=code, message=message, there=there
        )
        self._must_reset |= code != "ok"
