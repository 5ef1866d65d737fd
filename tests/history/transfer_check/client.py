"""One process: `python3 -m transfer_check.client SCRATCH LIFE SEED LANES`.

One thread does all its work, so the order of its records is the order of what it did.
"""

import collections
import itertools
import json
import random
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import stile
from python_check.gaps import gaps

from . import blocks, files
from .device import lend
from .owner import Owner
from .sender import FLOOD, Stream, Transfers, note

CHORES_BETWEEN_LOOKS = 250


class Client:
    def __init__(self, scratch: Path, life: int, seed: int, address: str):
        self.scratch, self.life, self.random = scratch, life, random.Random(f"{seed} {life}")
        self.replaced, self.serials = set(), itertools.count((life << 22) + 1)
        self.offers = collections.defaultdict(collections.deque)
        self._blocks = {}
        self._mail = files.Reader(scratch / f"mail-{life}")
        self._transfers, self._streams, self._senders = {}, {}, []
        self._deaf_until = 0
        self._winding_down = self._idle = self._finished = False
        lanes = [stile.Lane(at.lstrip("+"), fallback="+" in at) for at in address.split(",")]
        self._open(lanes, stile.ClusterKey((scratch / "key").read_bytes()))

    def _open(self, lanes: list[stile.Lane], key: stile.ClusterKey) -> None:
        self.node = stile.Node(stile.Config(lanes=lanes, key=key))
        self._owner = Owner(self)
        self._arrivals = blocks.Arrivals(self)
        self._rings = files.rings(self.scratch, self.life)
        stamps = files.stamps(self.scratch, self.life)
        handle = self.node.register(lend(self._rings, stamps)).handle
        self.record("ready", address=str(self.node.address), handle=str(handle))

    def _meet(self, life: int, address: str, handle: str) -> None:
        self._transfers[life] = Transfers(self, life, address)
        self._streams[life] = Stream(self, life, address, handle)
        for limit in blocks.DEADLINES_S:
            self._blocks[life, limit] = blocks.Blocks(self, life, address, limit)

    def record(self, kind: str, **fields: object) -> None:
        files.append(self.scratch / f"life-{self.life}.jsonl", kind, life=self.life, **fields)

    def mail(self, to: int, kind: str, **fields: object) -> None:
        files.mail(self.scratch, to, kind, life=self.life, **fields)

    def run(self) -> None:
        threading.Thread(target=self._watch_for_gaps, daemon=True).start()
        while not self._finished:
            for letter in self._mail.news():
                self._read(letter)
            if self._deaf_until < time.monotonic():
                for taken in self._watching(iter(self.node.notifications.poll, None)):
                    self._take(taken)
                self._arrivals.step()
            self._owner.step([] if self._winding_down else self._senders)
            work = [*self._transfers.values(), *self._streams.values(), *self._blocks.values()]
            for each in work:
                each.step(self._winding_down)
            if self._winding_down and not self._idle and not any(each.running for each in work):
                self._idle = True
                self.record("idle")
            time.sleep(0.002)
        self._owner.finish()
        self._arrivals.finish()
        for stream in self._streams.values():
            stream.look()
        pulled_bytes = self.node.snapshot().counters["pulled_bytes"]
        self.node.close()
        self.record("finished", pulled_bytes=pulled_bytes)

    def _watch_for_gaps(self) -> None:
        for since_ns in gaps(threading.Event()):
            self.record("gap", since=since_ns / 1e9)

    def _read(self, letter: dict) -> None:
        life = letter.get("life")
        match letter["kind"]:
            case "meet":
                self._meet(life, letter["address"], letter["handle"])
                self._senders.append(life)
            case "replaced":
                self.replaced.add(life)
            case "gone":  # Only its grants end. Work for it goes on, and must fail.
                self._senders.remove(life)
                self._owner.forget(life)
                for (target, _), each in self._blocks.items():
                    each.is_gone |= target == life
            case "offer":
                self.offers[life].append(letter)
            case "begun":
                self._owner.begun(letter["request"])
            case "ended":
                self._owner.ended(letter["request"], letter["awaited"], letter["in_doubt"])
            case "deafen":
                self._deaf_until = time.monotonic() + letter["seconds"]
            case "flood":
                for _ in self._watching(range(FLOOD)):
                    self._transfers[life].begin_empty()
                self._streams[life].flood()
            case "wind_down":
                self._winding_down, self._deaf_until = True, 0
            case "finish":
                self._finished = True

    def _watching(self, chores: Iterable) -> Iterator:
        """A flood takes half a second to send or to take. Earlier transfers that end meanwhile must
        not go unseen for so long."""
        earlier = [(each, list(each.running)) for each in self._transfers.values()]
        for count, chore in enumerate(chores, 1):
            yield chore
            if count % CHORES_BETWEEN_LOOKS == 0:
                earlier = [(each, each.end_if_done(running)) for each, running in earlier]

    def _take(self, taken) -> None:
        sender, target, name = json.loads(taken.data.partition(b"\n")[0])
        found = {"sender": sender, "target": target, "address": str(taken.sender)}
        found["intact"] = taken.data == note(sender, target, name)
        if len(name) == 2:
            self.record("announced", name=name, marks=self._owner.announced(*name), **found)
        else:
            self.record("taken", number=name[0], least=self._least(sender, name[0]), **found)

    def _least(self, sender: int, number: int) -> int:
        """Of the words that the sender wrote before that notification."""
        return int(self._rings[sender, number % files.RING_SLOTS].min())


if __name__ == "__main__":
    Client(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]).run()
