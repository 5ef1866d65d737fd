"""Judges a history of the Python clients against docs/python.md and docs/mooncake.md."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from checker.health import HANG_NS
from checker.history import MS, Life, Record
from checker.outcomes import DISCOVERY_NS, LATENESS_NS, PEER_TIMEOUT_NS
from checker.timeline import Timeline

from .window import BLANK

SHUTTING_NS = 1000 * MS  # One that waited for the network would wait out an outage of 1.5 s.


@dataclass
class Window:
    life: Life
    opening_ns: int
    shutting_ns: float = math.inf
    shut_ns: float = math.inf
    next_opening_ns: float = math.inf  # Of the same address, by this process or its replacement.


@dataclass
class Transfer:
    life: Life
    begin: Record
    finish: Record = None

    @property
    def plain(self):
        return self.begin.kind == "plain"

    @property
    def ok(self):
        return self.finish is not None and self.finish.code == "ok"

    @property
    def begun_ns(self):
        """By when it had surely learnt the registrations that it must keep to."""
        return (self.finish.begun_ns or self.finish.at_ns) if self.finish else math.inf

    def __repr__(self):
        return f"{self.begin} -> {self.finish}"


class Run:
    """A history, with its windows and transfers joined up."""

    def __init__(self, history):
        self.lives, self.records, self.timeline = history.lives, history.records, Timeline(history)
        opened, begun = self.records["opening"], self.records["begin"]
        self.windows = {r.window: Window(self.lives[r.life], r.at_ns) for r in opened}
        latest = {}
        for record in opened:
            place = self.lives[record.life].node, record.origin, record.kind
            if place in latest:
                latest[place].next_opening_ns = record.at_ns
            latest[place] = self.windows[record.window]
        for record in self.records["shutting"]:
            self.windows[record.window].shutting_ns = record.at_ns
        for record in self.records["shut"]:
            self.windows[record.window].shut_ns = record.at_ns
        self.transfers = {r.stamp: Transfer(self.lives[r.life], r) for r in begun}
        for record in self.records["finish"]:
            self.transfers[record.stamp].finish = record
        self.finished = [each for each in self.transfers.values() if each.finish]
        self._by_link = defaultdict(list)
        for each in self.finished:
            self._by_link[each.life, each.begin.target, each.plain].append(each)

    def window_of(self, transfer):
        return self.windows[transfer.begin.window]

    def may_mean_the_next_window(self, transfer):
        """Raw addresses carry no key, so a transfer that begins late is meant for what is there."""
        return not transfer.plain and transfer.begun_ns > self.window_of(transfer).next_opening_ns

    def neighbours(self, transfer):
        """All that the same engine, or the same endpoint, sent to the same node."""
        return self._by_link[transfer.life, transfer.begin.target, transfer.plain]

    def running_ns(self, life, start, end):
        return end - start - self.timeline.held_up(life).within(start, end)


def success_means_that_the_bytes_are_there(run):
    for each in run.finished:
        if each.finish.there is False and not run.may_mean_the_next_window(each):
            yield each


def a_signalled_block_is_whole(run):
    yield from (record for record in run.records["signalled"] if not record.whole)


def each_signal_is_added_once(run):
    for each in run.finished:
        if each.ok and each.begin.what == "handoff":
            number, counter = each.begin.number, each.finish.counter
            if each.finish.value != number or counter is not None and counter <= number:
                yield each


def memory_that_was_shut_stands_still(run):
    yield from (record for record in run.records["after_shut"] if not record.still)


def nothing_lands_in_a_later_registration(run):
    """It also finds a scribble, and so a put's buffer that was used after it was given back."""
    for look in run.records["look"]:
        for stamp in set(look.stamps) - {BLANK}:
            writer = run.transfers.get(stamp)
            if writer and writer.begin.window == look.window:
                continue
            if not writer or writer.plain or writer.begun_ns < run.windows[look.window].opening_ns:
                yield f"{look} has the bytes of {writer}"


def nothing_succeeds_on_what_was_shut_or_dead(run):
    for each in run.finished:
        window = run.window_of(each)
        if each.ok and each.begin.what not in ("reset", "ping"):
            late = each.begin.at_ns > min(window.shut_ns, window.life.end.at_ns)
            if late and not run.may_mean_the_next_window(each):
                yield each


def _meant_for_the_dead(run, transfers):
    """Those that began after their target had died, and before its successor was probed.

    A client probes each process before it sends there, so its engine can see every restart.
    """
    probes = [record for record in run.records["probe"] if record.answered]
    for each in (each for each in transfers if not each.plain):
        begin, end = each.begin, run.window_of(each).life.end
        if begin.at_ns < end.at_ns:
            continue
        if not any(
            (probe.life, probe.target) == (begin.life, begin.target)
            and end.since_ns < probe.at_ns
            and probe.since_ns < each.begun_ns
            for probe in probes
        ):
            yield each


