"""What an inbox and its outboxes promise, as rules. Each yields the records that break it."""

import collections
from collections.abc import Iterator
from types import SimpleNamespace

from .files import BLOCK_WORDS
from .history import NEVER, History

NEVER_ARRIVES = ("invalid_argument", "not_found", "cancelled")
CLOCK_SLACK_S = 0.02
RECOVERY_S = 0.5  # To redial after an outage, or to report a death.


def _with_sending(history: History, kind: str) -> list[tuple[SimpleNamespace, SimpleNamespace]]:
    sent = {each.block: each for each in history.of["sent"]}
    return [(sent[each.block], each) for each in history.of[kind] if each.block in sent]


def a_block_is_whole_until_its_release_and_names_its_sender(history: History) -> Iterator[object]:
    yield from (each for each in history.of["arrived"] + history.of["released"] if not each.whole)
    addresses = {each.life: each.address for each in history.of["ready"]}
    labels = {e.block: (e.target, addresses[e.life], e.size_bytes) for e in history.of["sent"]}
    for each in history.of["arrived"]:
        if labels.get(each.block) != (each.life, each.address, each.size_bytes):
            yield each


def no_block_is_repeated_or_out_of_order(history: History) -> Iterator[object]:
    last: collections.Counter[object] = collections.Counter()
    for sent, each in _with_sending(history, "arrived"):
        outbox = sent.life, sent.target, sent.deadline
        if each.block <= last[outbox]:
            yield each
        last[outbox] = each.block


def a_blocks_outcome_is_true(history: History) -> Iterator[object]:
    """A receiver that was killed need only have taken those before the last that it took."""
    arrivals = _with_sending(history, "arrived")
    arrived = {each.block for _, each in arrivals}
    last = {(sent.life, sent.target, sent.deadline): each.block for sent, each in arrivals}
    for each in history.of["delivered"]:
        is_due = each.block < last.get((each.life, each.target, each.deadline), 0)
        if each.block in arrived:
            if each.code in NEVER_ARRIVES:
                yield each
        elif each.code == "ok" and (is_due or each.target in history.survivors):
            yield each


def _longest_silences(history: History) -> dict[int, float]:
    """Before each block's end. One that succeeded was answered after it was sent."""
    sent_at = {each.block: each.at for each in history.of["sent"]}
    pending: collections.Counter[object] = collections.Counter()
    since, silences = {}, {}
    for each in history.records:
        if each.kind not in ("sent", "delivered"):
            continue
        outbox = each.life, each.target, each.deadline
        if not pending[outbox]:
            since[outbox] = each.at
        pending[outbox] += 1 if each.kind == "sent" else -1
        if each.kind == "delivered":
            silences[each.block] = each.at - since[outbox]
            if each.code == "ok":
                since[outbox] = max(since[outbox], sent_at[each.block])
    return silences


def every_block_ends_and_fails_only_for_a_cause(history: History) -> Iterator[object]:
    silences = _longest_silences(history)
    recalled = {each.block for each in history.of["recalled"]}
    for sent, each in _with_sending(history, "delivered"):
        causes = {
            "ok": True,
            "invalid_argument": sent.size_bytes > 8 * BLOCK_WORDS,
            "cancelled": each.block in recalled,
            "peer_restarted": history.retiring[each.target] < each.at,
            "peer_failed": silences[each.block] >= each.deadline - CLOCK_SLACK_S,
        }
        if not causes.get(each.code):
            yield sent, each
    ended = {each.block for each in history.of["delivered"]}
    for each in history.of["sent"]:
        if each.life in history.survivors and each.block not in ended:
            yield each


def no_block_fails_within_its_deadline(history: History) -> Iterator[object]:
    for each in history.of["delivered"]:
        pair = each.life, each.target
        if each.code == "peer_failed" and each.at < min(history.retiring[life] for life in pair):
            since = history.running_since(each, each.deadline + RECOVERY_S)
            if history.unanswered(each, since) < each.deadline - RECOVERY_S:
                yield each


def no_block_waits_past_its_deadline(history: History) -> Iterator[object]:
    """For a peer that is gone or stopped. One that is cut off may still have answers on the way."""
    stops = [(e.life, e.since, e.at) for e in history.of["silence"] if e.how == "stop"]
    stops += [(each.life, each.at, NEVER) for each in history.of["unreachable"]]
    for sent, each in _with_sending(history, "delivered"):
        limit = each.deadline + RECOVERY_S
        for life, since, until in stops if each.at - sent.at > limit else ():
            since, until = max(since, sent.at), min(until, each.at)
            if life == each.target and until - since > limit:
                if until - since - history.silence((each.life,), since, until, ("stop",)) > limit:
                    yield sent, each


UNTIMED = (
    a_block_is_whole_until_its_release_and_names_its_sender,
    no_block_is_repeated_or_out_of_order,
    a_blocks_outcome_is_true,
    every_block_ends_and_fails_only_for_a_cause,
)
TIMED = (no_block_fails_within_its_deadline, no_block_waits_past_its_deadline)


def cases(history: History) -> dict[str, list[int]]:
    ends = history.of["delivered"]
    good = [each for each in ends if each.code == "ok"]
    codes = "ok", "invalid_argument", "cancelled", "peer_failed", "peer_restarted"
    return {f"blocks: {code}": [each.code == code for each in ends] for code in codes} | {
        "blocks that rode out an outage": ["RETRYING" in each.states for each in good],
        "blocks that a full inbox held": ["HELD" in each.states for each in good],
        "slots that were revoked": [each.revoked_slots for each in history.of["inbox"]],
    }
