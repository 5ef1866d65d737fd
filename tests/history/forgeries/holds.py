"""Forgeries of holds and batches. They need the history of a congested run."""

from checker import batches, failover, health, holds, memory, outcomes
from checker.history import BY_OWN_NODE, BY_TARGET, MS, SECOND, Hold, Record, Step

from .deadlines import LoneWait
from .forger import caught_when_congested as caught_by


def _untroubled(f):
    f.idle_machine()
    f.set(f.history, records={**f.history.records, "fault": []})


def _never_killed(stream):
    return {stream.life.node, stream.target} == {0, 1}


def _alone(f, kind, what):
    """Leaves one endpoint in the history, with one step, no faults and no holds."""
    _untroubled(f)
    step = f.step(what, lambda s: s.stream.kind == kind and _never_killed(s.stream))
    f.set(f.history, streams={0: step.stream}, steps={what: [step]})
    f.set(step.stream, steps=[step], holds=[], closings={})
    return step


def _hold(f, step, from_ms, to_ms, by=BY_TARGET):
    """Looks that are 10 ms apart find it held, for so long after the step was issued."""
    moments = range(step.issue.at_ns + from_ms * MS, step.issue.at_ns + to_ms * MS + 1, 10 * MS)
    looks = [Record({"since_ns": at_ns, "at_ns": at_ns}) for at_ns in moments]
    made = [
        Hold(by, look.at_ns - moments[0], look, before, after)
        for before, look, after in zip(looks, looks[1:], looks[2:])
    ]
    f.set(step.stream, holds=made)
    return made


def _finish(f, step, after_ms):
    f.set(step.done, at_ns=step.issue.at_ns + after_ms * MS)


def _allowed(rule, f):
    assert not any(rule(f.history)), f"{rule.__name__} objects to what is promised"


@caught_by(holds.a_train_that_stands_still_is_shown_as_held)
def a_hold_is_kept_out_of_the_snapshots(f):
    step = _alone(f, "first_train", "handoff")
    _finish(f, step, 3100)
    _hold(f, step, 0, 200)
    _allowed(holds.a_train_that_stands_still_is_shown_as_held, f)
    f.set(step.stream, holds=[])


@caught_by(health.no_step_takes_eight_seconds)
def a_train_hangs_after_its_hold(f):
    step = _alone(f, "first_train", "handoff")
    _hold(f, step, 0, 5000)
    _finish(f, step, 12_990)
    _allowed(health.no_step_takes_eight_seconds, f)
    _finish(f, step, 13_010)


@caught_by(outcomes.peer_failed_takes_two_seconds_without_a_lane)
def a_hold_fails_a_living_peer(f):
    step = _alone(f, "first_train", "handoff")
    _hold(f, step, 0, 2100)
    _finish(f, step, 2100)
    f.set(step.done, code="peer_failed")


@caught_by(outcomes.two_seconds_without_a_lane_end_every_operation)
def a_hold_hides_a_death(f):
    wait = LoneWait(f, "long_stop")
    _hold(f, f.history.steps["probe"][0], 0, 2600)
    wait.fails(2490)
    _allowed(outcomes.two_seconds_without_a_lane_end_every_operation, f)
    wait.fails(2510)


@caught_by(outcomes.meeting_the_replacement_ends_the_wait)
def a_hold_hides_a_replacement(f):
    """It may keep work waiting only once a reset has made the endpoint the replacement's."""
    _untroubled(f)
    step = f.step("handoff", lambda s: s.life.node < 2 and s.window.life.end.intent == "killed")
    dead = step.window.life
    heirs = [life for life in f.history.lives.values() if life.number > dead.number]
    at_ns = next(heir for heir in heirs if heir.node == dead.node).listening.at_ns
    reset = Step(step.life, step.stream, step.window, Record({"what": "reset"}))
    reset.done = Record({"at_ns": at_ns})
    f.set(f.history, windows={0: step.window})
    f.set(step.window, steps=[step])
    f.set(step.stream, steps=[reset, step])
    f.set(step.issue, at_ns=at_ns, step=1)
    _hold(f, step, 0, 1000)
    _finish(f, step, 1000)
    _allowed(outcomes.meeting_the_replacement_ends_the_wait, f)
    f.set(reset.done, at_ns=at_ns - MS)  # The dead one's answer, read late.


@caught_by(holds.a_target_shows_whom_it_holds)
def a_target_holds_an_origin_unawares(f):
    step = _alone(f, "first_train", "handoff")
    f.set(step.window.life, looks=[])
    _hold(f, step, 0, 1600, BY_OWN_NODE)
    _allowed(holds.a_target_shows_whom_it_holds, f)
    _hold(f, step, 0, 1600, BY_TARGET)


