"""Forgeries of trains and batches. They need the history of a congested run."""

from checker import batches, failover, health, memory, outcomes, trains
from checker.history import MS, SECOND, Record

from .forger import caught_when_congested as caught_by


def _untroubled(f):
    f.idle_machine()
    f.set(f.history, records={**f.history.records, "fault": []})


def _never_killed(stream):
    return {stream.life.node, stream.target} == {0, 1}


def _alone(f, kind, what):
    """Leaves one endpoint in the history, with one step and no faults."""
    _untroubled(f)
    step = f.step(what, lambda s: s.stream.kind == kind and _never_killed(s.stream))
    f.set(f.history, streams={0: step.stream}, steps={what: [step]})
    f.set(step.stream, steps=[step], closings={})
    return step


def _finish(f, step, after_ms):
    f.set(step.done, at_ns=step.issue.at_ns + after_ms * MS)


def _allowed(rule, f):
    assert not any(rule(f.history)), f"{rule.__name__} objects to what is promised"


@caught_by(trains.no_train_stands_still_for_three_seconds)
def a_train_stands_still(f):
    step = _alone(f, "first_train", "handoff")
    f.set(f.history, records={**f.history.records, "convoy": []})
    _finish(f, step, 2990)
    _allowed(trains.no_train_stands_still_for_three_seconds, f)
    _finish(f, step, 3010)


@caught_by(trains.no_train_stands_still_for_three_seconds)
def a_bystander_stands_still_during_a_siege(f):
    step = _alone(f, "first_train", "handoff")
    _finish(f, step, 3010)
    siege = Record({"since_ns": step.issue.at_ns, "at_ns": step.done_ns})
    f.set(f.history, records={**f.history.records, "convoy": [siege]})
    f.set(siege, senders=[step.life.node, 2], target=step.stream.target)
    _allowed(trains.no_train_stands_still_for_three_seconds, f)
    f.set(siege, target=3)


@caught_by(health.no_step_takes_eight_seconds)
def a_train_hangs(f):
    step = _alone(f, "first_train", "handoff")
    _finish(f, step, 7990)
    _allowed(health.no_step_takes_eight_seconds, f)
    _finish(f, step, 8010)


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def congestion_fails_a_living_peer(f):
    step = _alone(f, "first_train", "handoff")
    _finish(f, step, 2100)
    f.set(step.done, code="peer_failed")


@caught_by(health.a_stuck_peer_does_not_delay_the_others)
def a_probe_queues_behind_the_trains(f):
    step = _alone(f, "probes", "probe")
    f.set(step.issue, at_ns=step.life.start.at_ns + 10 * SECOND)
    _finish(f, step, 1240)
    _allowed(health.a_stuck_peer_does_not_delay_the_others, f)
    _finish(f, step, 1260)


@caught_by(failover.work_moves_to_the_fallback)
def a_probe_waits_for_a_congested_fabric(f):
    fault = f.fault("fabric_outage")
    step = _alone(f, "probes", "probe")
    outage = [step.issue.at_ns, step.issue.at_ns + 3 * SECOND]
    f.set(fault, node=step.life.node, at_least=outage, at_most=outage)
    f.add_records("fault", vars(fault))
    _finish(f, step, 1740)
    _allowed(failover.work_moves_to_the_fallback, f)
    _finish(f, step, 1760)


@caught_by(trains.nobody_starves)
def a_train_keeps_the_link_from_its_sibling(f):
    step = next(s for s in trains.trains(f.history) if s.kind == "convoy" and s.steps).steps[0]
    f.set(step, done=Record({"code": "ok", "at_ns": step.issue.at_ns + 2 * SECOND}))
    sibling = next(
        stream
        for stream in trains.trains(f.history)
        if (stream.life, stream.target, stream.kind) == (step.life, step.stream.target, "convoy")
        if stream is not step.stream
    )
    for haul in sibling.steps[:37]:
        f.set(haul, done=Record({"code": "ok", "at_ns": step.issue.at_ns + MS}))


def _reset_in_mid_train(f):
    _untroubled(f)
    stream, cut = next(
        (stream, cut)
        for stream, cut in trains.cuts_in_mid_train(f.history)
        if cut.what == "reset" and stream.life.node in (0, 1) and stream.steps[cut.step].ok
    )
    last, reset = stream.steps[cut.step - 1], stream.steps[cut.step]
    f.set(f.history, streams={0: stream})
    f.set(stream, steps=[last, reset], closings={}, target=1 - stream.life.node)
    f.set(cut, step=1)
    f.set(last.done, at_ns=cut.at_ns + MS)
    _finish(f, reset, 1240)
    _allowed(trains.a_reset_or_a_close_does_not_wait_for_the_backlog, f)
    return last, reset


@caught_by(trains.a_reset_or_a_close_does_not_wait_for_the_backlog)
def a_backlog_is_cancelled_late(f):
    last, reset = _reset_in_mid_train(f)
    f.set(last.done, at_ns=reset.issue.at_ns + 310 * MS)


@caught_by(trains.a_reset_or_a_close_does_not_wait_for_the_backlog)
def a_reset_waits_behind_the_trains(f):
    _finish(f, _reset_in_mid_train(f)[1], 1260)


def _batch(f, is_long, beside):
    """`beside` says, of each step that was outstanding, whether it was a long batch."""
    return next(
        (step, outstanding)
        for step, outstanding in batches.batches(f.history)
        if step.ok and batches.is_long(step) == is_long
        if [batches.is_long(each) for each in outstanding] == beside
    )


@caught_by(batches.a_batch_is_refused_only_for_want_of_room)
def a_long_batch_is_refused_by_an_idle_endpoint(f):
    f.set(_batch(f, True, [])[0].done, try_agains=1)


@caught_by(batches.a_batch_is_refused_only_for_want_of_room)
def a_long_batch_takes_room_in_the_queue(f):
    f.set(_batch(f, False, [True])[0].done, try_agains=1)


@caught_by(batches.a_second_long_batch_waits_for_the_first)
def two_long_batches_are_outstanding(f):
    f.idle_machine()
    step, (first,) = _batch(f, True, [True])
    f.set(first.done, at_ns=step.done.issued_ns + 310 * MS)


@caught_by(memory.a_get_returns_the_version_between_its_fences)
def one_get_of_a_long_batch_is_left_out(f):
    f.set(f.step("get", batches.is_long).done, found=memory.SCRIBBLE)


@caught_by(memory.poison_fails_and_changes_nothing)
def a_batch_of_gets_hides_an_error(f):
    f.set(f.step("get", lambda step: step.issue.batch).issue, poison="out_of_bounds")


@caught_by(memory.each_signal_counts_once)
def a_trains_signal_is_hedged_and_counts_twice(f):
    step = f.step("handoff", lambda s: s.stream.kind == "first_train" and s.done.fetched)
    f.set(step.done, fetched=step.done.fetched + 1)
