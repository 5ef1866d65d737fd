"""Rules about errors: each needs a reason, each reason needs its error, and errors stick."""

import math
from dataclasses import dataclass

from .history import MS, SECOND, Step
from .rules import Promise, rule
from .timeline import Timeline

PEER_TIMEOUT_NS = 2 * SECOND
OVERDUE_NS = PEER_TIMEOUT_NS + 250 * MS  # Promise 6's own limit, to the caller's completion.
# The allowances. Time for which a process was held up is added to them, as it was measured.
CLOCK_ERROR_NS = 20 * MS
LATENESS_NS = 300 * MS  # From a deadline to the caller having the completion.
DISCOVERY_NS = 350 * MS  # To find that a lane works again. A 1.5 s outage leaves 500 ms.


@dataclass
class Failure:
    """The first step to fail since its endpoint was made or reset."""

    step: Step
    cause: str
    withdrawn: bool  # The caller had reset or closed the endpoint.
    fresh_ns: int  # When the endpoint was made or reset.
    busy_ns: int  # When it last had nothing outstanding.
    acquainted: bool  # It had worked on this window since.


def eras(stream):
    """Cuts a stream at each reset and close. Yields the steps, and when the next cut came."""
    era = []
    for step in stream.steps:
        closing = stream.closings.get(step.issue.step)
        if era and (closing or step.issue.what == "reset"):
            yield era, (closing or step.issue).at_ns
            era = []
        era.append(step)
    closing = stream.closings.get(len(stream.steps))
    yield era, closing.at_ns if closing else math.inf


def failures(history):
    for stream in history.streams.values():
        for era, cut_ns in eras(stream):
            busy_ns, idle_ns, known = 0, 0, set()
            for step in era:
                if step.issue.at_ns > idle_ns:
                    busy_ns = step.issue.at_ns
                idle_ns = step.done_ns
                if step.done and not step.ok:
                    cause, fresh_ns = step.done.cause or step.done.code, era[0].issue.at_ns
                    withdrawn, acquainted = cut_ns < step.done_ns, step.window in known
                    yield Failure(step, cause, withdrawn, fresh_ns, busy_ns, acquainted)
                    break
                if step.issue.what != "reset":
                    known.add(step.window)


def _rejection_is_due(failure):
    step = failure.step
    if failure.cause == step.issue.poison:
        return True
    # After a reset, a client may offer a dead process's key to its replacement.
    stale = step.window.life.end.since_ns < step.done_ns and not failure.acquainted
    return failure.cause == "bad_key" and (step.window.revoking_ns < step.done_ns or stale)


@rule(Promise.NOTHING_HANGS)
def nothing_fails_without_a_reason(history):
    for failure in failures(history):
        if failure.cause in ("peer_failed", "peer_restarted"):
            continue  # They have rules of their own.
        if not (failure.cause == "cancelled" and failure.withdrawn or _rejection_is_due(failure)):
            yield failure.step


def _untimely_peer_failures(history):
    timeline = Timeline(history)
    for failure in (f for f in failures(history) if f.cause == "peer_failed"):
        step = failure.step
        unreachable = timeline.maybe_unreachable(step.life, step.stream.target)
        held_up = timeline.held_up(step.life)
        # The failure came at some moment shortly before the client saw it.
        earliest_ns = failure.busy_ns + PEER_TIMEOUT_NS - CLOCK_ERROR_NS
        if not any(
            unreachable.within(at_ns - PEER_TIMEOUT_NS, at_ns) >= PEER_TIMEOUT_NS - DISCOVERY_NS
            for at_ns in range(step.done_ns, earliest_ns, -10 * MS)
            if step.done_ns - at_ns <= LATENESS_NS + held_up.within(at_ns, step.done_ns)
        ):
            outages = unreachable.clip(step.done_ns - 2 * PEER_TIMEOUT_NS, step.done_ns)
            yield failure, f"{step}; busy since {failure.busy_ns}; unreachable at most in {outages}"


@rule(Promise.NOTHING_HANGS, timed=True)
def peer_failed_takes_two_seconds_without_a_lane(history):
    yield from (evidence for _, evidence in _untimely_peer_failures(history))


