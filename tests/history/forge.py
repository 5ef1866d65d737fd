#!/usr/bin/python3
"""Tests the checker: forges one detail of a real history at a time, and expects a rule to object.

Every rule must have a forgery. The argument is the directory of a run that passed.
"""

import dataclasses
import functools
import math
import sys
from pathlib import Path

import checker
from checker import health, linearizability, memory, outcomes
from checker.history import MS, SECOND, Record
from checker.linearizability import ADD, COMPARE_SWAP, SWAP, XOR
from checker.timeline import Timeline

SKIPPED = 77
FORGERIES = []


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


def caught_by(rule):
    def register(forgery):
        FORGERIES.append((forgery, rule))
        return forgery

    return register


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
        forge(f, 290)
        assert not any(rule(f.history)), f"{rule.__name__} is too early when {story.__name__}"
        f.restore()
        forge(f, 310)

    return forgery


@caught_by(memory.a_signalled_block_is_whole)
def a_piece_is_missing_at_the_signal(f):
    f.set(f.record("block"), found=memory.BLANK)


@caught_by(memory.no_version_shows_before_the_last_is_whole)
def a_version_overtakes_the_one_before(f):
    f.set(f.record("layers"), newest=f.record("layers").then_oldest + 2)


@caught_by(memory.a_get_returns_the_version_between_its_fences)
def a_get_sees_the_overwrite_behind_it(f):
    f.set(f.step("get").done, found=f.step("get").done.found + 1)


@caught_by(memory.fenced_adds_apply_in_order)
def fenced_adds_change_places(f):
    f.set(f.step("flood", lambda s: s.issue.fenced and s.done.results).done, ascending=False)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def a_signal_completes_before_it_lands(f):
    f.set(f.step("handoff").done, seen=f.step("handoff").issue.number - 1)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def a_put_completes_before_it_lands(f):
    f.set(f.step("layer").done, seen=f.step("layer").issue.version - 1)


@caught_by(memory.what_completes_is_in_the_targets_memory)
def one_add_of_a_flood_is_lost(f):
    f.set(f.step("flood").done, seen=f.step("flood").done.seen - 1)


@caught_by(memory.a_get_that_completes_is_in_the_callers_memory)
def a_get_completes_with_its_buffer_unfilled(f):
    f.set(f.step("probe").done, found=memory.SCRIBBLE)


@caught_by(memory.buffers_are_left_alone_after_completion)
def a_source_is_read_after_completion(f):
    f.set(f.record("block"), found=memory.SCRIBBLE)


@caught_by(memory.buffers_are_left_alone_after_completion)
def a_get_writes_after_completion(f):
    f.set(f.step("get").issue, in_buffer=7)


@caught_by(memory.completions_come_once_and_in_order)
def a_completion_comes_twice(f):
    f.add_records("stray", {"tag": 4, "expected": 5})


@caught_by(memory.each_signal_counts_once)
def a_signal_fetches_one_too_many(f):
    step = f.step("handoff", lambda s: s.done.fetched is not None)
    f.set(step.done, fetched=step.done.fetched + 1)


@caught_by(memory.every_block_that_was_read_was_sent)
def the_counter_announces_a_block_never_sent(f):
    f.set(f.record("block"), number=10**9)


@caught_by(memory.a_flood_adds_its_count)
def one_add_of_a_flood_is_doubled(f):
    f.set(f.step("flood").done, seen=f.step("flood").done.seen + 1)


@caught_by(memory.a_flood_fetches_each_value_once)
def two_adds_of_a_flood_fetch_the_same(f):
    done = f.step("flood", lambda s: s.done.results).done
    f.set(done, distinct=done.distinct - 1)


@caught_by(memory.the_targets_own_adds_are_not_lost)
def a_remote_add_overwrites_a_local_one(f):
    f.set(f.record("own_adds"), found=f.record("own_adds").made - 1)


@caught_by(linearizability.tickets_are_distinct_and_in_order)
def a_ticket_is_drawn_twice(f):
    tickets = f.word(ADD)
    f.set_result(tickets[1], tickets[0].old)


