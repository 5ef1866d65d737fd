"""The transfers' faults and rules, less those of resets and blocks, and some for `send_notif`."""

import collections
import itertools
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

from transfer_check import block_rules, faults, forgeries, rules
from transfer_check.history import NEVER, History

LEFT_OUT = rules.nothing_lands_after_a_reset, *block_rules.UNTIMED, *block_rules.TIMED
SLACK_S = rules.CLOCK_SLACK_S


class Cluster(faults.Cluster):
    CLIENT = "nixl_check.client"
    WORK = ("end",)
    SUCCESSOR_MET = {"kind": "end", "code": "peer_restarted"}


def _carriers(history: History) -> Iterator[SimpleNamespace]:
    """A `send_notif` goes in a transfer, which like any other may begin a peer's silence.

    The record does not show when that was answered. So one counts only if it was sent while the
    driver kept the pair apart, or just before, and only until they had been joined again.
    """
    for name, sent in history.sent.items():
        pair = sent.life, sent.target
        outages = [(e.since, e.at) for e in history.of["silence"] if e.life in pair]
        outages += [(history.retiring[life], NEVER) for life in pair]
        until = sent.at
        for since, at in sorted(outages):
            if since - rules.RECOVERY_S <= until < at + rules.RECOVERY_S:
                until = at + rules.RECOVERY_S
        if until > sent.at:
            yield SimpleNamespace(**vars(sent) | {"kind": "carrier"}, name=name, answered_by=until)


def _with_refusals_marked(history: History) -> History:
    """A read from a peer that is known to be dead has no deadline, and nothing left to cancel."""
    for begin, end in history.transfers:
        if begin.pull and end.code == "peer_failed" and not rules._has_waited(history, begin, end):
            begin.deadline = 0
    refused = {end.name for _, end in _refusals(history)}
    return History([e for e in history.records if e.kind != "cancel" or e.name not in refused])


def _refusals(history: History) -> list[tuple[SimpleNamespace, SimpleNamespace]]:
    return [(begin, end) for begin, end in history.transfers if begin.deadline == 0]


def a_read_is_refused_only_after_a_full_wait_with_no_success_since(
    history: History,
) -> Iterator[object]:
    ends = collections.defaultdict(list)
    for begin, end in history.transfers:
        ends[end.life, end.target].append((begin, end))
    for transfers in ends.values():
        failures = [
            end.at
            for begin, end in transfers
            if end.code == "peer_failed" and 0 < begin.deadline <= end.at - begin.at + SLACK_S
        ]
        successes = [(b.at, e.at) for b, e in transfers if e.code == "ok" and e.landed]
        for begin, end in transfers:
            if begin.deadline > 0:
                continue
            failed_at = max((at for at in failures if at <= begin.at), default=None)
            if failed_at is None or any(failed_at < a and b <= begin.at for a, b in successes):
                yield begin, end


def a_read_is_refused_only_while_its_peer_is_silent(history: History) -> Iterator[object]:
    for begin, end in _refusals(history):
        is_gone = min(history.retiring[life] for life in (end.life, end.target)) < end.at
        since = history.running_since(begin, rules.RECOVERY_S)
        if not is_gone and history.unanswered(end, since) == 0:
            yield begin, end


def load(directory: Path) -> History:
    history = History.load(directory)
    return _with_refusals_marked(History([*history.records, *_carriers(history)]))


def a_lone_notification_is_lost_only_with_its_process(history: History) -> Iterator[object]:
    """No outage here is long enough to lose one. Nor does any arrive after one that was lost."""
    taken = {(each.sender, each.life, each.number) for each in history.of["taken"]}
    last = {(each.sender, each.life): each.number for each in history.of["taken"]}
    for life, target, number in history.sent.keys() - taken:
        if {life, target} <= history.survivors or number < last.get((life, target), 0):
            yield life, target, number


def _calls_by_name(history: History) -> Iterator[list[tuple]]:
    """What one sender sent to one name, in order: each with its raises, and how it was taken."""
    node = {each.life: each.node for each in history.of["start"]}
    taken = {(each.sender, each.life, each.number): each for each in history.of["taken"]}
    raises, calls = collections.defaultdict(list), collections.defaultdict(list)
    for each in history.of["raised"]:
        raises[each.life, each.target, each.number].append(each)
    for name, sent in history.sent.items():
        calls[sent.life, node[sent.target]].append((sent, raises[name], taken.get(name)))
    yield from calls.values()


def none_arrives_after_a_loss_that_was_not_raised(history: History) -> Iterator[object]:
    """Nor at a successor. One that was sent to a dead process is surely lost."""
    for calls in _calls_by_name(history):
        untold = None
        for sent, raises, taken in calls:
            if raises:
                untold = None
            if taken and untold:
                yield untold, sent
            if sent.at > history.unreachable[sent.target]:
                untold = sent