def nothing_reaches_a_successor_before_a_probe(run):
    yield from _meant_for_the_dead(run, (each for each in run.finished if each.ok))


def a_reads_buffer_is_left_alone_afterwards(run):
    yield from (each for each in run.transfers.values() if each.begin.buffer_untouched is False)


def _was_cut_off(run, life, target, start_ns, end_ns):
    unreachable = run.timeline.maybe_unreachable(life, target)
    return any(
        unreachable.within(at_ns - PEER_TIMEOUT_NS, at_ns) >= PEER_TIMEOUT_NS - DISCOVERY_NS
        for at_ns in range(end_ns, start_ns - LATENESS_NS, -10 * MS)
    )


def _met_a_shortage(run, transfer):
    """One under an endpoint's lock fails all of its work. A plain endpoint's error then sticks."""
    begin, since_ns = transfer.begin, transfer.begin.at_ns
    if transfer.plain:
        ended = (each.finish.at_ns for each in run.neighbours(transfer) if each.ok)
        since_ns = min(since_ns, max((at for at in ended if at < begin.at_ns), default=0))
    return any(
        (each.life, each.target, each.plain) == (begin.life, begin.target, transfer.plain)
        and since_ns < each.at_ns
        and each.since_ns < transfer.finish.at_ns
        for each in run.records["shortage"]
    )


def _may_have_reset_at_a_predecessor(run, transfer, life):
    """A reset that waits for old writes to expire can outlast the process that answered it."""
    return transfer.begin.what == "reset" and any(
        each.number < life.number and transfer.begin.at_ns < each.end.at_ns
        for each in run.timeline.lives_of(life.node)
    )


def reason_for_failing(run, transfer):
    window, code, at_ns = run.window_of(transfer), transfer.finish.code, transfer.finish.at_ns
    if code == "interrupted":
        return "a signal handler raised"
    if window.shutting_ns < at_ns and code in ("failed", "bad_key"):
        return "the window was shut"
    if code == "cancelled" and window.shutting_ns < at_ns and transfer.begin.at_ns < window.shut_ns:
        return "the window was shut"  # Under it, so that it was refused part of the way through.
    if window.life.end.since_ns < at_ns and code in ("failed", "bad_key", "peer_restarted"):
        return "the target died"
    if code == "peer_restarted" and not any(
        each.finish.at_ns < transfer.begin.at_ns and each.finish.at_ns > window.life.start.at_ns
        for each in run.neighbours(transfer)
        if each.ok and not _may_have_reset_at_a_predecessor(run, each, window.life)
    ):
        return "the first since a restart"
    if code in ("failed", "origin_failed") and _met_a_shortage(run, transfer):
        return "an allocation failed"
    link = transfer.life, transfer.begin.target
    if code in ("failed", "peer_failed") and _was_cut_off(run, *link, transfer.begin.at_ns, at_ns):
        return "two seconds without a lane"
    return None


def nothing_fails_without_a_reason(run):
    yield from (each for each in run.finished if not (each.ok or reason_for_failing(run, each)))


def reason_for_failed_probe(run, probe):
    if not any(
        life.start.at_ns < probe.since_ns and probe.at_ns < life.end.since_ns
        for life in run.timeline.lives_of(probe.target)
    ):
        return "the target died"
    if _was_cut_off(run, run.lives[probe.life], probe.target, probe.since_ns, probe.at_ns):
        return "two seconds without a lane"
    return None


def no_probe_fails_without_a_reason(run):
    for probe in run.records["probe"]:
        if not (probe.answered or reason_for_failed_probe(run, probe)):
            yield probe


def a_probe_ends_in_time(run):
    """By the limits of a transfer: whatever happens, and while its peer is surely absent."""
    for probe in run.records["probe"]:
        life, call = run.lives[probe.life], (probe.since_ns, probe.at_ns)
        absent = run.timeline.surely_unreachable(life.node, probe.target).clip(*call)
        if run.running_ns(life, *call) > HANG_NS or any(
            run.running_ns(life, *span) > 2 * PEER_TIMEOUT_NS + LATENESS_NS for span in absent
        ):
            yield probe


def nothing_hangs(run):
    for each in run.transfers.values():
        end = each.life.end
        call = each.finish.call if each.finish else (each.begin.at_ns, end.since_ns)
        # A burst is up to four submissions, and a status for each.
        limit_ns = HANG_NS if each.finish else 2 * HANG_NS
        abandoned = not each.finish and end.intent != "killed" and not each.begin.left
        if abandoned or run.running_ns(each.life, *call) > limit_ns:
            yield each


