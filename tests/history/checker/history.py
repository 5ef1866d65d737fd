"""Reads the records of a run and joins them up. It judges nothing."""

import gc
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field

MS = 1_000_000
SECOND = 1000 * MS

# The work that overloads congested links. No other run has any.
TRAIN_KINDS = ("first_train", "second_train", "batches", "convoy")


class Record:
    """One line of a history. A field that the line lacks reads as None."""

    def __init__(self, fields):
        self.__dict__ = dict(fields)

    def __getattr__(self, _):
        return None

    def __repr__(self):
        return json.dumps(self.__dict__)


@dataclass(eq=False)
class Life:
    """One process."""

    number: int
    node: int
    start: Record
    end: Record = None
    listening: Record = None
    stderr: str = ""
    gaps: list = field(default_factory=list)
    stolen: list = field(default_factory=list)
    traffic: list = field(default_factory=list)
    tallies: list = field(default_factory=list)  # The node's counters, every tenth of a second.
    widths: list = field(default_factory=list)  # Looks at its streams and threads, if it is wide.
    censuses: list = field(default_factory=list)  # Of its descriptors, likewise.
    endpoints: dict = field(default_factory=dict)  # The stream of each id in its snapshots.

    @property
    def counters(self):
        return self.tallies[-1] if self.tallies else None


@dataclass(eq=False)
class Stream:
    """One thread's endpoint."""

    life: Life
    target: int
    kind: str
    steps: list = field(default_factory=list)
    closings: dict = field(default_factory=dict)  # By the number of the step that came next.

    def __repr__(self):
        number = self.steps[0].issue.stream if self.steps else None
        return f"stream {number} ({self.kind}) of life {self.life.number} to node {self.target}"


@dataclass(eq=False)
class Window:
    """One registration of a target's memory."""

    id: int
    life: Life = None
    kind: str = None
    revoking_ns: float = math.inf
    revoked_ns: float = math.inf
    steps: list = field(default_factory=list)


@dataclass(eq=False, slots=True)
class Step:
    """A few calls and their outcome. The target's own atomics are steps with no stream."""

    life: Life
    stream: Stream
    window: Window
    issue: Record
    done: Record = None

    @property
    def ok(self):
        return self.done is not None and self.done.code in ("ok", None)

    @property
    def done_ns(self):
        return self.done.at_ns if self.done else math.inf

    def __repr__(self):
        to = f" to node {self.stream.target}" if self.stream else ""
        return f"life {self.life.number} (node {self.life.node}){to}: {self.issue} -> {self.done}"


class History:
    def __init__(self):
        self.lives = {}
        self.streams = {}
        self.windows = {}
        self.steps = defaultdict(list)  # By what they are.
        self.records = defaultdict(list)  # All other records, by what they are.

    @property
    def congested(self):
        return bool(self.records.get("shaping"))

    @property
    def saturated(self):
        return bool(self.records.get("saturation"))

    @property
    def wide(self):
        return bool(self.records.get("widening"))

    @property
    def rdma(self) -> bool:
        return bool(self.records.get("rdma"))

    @property
    def direct(self) -> bool:
        return bool(self.records.get("direct"))

    @property
    def on_one_host(self) -> bool:
        return bool(self.records.get("one_host"))

    @property
    def untimed(self):
        return bool(self.records.get("untimed"))

    def window(self, window_id):
        if window_id not in self.windows:
            self.windows[window_id] = Window(window_id)
        return self.windows[window_id]

    def windows_of(self, *kinds):
        return [window for window in self.windows.values() if window.kind in kinds]

    def finished(self, *whats):
        """The steps of these kinds, or of all, that have an outcome."""
        return [step for what in whats or self.steps for step in self.steps[what] if step.done]

    def add_from_driver(self, record):
        self.records[record.is_a].append(record)
        if record.is_a == "start":
            self.lives[record.life] = Life(record.life, record.node, record)
        elif record.is_a == "end":
            self.lives[record.life].end = record

    def add_from_client(self, life, record):
        match record.is_a:
            case "issue":
                stream = self.streams[record.stream]
                stream.steps.append(self._add_step(record.what, life, stream, record))
            case "done":
                self.streams[record.stream].steps[record.step].done = record
            case "own_volley":
                self._add_step("own_volley", life, None, record)
            case "own_results":
                self.steps["own_volley"][-1].done = record
            case "stream":
                self.streams[record.stream] = Stream(life, record.target, record.kind)
            case "closing":
                self.streams[record.stream].closings[record.step] = record
            case "offer":
                window = self.window(record.window)
                window.life, window.kind = life, record.kind
            case "revoking":
                self.window(record.window).revoking_ns = record.at_ns
            case "gap":
                life.gaps.append((record.since_ns, record.at_ns))
            case "stolen":
                life.stolen.append((record.since_ns, record.at_ns))
            case "traffic":
                life.traffic.append(record)
            case "widths":
                life.widths.append(record)
            case "census":
                life.censuses.append(record)
            case "endpoint":
                life.endpoints[record.id] = record.stream
            case "listening":
                life.listening = record
            case "counters":
                life.tallies.append(record)
            case _:
                record.life = life.number
                self.records[record.is_a].append(record)
                if record.is_a == "revoked":
                    self.window(record.window).revoked_ns = record.at_ns

    def _add_step(self, what, life, stream, issue):
        step = Step(life, stream, self.window(issue.window), issue)
        step.window.steps.append(step)
        self.steps[what].append(step)
        return step


def _records(file):
    """As one document, which is much faster, and in which all records share their keys."""
    lines = file.read_text().split("\n")[:-1] if file.exists() else []  # SIGKILL may cut the last.
    return map(Record, json.loads(f"[{','.join(lines)}]"))


def load(directory):
    gc.disable()  # Millions of records, none of them garbage.
    history = History()
    for record in _records(directory / "driver.jsonl"):
        history.add_from_driver(record)
    for life in history.lives.values():
        life.stderr = (directory / f"life-{life.number}.stderr").read_text(errors="replace")
        for record in _records(directory / f"life-{life.number}.jsonl"):
            history.add_from_client(life, record)
    return history