@caught_by(linearizability.tickets_are_distinct_and_in_order)
def a_later_ticket_is_drawn_first(f):
    first, *_, last = f.word(ADD)
    f.set_result(first, last.old)
    f.set_result(last, first.old)


@caught_by(linearizability.every_missing_ticket_has_an_owner)
def the_first_add_is_applied_twice(f):
    for atomic in f.word(ADD):
        f.set_result(atomic, atomic.old + atomic.operand)


@caught_by(linearizability.swaps_form_one_chain)
def a_repeated_swap_fetches_its_own_value(f):
    swap = next(a for a in f.word(SWAP, COMPARE_SWAP) if a.op == SWAP)
    f.set_result(swap, swap.operand)


@caught_by(linearizability.swaps_form_one_chain)
def a_compare_and_swap_fetches_a_stale_value(f):
    atomics = f.word(SWAP, COMPARE_SWAP)
    f.set_result([a for a in atomics if a.op == COMPARE_SWAP and a.old != a.expected][-1], 0)


@caught_by(linearizability.each_node_finds_its_bits_as_it_left_them)
def bits_change_by_themselves(f):
    xor = f.word(XOR)[0]
    f.set_result(xor, xor.old ^ (1 << 8 * xor.width_bytes) - 1)


@caught_by(memory.a_consumed_slot_stays_blank)
def a_copy_lands_in_a_consumed_slot(f):
    f.set(f.step("handoff").issue, in_slot=7)


@caught_by(health.no_call_waits)
def a_fence_waits_for_the_network(f):
    f.idle_machine()
    f.set(f.step("handoff").done, call_ns=150 * MS)


@caught_by(health.a_stuck_peer_does_not_delay_the_others)
def a_bystander_waits_out_an_outage(f):
    f.idle_machine()
    step = next(health.bystanders(f.history, Timeline(f.history)))
    f.set(step.done, at_ns=step.issue.at_ns + 3 * SECOND)


@caught_by(health.every_step_has_an_outcome)
def an_operation_never_completes(f):
    f.set(f.step("handoff", lambda s: s.life.end.intent == "finished"), done=None)


@caught_by(outcomes.nothing_fails_without_a_reason)
def an_operation_is_cancelled_out_of_the_blue(f):
    f.set(f.failure("peer_failed").done, cause="cancelled", code="cancelled")


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def a_short_outage_fails_an_operation(f):
    f.idle_machine()
    step = f.rider(f.fault("short_outage"))
    f.set(step.done, code="peer_failed", at_ns=step.issue.at_ns + 2 * SECOND + 15 * MS)
    f.set(f.fault("short_outage"), at_most=f.fault("short_outage").at_least)


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def operations_fail_while_the_fallback_works(f):
    f.idle_machine()
    f.set(f.fault("long_outage"), lanes=[0, 1, 2])


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def a_stopped_origin_blames_its_peer(f):
    fault = f.fault("long_stop")
    step = f.step("probe", lambda s: s.life.node == fault.node)
    f.idle_machine()
    f.set(step.life, gaps=[fault.at_most])
    f.set(step.done, code="peer_failed", at_ns=fault.at_most[1] + MS)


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
    wait.fails(2390)
    assert not any(outcomes.an_answer_excuses_only_one_endpoint(f.history)), "both were answered"
    wait.fails(2410)


@caught_by(outcomes.nothing_succeeds_without_a_target)
def an_operation_on_a_dead_target_succeeds(f):
    step = f.step("handoff", lambda s: s.window.life.end.intent == "killed")
    f.set(step.issue, at_ns=step.window.life.end.at_ns + MS)
    f.set(step.done, at_ns=step.issue.at_ns + MS)


@caught_by(outcomes.peer_restarted_takes_a_restart)
def a_living_peer_forgets_an_endpoint(f):
    f.set(f.step("probe", lambda s: s.stream.target == 0).done, code="peer_restarted")


