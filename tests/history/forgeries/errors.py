"""Forgeries of errors, delays, crashes and growth."""

from checker import health, outcomes
from checker.history import MS, SECOND
from checker.timeline import Timeline

from .forger import caught_by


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


@caught_by(health.every_step_has_an_outcome)
def an_operation_takes_half_a_minute(f):
    f.idle_machine()
    step = f.step("handoff", lambda s: s.life.end.intent == "finished")
    f.set(step.done, at_ns=step.issue.at_ns + 30 * SECOND)


@caught_by(outcomes.peer_failed_takes_two_seconds_and_an_outage)
def a_peer_fails_with_no_fault_at_all(f):
    f.idle_machine()
    step = f.step("probe", lambda s: {s.life.node, s.stream.target} == {0, 1})
    f.set(f.history, streams={0: step.stream}, records={**f.history.records, "fault": []})
    f.set(step.stream, steps=[step])
    f.set(step.done, code="peer_failed", at_ns=step.issue.at_ns + 2100 * MS)


@caught_by(outcomes.peer_failed_takes_two_seconds_and_an_outage)
def a_peer_fails_early_in_an_outage(f):
    step = f.failure("peer_failed")
    f.set(f.history, streams={0: step.stream})
    f.set(step.stream, steps=[step])
    f.set(step.issue, at_ns=step.done_ns - 1970 * MS)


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


def _prolong_a_wait_for_the_dead(f, fault_name, more_ns):
    """While the target has that fault on a lane. Only the time in which the target runs counts."""
    f.idle_machine()
    step, fault = f.failure("peer_restarted"), f.fault("blip")
    f.set(fault, name=fault_name, node=step.stream.target, at_most=(0, step.done_ns + 20 * SECOND))
    f.set(f.history, records={**f.history.records, "fault": [fault]})
    # The reset that followed cannot have come before this step's end.
    f.set(step.stream, steps=step.stream.steps[: step.issue.step + 1])
    running = ~Timeline(f.history).maybe_unreachable(step.life, step.stream.target)
    for first_ns, last_ns in running.clip(step.done_ns, step.done_ns + 20 * SECOND):
        if more_ns > 0:
            f.set(step.done, at_ns=first_ns + more_ns)
        more_ns -= last_ns - first_ns


@caught_by(outcomes.meeting_the_replacement_ends_the_wait)
def a_silent_lane_keeps_an_endpoint_waiting_beyond_two_seconds(f):
    _prolong_a_wait_for_the_dead(f, "blip", 3 * SECOND)


@caught_by(outcomes.meeting_the_replacement_ends_the_wait)
def a_lane_that_refuses_keeps_an_endpoint_waiting(f):
    _prolong_a_wait_for_the_dead(f, "refusal", SECOND)


@caught_by(outcomes.nothing_succeeds_between_an_error_and_a_reset)
def an_error_does_not_stick(f):
    f.set(f.history.finished("after_error")[0].done, code="ok", refusal=None)


@caught_by(health.no_node_crashes)
def a_node_crashes(f):
    f.set(f.history.lives[1].end, status=-11)


@caught_by(health.long_lived_nodes_do_not_grow)
def a_descriptor_leaks_with_each_restart(f):
    steady = {"life": 0, "memory_kib": 50_000, "threads": 20}
    f.add_records(
        "usage", *({**steady, "at_ns": t * SECOND, "descriptors": t // 10} for t in range(600))
    )
