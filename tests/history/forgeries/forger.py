"""The means to falsify a history, and the register of forgeries."""

from checker import linearizability, outcomes
from checker.history import SECOND, Record

FORGERIES, CONGESTED_FORGERIES, WIDE_FORGERIES = [], [], []


class Forger:
    """Finds things in a history, changes them, and can put them back."""

    def __init__(self, history):
        self.history = history
        self._undo = []

    def set(self, thing, **fields):
        for name, value in fields.items():
            self._undo.append((thing, name, getattr(thing, name)))
            setattr(thing, name, value)

    def add_records(self, is_a, *fields):
        records = self.history.records.copy()
        records[is_a] = records[is_a] + [Record(each) for each in fields]
        self.set(self.history, records=records)

    def restore(self):
        while self._undo:
            setattr(*self._undo.pop())

    def step(self, what, condition=lambda step: True):
        return next(step for step in self.history.steps[what] if step.ok and condition(step))

    def record(self, is_a):
        return self.history.records[is_a][-1]

    def failure(self, cause):
        return next(f.step for f in outcomes.failures(self.history) if f.cause == cause)

    def fault(self, name):
        return next(fault for fault in self.history.records["fault"] if fault.name == name)

    def word(self, *ops):
        """The atomics with results on one contended word, those of the first issued first."""
        atomics = next(linearizability.words(self.history, *ops))
        return sorted((a for a in atomics if a.old is not None), key=lambda a: a.start_ns)

    def set_result(self, atomic, value):
        values = list(atomic.step.done.values)
        rows = atomic.step.issue.atomics
        index = next(i for i, row in enumerate(rows) if row[1:3] == [atomic.width_bytes, atomic.op])
        values[index] = value
        self.set(atomic.step.done, values=values)

    def idle_machine(self):
        """However busy the real one was, the forgery is to have no excuse."""
        for life in self.history.lives.values():
            self.set(life, gaps=[])

    def rider(self, fault, as_origin=True):
        """A step that a fault held up for over a second, and that then succeeded."""
        end_ns = fault.at_least[1]
        return next(
            step
            for step in self.history.finished()
            if step.stream
            and step.ok
            and step.issue.at_ns < end_ns - SECOND < end_ns < step.done_ns
            if (step.life.node if as_origin else step.stream.target) == fault.node
        )


def caught_by(rule, forgeries=FORGERIES):
    def register(forgery):
        forgeries.append((forgery, rule))
        return forgery

    return register


def caught_when_congested(rule):
    return caught_by(rule, CONGESTED_FORGERIES)


def caught_when_wide(rule):
    return caught_by(rule, WIDE_FORGERIES)