@rule(Promise.NOTHING_HANGS)
def peer_failed_takes_two_seconds_and_an_outage(history):
    """What is left of that at any speed. A slow node may be late to find a lane that works."""
    timeline = Timeline(history)
    for failure, evidence in _untimely_peer_failures(history):
        step = failure.step
        outages = timeline.maybe_without_a_fabric(step.life.node, step.stream.target)
        is_early = step.done_ns - failure.busy_ns < PEER_TIMEOUT_NS - CLOCK_ERROR_NS
        since_ns = max(failure.busy_ns, step.done_ns - 2 * PEER_TIMEOUT_NS)
        if is_early or not outages.within(since_ns, step.done_ns):
            yield evidence


def _long_steps(history, over_ns=OVERDUE_NS):
    return [s for s in history.finished() if s.stream and s.done_ns - s.issue.at_ns > over_ns]


def _waited_ns(timeline, step, start, end):
    return end - start - timeline.held_up(step.life).within(start, end)


def longest_silence_ns(history):
    """How near the run came to the next rule's limit. 0 if no step waited for two seconds."""
    timeline = Timeline(history)
    steps = _long_steps(history, PEER_TIMEOUT_NS)
    waits = (_waited_ns(timeline, step, *span) for step in steps for span in timeline.silences(step))
    return max(waits, default=0)


@rule(Promise.NOTHING_HANGS, timed=True)
def two_seconds_without_a_lane_end_every_operation(history):
    timeline = Timeline(history)
    for step in _long_steps(history):
        for start, end in timeline.silences(step):
            if (waited_ns := _waited_ns(timeline, step, start, end)) > OVERDUE_NS:
                yield f"waited {waited_ns // MS} ms with no lane: {step}"


@rule(Promise.NOTHING_HANGS, timed=True)
def an_answer_excuses_only_one_endpoint(history):
    """A socket does not show whose it is, but no two endpoints share one."""
    timeline = Timeline(history)
    excuses = {}  # For an overdue endpoint and the sockets that could excuse it, the step.
    for step in _long_steps(history):
        for first, last, answers in timeline.outages(step):
            sockets = frozenset(
                (step.life, socket)
                for at_ns, socket in answers
                if _waited_ns(timeline, step, at_ns, last) <= OVERDUE_NS
            )
            if sockets and _waited_ns(timeline, step, first, last) > OVERDUE_NS:
                excuses[step.stream, sockets] = step
    for (_, sockets), step in excuses.items():
        endpoints = {stream for stream, theirs in excuses if theirs <= sockets}
        if len(endpoints) > len(sockets):
            yield f"{len(endpoints)} endpoints waited on, with answers for {len(sockets)}: {step}"


@rule(Promise.DEATH)
def nothing_succeeds_without_a_target(history):
    timeline = Timeline(history)
    for step in history.finished():
        if step.stream and step.ok and step.issue.what != "reset":
            start, end = step.issue.at_ns, step.done_ns
            unreachable = timeline.surely_unreachable(step.life.node, step.stream.target)
            if start > step.window.life.end.at_ns or unreachable.within(start, end) == end - start:
                yield step


@rule(Promise.DEATH)
def peer_restarted_takes_a_restart(history):
    timeline = Timeline(history)
    for failure in (f for f in failures(history) if f.cause == "peer_restarted"):
        lives = timeline.lives_of(failure.step.stream.target)
        if not any(
            failure.fresh_ns < dead.end.at_ns and heir.start.at_ns < failure.step.done_ns
            for dead, heir in zip(lives, lives[1:])
        ):
            yield failure.step


@rule(Promise.DEATH, timed=True)
def meeting_the_replacement_ends_the_wait(history):
    timeline = Timeline(history)
    for window in history.windows.values():
        heirs = [life for life in timeline.lives_of(window.life.node) if life.listening]
        heir = next((life for life in heirs if life.number > window.life.number), None)
        for step in window.steps if heir else []:
            start_ns = max(step.issue.at_ns, heir.listening.at_ns)
            if step.stream and step.done and step.done_ns - start_ns > DISCOVERY_NS:
                unreachable = timeline.maybe_unreachable(step.life, step.stream.target)
                excused = unreachable | timeline.held_up(step.life) | timeline.expiring(step.stream)
                excused |= timeline.unsure_of_a_death(step)
                if (~excused).within(start_ns, step.done_ns) > DISCOVERY_NS + LATENESS_NS:
                    yield step


@rule(Promise.ERRORS_STICK)
def nothing_succeeds_between_an_error_and_a_reset(history):
    for stream in history.streams.values():
        for era, _ in eras(stream):
            failed = False
            for step in (step for step in era if step.done):
                if step.done.successes_after_error or step.ok and (failed or step.done.refusal):
                    yield step
                failed = failed or not step.ok