def each_raise_tells_of_a_new_doubt(history: History) -> Iterator[object]:
    """One raise tells of all that went before. So it needs a doubt of the last that was sent."""
    history = history.with_gaps_as_stops()

    def is_in_doubt(last: SimpleNamespace, taken: SimpleNamespace, raised: SimpleNamespace) -> bool:
        until = min(raised.at, history.retiring[last.target])
        if last.target == raised.target and until == raised.at:
            return False
        if not taken or until - taken.at < rules.RECOVERY_S:  # Its answer may not have come.
            return True
        silence = history.silence((last.life, last.target), taken.at, until)
        return until - taken.at - silence < rules.RECOVERY_S

    for calls in _calls_by_name(history):
        yield from calls[0][1]
        for (last, _, taken), (_, raises, _) in itertools.pairwise(calls):
            yield from raises[1:] if raises and is_in_doubt(last, taken, raises[0]) else raises


def _poor_carriers(history: History) -> Iterator[tuple]:
    """A cancelled transfer fails at once, long after a notification that nothing held up."""
    begin, end = next(pair for pair in history.transfers if pair[1].code == "ok")
    pair = {"life": end.life, "target": end.target}
    failure = [
        SimpleNamespace(**vars(begin) | {"at": -10.1}),
        SimpleNamespace(**vars(end) | {"kind": "cancel", "at": -10.1}),
        SimpleNamespace(**vars(end) | {"code": "peer_failed", "at": -10}),
    ]
    sent = SimpleNamespace(kind="notify", at=-20, number=0, **pair)
    over = SimpleNamespace(kind="silence", how="cut", life=end.target, since=-21, at=-11)
    for story in ([sent], [sent, over]):
        yield rules.every_failure_has_its_own_cause, end, [*failure, *_carriers(History(story))]


def _false_reports(sent: SimpleNamespace) -> Iterator[tuple]:
    """Before the first that a living process took, one went to a predecessor, which is made up."""
    dead = [
        SimpleNamespace(kind="start", life=-1, node=0, at=-30),
        *(SimpleNamespace(kind=kind, life=-1, at=-20) for kind in ("retiring", "unreachable")),
    ]
    early, lost = (SimpleNamespace(**vars(sent) | {"target": -1, "at": at}) for at in (-25, -10))
    taken = SimpleNamespace(kind="taken", life=-1, sender=sent.life, number=sent.number, at=-25)
    raised = SimpleNamespace(**vars(sent) | {"kind": "raised"})
    yield none_arrives_after_a_loss_that_was_not_raised, sent, [*dead, lost, sent]
    for story in (
        [sent, raised],
        [*dead, early, taken, sent, raised],
        [*dead, lost, sent, raised, raised],
    ):
        yield each_raise_tells_of_a_new_doubt, sent, story


def _false_refusals(history: History) -> Iterator[tuple]:
    """A read is refused before anything has gone wrong."""
    begin, end = next(pair for pair in history.transfers if pair[1].code == "ok")
    story = [
        SimpleNamespace(**vars(begin) | {"at": -10.001, "deadline": 0}),
        SimpleNamespace(**vars(end) | {"at": -10, "code": "peer_failed"}),
    ]
    yield a_read_is_refused_only_after_a_full_wait_with_no_success_since, end, story
    yield a_read_is_refused_only_while_its_peer_is_silent, end, story


def all_forgeries(history: History) -> list[tuple]:
    taken = next(e for e in history.of["taken"] if (e.life, e.number) == (0, 1))
    sent = next(e for e in history.of["notify"] if e.target == 0 and e.life in history.survivors)
    lost = SimpleNamespace(**vars(sent) | {"number": NEVER})
    rule = a_lone_notification_is_lost_only_with_its_process
    ours = [(rule, taken, []), (rule, sent, [sent, lost]), *_false_reports(sent)]
    theirs = [*forgeries.of_transfers(history), *forgeries.of_the_rest(history)]
    return [*theirs, *ours, *_poor_carriers(history), *_false_refusals(history)]


def exercised(history: History) -> dict[str, int]:
    unseen = ("rode out", "receiver held", "reset", *block_rules.cases(history))
    cases = rules.exercised(history).items()
    slow = [end.code == "ok" and end.at - begin.at > 2 for begin, end in history.transfers]
    return {case: count for case, count in cases if not any(word in case for word in unseen)} | {
        "transfers that succeeded after two seconds": sum(slow),
        "losses of notifications that a later call raised": len(history.of["raised"]),
    }


NIXL = SimpleNamespace(
    cluster=Cluster,
    load=load,
    untimed=(
        *(rule for rule in rules.UNTIMED if rule not in LEFT_OUT),
        a_lone_notification_is_lost_only_with_its_process,
        none_arrives_after_a_loss_that_was_not_raised,
        each_raise_tells_of_a_new_doubt,
        a_read_is_refused_only_after_a_full_wait_with_no_success_since,
    ),
    timed=(
        *(rule for rule in rules.TIMED if rule not in LEFT_OUT),
        a_read_is_refused_only_while_its_peer_is_silent,
    ),
    exercised=exercised,
    forgeries=all_forgeries,
)
