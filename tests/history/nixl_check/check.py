"""The transfers' faults and rules, less those of resets and blocks, and one for `send_notif`."""

import bisect
import collections
import re
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

from transfer_check import block_rules, faults, forgeries, rules
from transfer_check.history import NEVER, History

COMPLAINT = re.compile(r"stile: (\d+) notification\(s\) to agent \W(\w+)\W may not have arrived")
LEFT_OUT = rules.nothing_lands_after_a_reset, *block_rules.UNTIMED, *block_rules.TIMED


class Cluster(faults.Cluster):
    CLIENT = "nixl_check.client"
    WORK = ("end",)
    SUCCESSOR_MET = {"kind": "end", "code": "peer_restarted"}


def _carriers(history: History) -> Iterator[SimpleNamespace]:
    """A `send_notif` goes in a transfer, which like any other may begin a peer's silence.

    One is in flight at a time. So it has been answered once a notification that was sent after its
    own arrived has arrived too.
    """
    arrivals = collections.defaultdict(list)
    for each in history.of["taken"]:
        sent = history.sent[each.sender, each.target, each.number]
        arrivals[each.sender, each.life].append((sent.at, each.at))
    for name, sent in history.sent.items():
        times, at = arrivals[sent.life, sent.target], sent.at
        for _ in range(2):
            after = bisect.bisect_left(times, (at,))
            at = times[after][1] if after < len(times) else NEVER
        yield SimpleNamespace(**vars(sent) | {"kind": "carrier"}, name=name, answered_by=at)


def load(directory: Path) -> History:
    history = History.load(directory)
    records = [*history.records, *_carriers(history)]
    for file in directory.glob("life-*.stderr"):
        life = int(file.stem.partition("-")[2])
        for count, name in COMPLAINT.findall(file.read_text()):
            records.append(SimpleNamespace(kind="logged", life=life, agent=name, count=int(count)))
    return History(records)


def a_lone_notification_arrives_or_is_logged(history: History) -> Iterator[tuple]:
    """The log names an agent, so this is exact for one that never restarts."""
    names = {each.life: each.address for each in history.of["ready"]}
    taken = {(each.sender, each.life, each.number) for each in history.of["taken"]}
    missing = collections.Counter(
        (life, names[target])
        for life, target, _ in history.sent.keys() - taken
        if {life, target} <= history.survivors
    )
    for each in history.of["logged"]:
        missing[each.life, each.agent] -= each.count
    yield from (+missing).elements()


def all_forgeries(history: History) -> list[tuple]:
    sent = next(e for e in history.of["notify"] if e.target == 0 and e.life in history.survivors)
    logged = sum(e.count for e in history.of["logged"] if (e.life, e.agent) == (sent.life, "rank0"))
    lost = [SimpleNamespace(**vars(sent) | {"number": -number}) for number in range(logged + 1)]
    ours = a_lone_notification_arrives_or_is_logged, sent, [sent, *lost]
    return [*forgeries.of_transfers(history), *forgeries.of_the_rest(history), ours]


def exercised(history: History) -> dict[str, int]:
    unseen = ("rode out", "receiver held", "reset", *block_rules.cases(history))
    cases = rules.exercised(history).items()
    slow = [end.code == "ok" and end.at - begin.at > 2 for begin, end in history.transfers]
    return {case: count for case, count in cases if not any(word in case for word in unseen)} | {
        "transfers that succeeded after two seconds": sum(slow),
        "notifications whose failure was logged": sum(e.count for e in history.of["logged"]),
    }


NIXL = SimpleNamespace(
    cluster=Cluster,
    load=load,
    untimed=(
        *(rule for rule in rules.UNTIMED if rule not in LEFT_OUT),
        a_lone_notification_arrives_or_is_logged,
    ),
    timed=tuple(rule for rule in rules.TIMED if rule not in LEFT_OUT),
    exercised=exercised,
    forgeries=all_forgeries,
)