def a_call_to_an_absent_peer_ends_in_time(run):
    for each in run.finished:
        limit_ns = PEER_TIMEOUT_NS * (1 if each.plain else 2) + LATENESS_NS
        if each.finish.call[1] - each.finish.call[0] > limit_ns:
            absent = run.timeline.surely_unreachable(each.life.node, each.begin.target)
            for span in absent.clip(*each.finish.call):
                if (waited_ns := run.running_ns(each.life, *span)) > limit_ns:
                    yield f"waited {waited_ns // MS} ms: {each}"


def shutting_does_not_wait_for_the_network(run):
    for record in run.records["shut"]:
        if run.running_ns(run.lives[record.life], record.since_ns, record.at_ns) > SHUTTING_NS:
            yield record


def left_at_an_exit(run):
    """Accepted work that nobody waited for, with the look that ended its window after the exit."""
    looks = {look.window: look for look in sorted(run.records["look"], key=lambda r: r.at_ns)}
    for each in (run.transfers[record.stamp] for record in run.records["left"]):
        window, look = run.window_of(each), looks.get(each.begin.window)
        outlasted = each.life.end.at_ns < window.shutting_ns < window.life.end.since_ns
        if outlasted and look and look.at_ns > window.shutting_ns:
            yield each, look


def work_that_is_left_at_an_exit_arrives(run):
    for each, look in left_at_an_exit(run):
        exiting = each.life, each.begin.target, each.begin.at_ns, each.life.end.at_ns
        if each.begin.stamp not in look.stamps and not _was_cut_off(run, *exiting):
            yield each


def no_node_crashes(run):
    for life in run.lives.values():
        status = -9 if life.end.intent == "killed" else 0
        if life.end.status != status or "Traceback" in life.stderr:
            yield f"{life.end}; its last words: {life.stderr[-2000:]}"


RULES = (
    success_means_that_the_bytes_are_there,
    a_signalled_block_is_whole,
    each_signal_is_added_once,
    memory_that_was_shut_stands_still,
    nothing_lands_in_a_later_registration,
    nothing_succeeds_on_what_was_shut_or_dead,
    nothing_reaches_a_successor_before_a_probe,
    a_reads_buffer_is_left_alone_afterwards,
    nothing_fails_without_a_reason,
    no_probe_fails_without_a_reason,
    a_probe_ends_in_time,
    nothing_hangs,
    a_call_to_an_absent_peer_ends_in_time,
    shutting_does_not_wait_for_the_network,
    work_that_is_left_at_an_exit_arrives,
    no_node_crashes,
)


def exercised(run):
    counts = Counter()
    for each in run.finished:
        api, window = "plain" if each.plain else "engine", run.window_of(each)
        if each.finish.there:
            counts[f"{api}: {each.begin.what} succeeded, and was looked at"] += 1
        elif not each.ok:
            counts[f"{api}: failed: {reason_for_failing(run, each)}"] += 1
        if each.begin.at_ns < window.shut_ns < each.finish.at_ns and not each.ok:
            counts[f"{api}: cut short by the shutting of its window"] += 1
        if each.ok and run.may_mean_the_next_window(each):
            counts[f"{api}: began as late as the next registration, and was not judged"] += 1
    counts["engine: probe answered"] = sum(probe.answered for probe in run.records["probe"])
    for probe in (probe for probe in run.records["probe"] if not probe.answered):
        counts[f"engine: probe failed: {reason_for_failed_probe(run, probe)}"] += 1
    counts["engine: meant for a dead process, and under way while its successor ran"] = sum(
        any(
            run.window_of(each).life.end.at_ns < life.start.at_ns < each.finish.at_ns
            for life in run.timeline.lives_of(each.begin.target)
        )
        for each in _meant_for_the_dead(run, run.finished)
    )
    for is_a in ("signalled", "after_shut", "look", "fault", "interrupted_wait"):
        counts[f"records: {is_a}"] = len(run.records[is_a])
    for each, look in left_at_an_exit(run):
        api = "plain" if each.plain else "engine"
        counts[f"{api}: left at an exit, and found"] += each.begin.stamp in look.stamps
    for record in run.records["shortage"]:
        counts[f"{'plain' if record.plain else 'engine'}: an allocation failed in a call"] += 1
    for api, what in (("plain", "handoff"), ("engine", "write")):
        for needed in (
            f"{what} succeeded, and was looked at",
            "read succeeded, and was looked at",
            "cut short by the shutting of its window",
            "failed: two seconds without a lane",
            "failed: the target died",
            "left at an exit, and found",
            "an allocation failed in a call",
        ):
            counts[f"{api}: {needed}"] += 0
    counts["engine: failed: a signal handler raised"] += 0
    return counts
