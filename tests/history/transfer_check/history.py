"""A run's records, joined up."""

import collections
import json
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace

NEVER = float("inf")


class History:
    def __init__(self, records: list[SimpleNamespace]):
        self.records = records
        self.of = collections.defaultdict(list)
        for record in records:
            self.of[record.kind].append(record)
        self.begins, self.ends, self.cancels = (
            {each.name: each for each in self.of[kind]} for kind in ("begin", "end", "cancel")
        )
        self.revoking, self.revoked = (
            {each.request: each for each in self.of[kind]} for kind in ("revoking", "revoked")
        )
        self.retiring, self.unreachable = (
            collections.defaultdict(lambda: NEVER, {each.life: each.at for each in self.of[kind]})
            for kind in ("retiring", "unreachable")
        )
        self.survivors = {each.life for each in self.of["finished"]}
        self.transfers = [(self.begins[end.name], end) for end in self.of["end"]]
        self.begins_of = collections.defaultdict(list)
        for begin in self.of["begin"]:
            self.begins_of[begin.life, begin.target].append(begin)
        for each in self.of["carrier"]:  # A transfer that the NIXL layer made for `send_notif`.
            self.begins_of[each.life, each.target].append(each)
            self.ends[each.name] = SimpleNamespace(at=each.answered_by)
        self.sent = {(e.life, e.target, e.number): e for e in self.of["notify"]}

    @staticmethod
    def load(directory: Path) -> "History":
        records = []
        for path in sorted(directory.glob("*.jsonl")):
            for fields in map(json.loads, path.read_text().split("\n")[:-1]):
                if "name" in fields:
                    fields["request"], fields["attempt"] = fields["name"] = tuple(fields["name"])
                if fields.get("marks") is not None:
                    fields["marks"] = dict(fields["marks"])
                records.append(SimpleNamespace(**fields))
        return History(records)

    def with_gaps_as_stops(self) -> "History":
        """As if a client had been stopped whenever the kernel kept it off a core."""
        stop = {"kind": "silence", "how": "stop"}
        return History(self.records + [SimpleNamespace(**vars(e) | stop) for e in self.of["gap"]])

    def is_revoked_by(self, record: SimpleNamespace) -> bool:
        """Whether its request's revocation had begun."""
        return record.request in self.revoking and self.revoking[record.request].at < record.at

    def silence(self, lives: tuple, since: float, until: float, how=("cut", "stop")) -> float:
        """The most seconds of that time for which one of them can have been cut off or stopped."""
        own = (each for each in self.of["silence"] if each.life in lives and each.how in how)
        return self._covered(own, since, until)

    def unanswered(self, record: SimpleNamespace, since: float) -> float:
        """The same, of a sender and its target. A sender does not count its own stops."""
        own = (
            each
            for each in self.of["silence"]
            if each.life == record.target or (each.life, each.how) == (record.life, "cut")
        )
        return self._covered(own, since, record.at)

    def running_since(self, record: SimpleNamespace, seconds: float) -> float:
        """When its client had so long left to run before it wrote the record."""
        stops = [each for each in self.of["silence"] if each.how == "stop"] + self.of["gap"]
        until = record.at
        for each in sorted(stops, key=lambda each: -each.at):
            if each.life == record.life and each.since < until and until - each.at < seconds:
                seconds -= max(0, until - each.at)
                until = each.since
        return until - seconds

    @staticmethod
    def _covered(own: Iterable[SimpleNamespace], since: float, until: float) -> float:
        total = 0.0
        for each in sorted(own, key=lambda each: each.since):
            total += max(0, min(until, each.at) - max(since, each.since))
            since = max(since, each.at)  # Overlaps count once.
        return total
