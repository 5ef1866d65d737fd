"""Forgeries of when an operation that has no lane fails."""

import dataclasses
import functools

from checker import outcomes
from checker.history import MS, SECOND, Record

from .forger import caught_by


class LoneWait:
    """Leaves one step in the history, waiting from the start of a total outage, and no traffic.

    Times are in milliseconds from that start.
    """

    LOOK_MS = 25

    def __init__(self, forger, fault_name, victim_is_origin=False):
        self._forger, fault = forger, forger.fault(fault_name)
        victim = [life for life in forger.history.lives.values() if life.node == fault.node]
        if fault.at_least:
            self._start_ns = fault.at_least[0]
            # A slow driver vouches for less of the outage than the stories need.
            forger.set(fault, at_least=[self._start_ns, self._start_ns + 3 * SECOND])
        else:
            self._start_ns = next(v.end.at_ns for v in victim if v.end.at_ns > fault.at_most[0])
        self._step = forger.step(
            "probe", lambda s: (s.life.node if victim_is_origin else s.stream.target) == fault.node
        )
        self._origin, self._target = self._step.life, self._step.window.life
        forger.idle_machine()
        forger.set(forger.history, steps={"probe": [self._step]})
        forger.set(forger.history, records={**forger.history.records, "fault": [fault]})
        forger.set(self._step.issue, at_ns=self._start_ns)
        for life in forger.history.lives.values():
            forger.set(life, traffic=[])

    def target_reads(self, at_ms):
        self._look(self._target, at_ms, asked=1 << self._origin.node)

    def target_writes(self, at_ms):
        self._look(self._target, at_ms, answered=1 << self._origin.node)

    def origin_reads(self, at_ms, socket=1, from_another=False):
        peer = self._target.node ^ 1 if from_another else self._target.node
        self._look(self._origin, at_ms, heard=[[peer, socket]])

    def answer(self, at_ms, socket=1):
        self.target_reads(at_ms)
        self.target_writes(at_ms)
        self.origin_reads(at_ms, socket)

    def add_sibling(self):
        """Another endpoint to the same target, which waits just as long."""
        sibling = dataclasses.replace(self._step, stream=dataclasses.replace(self._step.stream))
        self._forger.history.steps["probe"].append(sibling)

    def fails(self, at_ms):
        self._forger.set(self._step.done, code="peer_failed", at_ns=self._start_ns + at_ms * MS)

    def _look(self, life, at_ms, **peers):
        since_ns = self._start_ns + at_ms * MS
        times = {"since_ns": since_ns, "at_ns": since_ns + self.LOOK_MS * MS}
        life.traffic.append(Record({"heard": [], "asked": 0, "answered": 0} | times | peers))


def overdue(story):
    """For a story that returns a LoneWait and when its failure is due.

    Just over the allowance must be caught, and just under it must not: so the rule counts from
    exactly where the story says.
    """

    def forge(f, lateness_ms):
        wait, due_ms = story(f)
        wait.fails(due_ms + lateness_ms)

    rule = outcomes.two_seconds_without_a_lane_end_every_operation

    @caught_by(rule)
    @functools.wraps(story)
    def forgery(f):
        forge(f, 240)
        assert not any(rule(f.history)), f"{rule.__name__} is too early when {story.__name__}"
        f.restore()
        forge(f, 260)

    return forgery


@overdue
def the_origin_is_cut_off(f):
    return LoneWait(f, "long_outage", victim_is_origin=True), 2000


@overdue
def the_target_is_cut_off(f):
    return LoneWait(f, "long_outage"), 2000


@overdue
def the_target_is_stopped(f):
    return LoneWait(f, "long_stop"), 2000


@overdue
def the_target_is_dead(f):
    return LoneWait(f, "long_death"), 2000


@overdue
def requests_are_dropped_and_the_target_answers_its_backlog(f):
    wait = LoneWait(f, "long_outage", victim_is_origin=True)
    wait.answer(100)
    wait.answer(400)
    return wait, 2400


@overdue
def requests_are_dropped_and_the_target_talks_unasked(f):
    wait = LoneWait(f, "long_outage", victim_is_origin=True)
    wait.answer(-LoneWait.LOOK_MS)
    for at_ms in range(200, 2400, 200):
        wait.target_writes(at_ms)
        wait.origin_reads(at_ms)
    return wait, 2000


@overdue
def a_deaf_target_reports_a_lost_connection_at_the_last_moment(f):
    wait = LoneWait(f, "deaf_target")
    wait.answer(-LoneWait.LOOK_MS)
    wait.target_writes(1900)
    wait.origin_reads(1900)
    return wait, 2000


@overdue
def answers_are_dropped_and_the_target_works_on(f):
    wait = LoneWait(f, "long_outage")
    for at_ms in range(200, 2400, 200):
        wait.target_reads(at_ms)
        wait.target_writes(at_ms)
    return wait, 2000


@overdue
def a_stopped_targets_kernel_delivers_an_old_answer(f):
    wait = LoneWait(f, "long_stop")
    wait.origin_reads(400)
    return wait, 2400


@overdue
def the_target_talks_unasked_after_the_failure(f):
    wait = LoneWait(f, "long_outage", victim_is_origin=True)
    wait.answer(100)
    wait.target_reads(1000)
    wait.target_writes(3100)
    wait.origin_reads(3100)
    return wait, 2100


@overdue
def only_other_peers_answer(f):
    wait = LoneWait(f, "long_death")
    wait.origin_reads(400, from_another=True)
    return wait, 2000


@caught_by(outcomes.two_seconds_without_a_lane_end_every_operation)
def an_answer_comes_when_the_failure_is_long_overdue(f):
    wait = LoneWait(f, "long_outage", victim_is_origin=True)
    wait.answer(2400)
    wait.fails(2500)


@caught_by(outcomes.an_answer_excuses_only_one_endpoint)
def an_endpoint_waits_on_because_its_sibling_was_answered(f):
    wait = LoneWait(f, "long_outage", victim_is_origin=True)
    wait.add_sibling()
    wait.answer(100, socket=2)
    wait.answer(500)
    wait.answer(600)
    wait.fails(2340)
    assert not any(outcomes.an_answer_excuses_only_one_endpoint(f.history)), "both were answered"
    wait.fails(2360)