@caught_by(outcomes.meeting_the_replacement_ends_the_wait)
def an_endpoint_waits_on_though_its_peer_has_restarted(f):
    f.idle_machine()
    step = f.failure("peer_restarted")
    f.set(f.history, records={**f.history.records, "fault": []})
    f.set(step.done, at_ns=step.done_ns + 5 * SECOND)


@caught_by(outcomes.nothing_succeeds_between_an_error_and_a_reset)
def an_error_does_not_stick(f):
    f.set(f.history.finished("after_error")[0].done, code="ok", refusal=None)


@caught_by(memory.a_signal_behind_a_poisoned_put_never_lands)
def a_signal_follows_a_rejected_piece(f):
    f.set(f.step("handoff").issue, poison="out_of_bounds")


@caught_by(memory.a_signal_behind_a_poisoned_put_never_lands)
def the_trap_is_sprung(f):
    f.set(f.history.finished("poison")[0].done, trap=1)


@caught_by(memory.revoked_memory_is_never_touched)
def a_put_lands_after_revoke(f):
    f.set(f.record("after_revoke"), found=7)


@caught_by(memory.revoked_memory_is_never_touched)
def a_get_succeeds_after_revoke(f):
    f.set(f.step("get").window, revoked_ns=f.step("get").issue.at_ns - 1)


@caught_by(memory.nothing_lands_after_a_reset)
def an_add_lands_after_a_reset(f):
    f.set(f.record("after_reset"), later=f.record("after_reset").at_first + 1)


@caught_by(memory.poison_fails_and_changes_nothing)
def a_rejected_put_writes(f):
    f.set(f.history.finished("poison")[0].done, in_window=memory.SCRIBBLE)


@caught_by(health.no_node_crashes)
def a_node_crashes(f):
    f.set(f.history.lives[1].end, status=-11)


@caught_by(health.long_lived_nodes_do_not_grow)
def a_descriptor_leaks_with_each_restart(f):
    steady = {"life": 0, "memory_kib": 50_000, "threads": 20}
    f.add_records(
        "usage", *({**steady, "at_ns": t * SECOND, "descriptors": t // 10} for t in range(600))
    )


def stolen_time_keeps_no_promise(f):
    """It turns a missed deadline into no verdict, and does nothing for a wrong answer."""
    for forgery, stolen, expected in [
        (an_endpoint_waits_on_though_its_peer_has_restarted, [], 1),
        (an_endpoint_waits_on_though_its_peer_has_restarted, [(0, math.inf)], SKIPPED),
        (a_put_lands_after_revoke, [(0, math.inf)], 1),
    ]:
        promise = next(rule.promise for each, rule in FORGERIES if each is forgery)
        for life in f.history.lives.values():
            f.set(life, stolen=stolen)
        forgery(f)
        status = checker.exit_status(checker.judge(f.history, [promise]))
        if status != expected:
            yield f"{forgery.__name__}, with {stolen} stolen, gives status {status}"
        f.restore()


def main():
    directory = Path(sys.argv[1])
    if not (directory / "driver.jsonl").exists():
        print("Skipped: the run that makes the history was skipped.")
        return SKIPPED
    forger = Forger(checker.load(directory))
    problems = [
        f"{rule.__name__} has no forgery"
        for rule in checker.RULES
        if all(rule is not its_rule for _, its_rule in FORGERIES)
    ]
    verdicts = checker.judge(forger.history)
    for _, found in verdicts.values():
        for rule in (rule for rule in found if found[rule]):
            print(f"{rule.__name__} objects to the true history, so its forgeries prove nothing")
    problems += stolen_time_keeps_no_promise(forger)
    for forgery, rule in FORGERIES:
        forgery(forger)
        if not any(rule(forger.history)):
            problems.append(f"{rule.__name__} missed it when {forgery.__name__}")
        forger.restore()
    print(f"{len(FORGERIES)} forgeries for {len(checker.RULES)} rules", *problems, sep="\n")
    return 1 if problems else checker.exit_status(verdicts)


if __name__ == "__main__":
    sys.exit(main())
