"""The promises, as rules. Each yields the records that break it."""

import collections
from types import SimpleNamespace

from . import block_rules
from .files import BLANK, PAINT, SCRIBBLE, SOURCE
from .history import History

REFUSED = ("bad_key", "out_of_bounds", "cancelled")
LEAST_DEADLINE_S = 2
CLOCK_SLACK_S = 0.02
RECOVERY_S = 0.5  # To redial after an outage, or to report a death.
HANG_S = 8  # Beyond the deadline and every outage. No client is deaf for as long.


def a_transfer_that_says_ok_is_whole(history: History):
    for begin, end in history.transfers:
        marks = end.marks
        if not begin.pull and history.is_revoked_by(end):  # Then the owner's last look counts.
            if end.request not in history.revoked:
                continue
            marks = history.revoked[end.request].marks
        there = marks.get(SOURCE if begin.pull else end.attempt, 0)
        if there < end.landed or (end.code == "ok" and (begin.stray or there != begin.words)):
            yield begin, end


def only_the_bytes_that_were_sent_arrive(history: History):
    """None of another request or place, of a buffer after its transfer, or of a revoked page."""
    for kind in ("end", "announced", "revoked", "settled"):
        for each in history.of[kind]:
            begin = history.begins.get((each.request, 1))
            if kind == "end" and not begin.pull and history.is_revoked_by(each):
                continue  # The owner has painted them.
            sent = {mark for mark in each.marks or () if (each.request, mark) in history.begins}
            wrote = sum(each.marks[mark] for mark in sent)
            if set(each.marks or ()) - sent - {BLANK, SOURCE} or (sent and wrote > begin.words):
                yield each
    yield from (each for each in history.of["guard"] if not each.untouched)


def nothing_lands_after_an_outcome(history: History):
    """Unless it was in doubt. Nor does a failed push land over its retry."""
    last = {end.request: (begin, end) for begin, end in history.transfers}
    for each in history.of["settled"]:
        begin, end = last[each.request]
        if not begin.pull and each.marks != end.marks:
            yield end, each
    for each in history.of["reused"]:
        if each.request not in history.revoked and set(each.marks) != {PAINT}:
            yield each
    yield from (each for each in history.of["buffer"] if set(each.marks) != {SCRIBBLE})


def a_revoked_grant_opens_nothing(history: History):
    for each in history.of["reused"]:
        if each.request in history.revoked and set(each.marks) != {PAINT}:
            yield each
    for begin, end in history.transfers:
        revoked = history.revoked.get(begin.request)
        if revoked and revoked.returned < begin.at and (end.landed or end.code == "ok"):
            yield revoked, begin, end


def no_notification_is_ahead_of_its_bytes(history: History):
    for each in history.of["announced"]:
        begin, end = history.begins[each.name], history.ends.get(each.name)
        if begin.pull:
            there = end.marks.get(SOURCE, 0) if end else begin.words
        elif each.marks:  # Or the pages have been used again. A retry may be writing over it.
            there = sum(count for mark, count in each.marks.items() if mark >= each.attempt)
        else:
            continue
        if there != begin.words:
            yield begin, each
    yield from (each for each in history.of["taken"] if each.least < each.number)


def what_was_refused_or_cancelled_is_never_announced(history: History):
    for each in history.of["announced"]:
        begin, end = history.begins[each.name], history.ends.get(each.name)
        if begin.stray or not begin.notifies or (end and end.code in REFUSED):
            yield begin, end, each


def no_notification_is_repeated_or_out_of_order(history: History):
    counts = collections.Counter(each.name for each in history.of["announced"])
    yield from (each for each in history.of["announced"] if counts[each.name] > 1)
    last = collections.Counter()
    for each in history.of["taken"]:
        if each.number <= last[each.sender, each.life]:
            yield each
        last[each.sender, each.life] = each.number


def no_notification_is_lost(history: History):
    """A receiver that was killed need only have taken those before the last that it took."""
    announced = {each.name for each in history.of["announced"]}
    for begin, end in history.transfers:
        if end.code == "ok" and begin.notifies and end.target in history.survivors:
            if end.name not in announced:
                yield end
    taken = {(each.sender, each.life, each.number) for each in history.of["taken"]}
    last = {(each.sender, each.life): each.number for each in history.of["taken"]}
    for each in history.of["notified"]:
        is_due = each.number < last.get((each.life, each.target), 0)
        if each.code == "ok" and (is_due or each.target in history.survivors):
            if (each.life, each.target, each.number) not in taken:
                yield each


def work_reaches_only_its_own_process(history: History):
    """And a notification names the process that sent it."""
    addresses = {each.life: each.address for each in history.of["ready"]}
    for each in history.of["announced"] + history.of["taken"]:
        if not each.intact or each.target != each.life or each.address != addresses[each.sender]:
            yield each
    yield from (each for each in history.of["notified"] if each.code == "ok" and not each.there)
    for begin, end in history.transfers:
        if end.code == "ok" and begin.at > history.unreachable[end.target]:
            yield begin, end


def _driver_had(history: History, look: SimpleNamespace, number: int, given_at: float) -> bool:
    """A copy that it has been given cannot be recalled. The stand-in's stop with their process.

    `given_at` is the driver's own record, and zero in host memory.
    """
    name = look.life, look.target, number
    if name not in history.sent or not history.sent[name].at < given_at < look.since:
        return False
    if any((e.life, e.target, e.number) == name and e.code == "ok" for e in history.of["notified"]):
        return False
    stops = history.of["replaced_asleep"]
    return any(stop.life == look.target and stop.since < look.since < stop.at for stop in stops)