@caught_by(holds.holds_are_counted)
def holds_go_uncounted(f):
    f.set(next(s for s in holds.trains(f.history) if s.holds).life.counters, holds=0)


@caught_by(holds.a_hold_claims_no_time_from_before_it)
def a_hold_claims_time_from_before_it_began(f):
    first, *_ = _hold(f, _alone(f, "first_train", "handoff"), 0, 100)
    _allowed(holds.a_hold_claims_no_time_from_before_it, f)
    f.set(first, for_ns=SECOND)


@caught_by(holds.only_a_train_is_held)
def a_lone_block_waits_for_a_turn(f):
    _hold(f, _alone(f, "lone_blocks", "handoff"), 0, 20)


@caught_by(holds.only_a_train_is_held)
def a_probe_waits_for_a_turn(f):
    _hold(f, _alone(f, "probes", "probe"), 0, 20)


@caught_by(holds.a_hold_ends_with_its_train)
def a_hold_outlasts_its_train(f):
    step = _alone(f, "first_train", "handoff")
    _hold(f, step, 0, 1000)
    _finish(f, step, 700)
    _allowed(holds.a_hold_ends_with_its_train, f)
    _finish(f, step, 600)


@caught_by(holds.no_hold_outlasts_its_train_for_ever)
def a_hold_is_never_lifted(f):
    step = _alone(f, "first_train", "handoff")
    _hold(f, step, 0, 21_000)
    _finish(f, step, 1100)
    _allowed(holds.no_hold_outlasts_its_train_for_ever, f)
    _finish(f, step, 900)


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


def _held_in_an_idle_line(f, by):
    step = _alone(f, "first_train", "handoff")
    _hold(f, step, 0, 1600, by)
    _finish(f, step, 800)  # As good as any other train's.
    _allowed(holds.a_train_waits_only_for_trains_that_move, f)
    _finish(f, step, 1700)
    outage = [step.issue.at_ns, step.done_ns]
    f.add_records("fault", {"node": 2, "lanes": [0, 1, 2, 3], "at_most": outage, "stopped": True})


@caught_by(holds.a_train_waits_only_for_trains_that_move)
def a_stopped_sender_keeps_its_turn(f):
    _held_in_an_idle_line(f, BY_TARGET)


@caught_by(holds.a_train_waits_only_for_trains_that_move)
def a_train_to_a_stopped_target_keeps_its_turn(f):
    _held_in_an_idle_line(f, BY_OWN_NODE)


@caught_by(holds.no_train_waits_for_ever_in_an_idle_line)
def a_turn_never_comes(f):
    step = _alone(f, "first_train", "handoff")
    _finish(f, step, 21_000)
    _hold(f, step, 0, 19_900)
    _allowed(holds.no_train_waits_for_ever_in_an_idle_line, f)
    _hold(f, step, 0, 20_100)


@caught_by(holds.nobody_starves)
def a_train_never_goes_to_the_back(f):
    step, start_ns, _ = next(
        each
        for stream in holds.trains(f.history)
        for each in holds.standstills(stream)
        if stream.kind == "convoy" and each[2] - each[1] > SECOND
    )
    sibling = next(
        stream
        for stream in holds.trains(f.history)
        if (stream.life, stream.target, stream.kind) == (step.life, step.stream.target, "convoy")
        if stream is not step.stream
    )
    for haul in sibling.steps[:37]:
        f.set(haul, done=Record({"code": "ok", "at_ns": start_ns + MS}))


def _reset_during_a_hold(f):
    _untroubled(f)
    stream, cut = next(
        (stream, cut)
        for stream, cut in holds.cuts_during_a_hold(f.history)
        if cut.what == "reset" and stream.life.node in (0, 1) and stream.steps[cut.step].ok
    )
    held, reset = stream.steps[cut.step - 1], stream.steps[cut.step]
    f.set(f.history, streams={0: stream})
    f.set(stream, steps=[held, reset], closings={}, target=1 - stream.life.node)
    f.set(cut, step=1)
    f.set(held.done, at_ns=cut.at_ns)
    _finish(f, reset, 1240)
    _hold(f, reset, -100, 300)
    _allowed(holds.a_reset_or_a_close_ends_a_hold, f)
    return held, reset


@caught_by(holds.a_reset_or_a_close_ends_a_hold)
def held_work_is_cancelled_only_in_its_turn(f):
    held, reset = _reset_during_a_hold(f)
    f.set(held.done, at_ns=reset.issue.at_ns + 310 * MS)


@caught_by(holds.a_reset_or_a_close_ends_a_hold)
def a_hold_outlasts_a_reset(f):
    _hold(f, _reset_during_a_hold(f)[1], -100, 330)


@caught_by(holds.a_reset_or_a_close_ends_a_hold)
def a_reset_waits_for_a_turn(f):
    _finish(f, _reset_during_a_hold(f)[1], 1260)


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
