"""The transfers' faults and rules, less those of resets and blocks, and one for `send_notif`."""

import collections
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

from transfer_check import block_rules, faults, forgeries, rules
from transfer_check.history import NEVER, History

LEFT_OUT = rules.nothing_lands_after_a_reset, *block_rules.UNTIMED, *block_rules.TIMED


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


def load(directory: Path) -> History:
    history = History.load(directory)
    return History([*history.records, *_carriers(history)])


def a_lone_notification_is_lost_only_with_its_process(history: History) -> Iterator[object]:
    """No outage here is long enough to lose one. Nor does any arrive after one that was lost."""
    taken = {(each.sender, each.life, each.number) for each in history.of["taken"]}
    last = {(each.sender, each.life): each.number for each in history.of["taken"]}
    for life, target, number in history.sent.keys() - taken:
        if {life, target} <= history.survivors or number < last.get((life, target), 0):
            yield life, target, number
    yield from _unfounded_raises(history, taken)


def _unfounded_raises(history: History, taken: set) -> Iterator[SimpleNamespace]:
    """Each one for a living process needs its own earlier loss, to another of the same name."""
    node = {each.life: each.node for each in history.of["start"]}
    doubtful = collections.defaultdict(collections.deque)
    for name, sent in sorted(history.sent.items(), key=lambda item: item[1].at):
        retired_at = history.retiring[sent.target]
        # The answer to one that was taken can die with its process.
        if retired_at < NEVER and (name not in taken or sent.at > retired_at - rules.RECOVERY_S):
            doubtful[sent.life, sent.target].append(max(sent.at, retired_at))
    for each in sorted(history.of["raised"], key=lambda each: each.at):
        if each.at >= history.retiring[each.target]:
            continue
        namesakes = (doubtful[each.life, life] for life in node if node[life] == node[each.target])
        if losses := next((it for it in namesakes if it and it[0] < each.at), None):
            losses.popleft()
            # Two calls tell of them all: one of those that were lost, and one of those that wait.
            while len(losses) > 1 and losses[1] < each.at:
                losses.popleft()
        else:
            yield each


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


def all_forgeries(history: History) -> list[tuple]:
    taken = next(e for e in history.of["taken"] if (e.life, e.number) == (0, 1))
    sent = next(e for e in history.of["notify"] if e.target == 0 and e.life in history.survivors)
    lies = [SimpleNamespace(**vars(sent) | lie) for lie in ({"number": NEVER}, {"kind": "raised"})]
    rule = a_lone_notification_is_lost_only_with_its_process
    ours = [(rule, taken, []), *((rule, sent, [sent, lie]) for lie in lies)]
    heir = next(e for e in history.of["notify"] if e.target == history.of["start"][-1].life)
    raised = SimpleNamespace(**vars(heir) | {"kind": "raised"})
    ours.append((rule, heir, [heir, *[raised] * 5]))
    theirs = [*forgeries.of_transfers(history), *forgeries.of_the_rest(history)]
    return [*theirs, *ours, *_poor_carriers(history)]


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
    ),
    timed=tuple(rule for rule in rules.TIMED if rule not in LEFT_OUT),
    exercised=exercised,
    forgeries=all_forgeries,
)