def nothing_lands_after_a_reset(history: History):
    for look in history.of["after_reset"]:
        if not all(_driver_had(history, look, *put) for put in look.late):
            yield look


def _has_waited(history: History, begin, end) -> bool:
    """One that was cancelled ends with the peer's two silent seconds, which others may begin."""
    if end.name not in history.cancels:
        return end.at - begin.at >= begin.deadline - CLOCK_SLACK_S
    return any(
        other.at <= end.at - LEAST_DEADLINE_S + CLOCK_SLACK_S
        and history.ends.get(other.name, end).at > begin.at
        for other in history.begins_of[end.life, end.target]
    )


def every_failure_has_its_own_cause(history: History):
    for begin, end in history.transfers:
        revoked, cancelled = history.is_revoked_by(end), end.name in history.cancels
        replaced = history.retiring[end.target] < end.at
        causes = {
            "ok": True,
            "bad_key": revoked or replaced,
            "out_of_bounds": begin.stray,
            "cancelled": cancelled,
            "peer_restarted": replaced,
            "peer_failed": end.code == "peer_failed" and _has_waited(history, begin, end),
        }
        if not causes.get(end.code):
            yield begin, end
    reset = collections.defaultdict(float)
    for each in history.records:
        if each.kind == "resetting":
            reset[each.life, each.target] = each.at
        elif each.kind in ("notified", "reset") and each.code not in ("ok", "peer_failed"):
            sent = each.kind == "notified" and history.sent[each.life, each.target, each.number]
            if each.code == "cancelled" and sent and sent.at < reset[each.life, each.target]:
                continue
            if each.at < history.retiring[each.target]:
                yield each


def all_work_ends_and_no_living_peer_is_locked_out(history: History):
    yield from history.of["stuck"]
    yield from (each for each in history.of["exit"] if each.status)
    for begin in history.begins.values():
        if begin.life in history.survivors and begin.name not in history.ends:
            yield begin


def no_peer_is_failed_while_it_answers(history: History):
    for begin, end in history.transfers:
        pair = end.life, end.target
        if end.code != "peer_failed" or min(history.retiring[life] for life in pair) < end.at:
            continue
        since, deadline = begin.at, begin.deadline
        if end.name in history.cancels:
            deadline = LEAST_DEADLINE_S
            since = max(begin.at - deadline, history.running_since(end, deadline + RECOVERY_S))
        if history.unanswered(end, since) < deadline - RECOVERY_S:
            yield begin, end
    for each in history.of["notified"] + history.of["reset"]:
        pair = each.life, each.target
        if each.code == "peer_failed" and each.at < min(history.retiring[life] for life in pair):
            since = history.running_since(each, LEAST_DEADLINE_S + RECOVERY_S)
            if history.unanswered(each, since) < LEAST_DEADLINE_S - RECOVERY_S:
                yield each


def every_transfer_ends_in_time(history: History):
    for begin, end in history.transfers:
        lost = max(begin.at, history.unreachable[end.target])
        stopped = history.silence((end.life,), lost, end.at, how=("stop",))
        silent = history.silence((end.life, end.target), begin.at, end.at)
        if end.at - begin.deadline > min(lost + stopped + RECOVERY_S, begin.at + silent + HANG_S):
            yield begin, end


UNTIMED = (
    a_transfer_that_says_ok_is_whole,
    only_the_bytes_that_were_sent_arrive,
    nothing_lands_after_an_outcome,
    a_revoked_grant_opens_nothing,
    no_notification_is_ahead_of_its_bytes,
    what_was_refused_or_cancelled_is_never_announced,
    no_notification_is_repeated_or_out_of_order,
    no_notification_is_lost,
    work_reaches_only_its_own_process,
    nothing_lands_after_a_reset,
    every_failure_has_its_own_cause,
    all_work_ends_and_no_living_peer_is_locked_out,
    *block_rules.UNTIMED,
)
TIMED = (no_peer_is_failed_while_it_answers, every_transfer_ends_in_time, *block_rules.TIMED)
OF_LATENESS = (every_transfer_ends_in_time, block_rules.no_block_waits_past_its_deadline)


def exercised(history: History) -> dict[str, int]:
    """How often each case came up."""
    ends = history.of["end"]
    good = [(begin, end) for begin, end in history.transfers if end.code == "ok"]
    codes = ("ok", *REFUSED, "peer_failed", "peer_restarted")
    cases = {f"transfers: {code}": [end.code == code for end in ends] for code in codes}
    cases |= {
        "pulls that succeeded": [begin.pull for begin, _ in good],
        "transfers that rode out an outage": ["RETRYING" in end.states for _, end in good],
        "transfers that a full receiver held": ["HELD" in end.states for _, end in good],
        "pushes over one in doubt": [end.attempt > 1 and not begin.pull for begin, end in good],
        "grants revoked in mid-transfer": [len(each.marks) > 1 for each in history.of["revoked"]],
        "notifications of transfers": [True for _ in history.of["announced"]],
        "notifications of streams": [True for _ in history.of["taken"]],
        "notifications that a reset cancelled": [
            each.code == "cancelled" for each in history.of["notified"]
        ],
        "resets that a successor answered": [
            each.code == "ok" and each.at > history.unreachable[each.target]
            for each in history.of["reset"]
        ],
    }
    cases |= block_rules.cases(history)
    return {case: sum(found) for case, found in cases.items()}
