"""Falsifies one record of a real history at a time. Each rule must object to its forgeries."""

from collections.abc import Iterator
from types import SimpleNamespace

from . import block_rules, rules
from .files import BLANK, FOREIGN, PAINT, SCRIBBLE
from .history import History


def _changed(record: SimpleNamespace, **lie: object) -> tuple:
    return record, [SimpleNamespace(**vars(record) | lie)]


def _one_word(record: SimpleNamespace, mark: int) -> tuple:
    """One word of its highest mark has another."""
    top = max(record.marks)
    marks = record.marks | {top: record.marks[top] - 1, mark: record.marks.get(mark, 0) + 1}
    return _changed(record, marks=marks)


def _outage(life: int, how: str, since: float, at: float) -> SimpleNamespace:
    return SimpleNamespace(kind="silence", life=life, how=how, since=since, at=at)


def _poor_excuses(begin: SimpleNamespace, end: SimpleNamespace):
    """A cancelled transfer fails its peer, at a time before every real outage."""
    failure = [
        *_changed(begin, at=-20)[1],
        *_changed(end, kind="cancel", at=-12)[1],
        *_changed(end, code="peer_failed", at=-10)[1],
    ]
    yield [*failure, _outage(end.target, "cut", -19, -15)]
    yield [*failure, _outage(end.target, "cut", -11, -10), _outage(end.life, "cut", -11, -10)]
    yield [*failure, _outage(end.life, "stop", -13, -10)]


def _unexplained_failures(end: SimpleNamespace, deadline: float) -> Iterator[tuple]:
    """After the sender's own stop, and after an outage that was over 1.5 s before."""
    failure = _changed(end, code="peer_failed", at=-10)[1]
    yield end, [*failure, _outage(end.life, "stop", -10 - deadline, -10)]
    yield end, [*failure, _outage(end.target, "cut", -11.5 - deadline, -11.5)]


def of_transfers(history: History):
    """Of a push between survivors, to which nothing happened."""
    kinds = ("begin", "end", "announced", "settled", "reused")
    tables = [{each.request: each for each in history.of[kind]} for kind in kinds]
    stories = (
        [table[request] for table in tables]
        for request in tables[0]
        if all(request in table for table in tables)
    )
    begin, end, announced, settled, reused = next(
        (begin, end, *rest)
        for begin, end, *rest in stories
        if (end.code, end.attempt, begin.pull) == ("ok", 1, False)
        and end.name not in history.cancels
        and {end.life, end.target} <= history.survivors
        and end.at - begin.at < 1
    )
    yield rules.a_transfer_that_says_ok_is_whole, *_one_word(end, BLANK)
    yield rules.a_transfer_that_says_ok_is_whole, *_changed(begin, stray=True)
    for mark in (FOREIGN, SCRIBBLE):
        yield rules.only_the_bytes_that_were_sent_arrive, *_one_word(settled, mark)
    yield rules.nothing_lands_after_an_outcome, *_one_word(settled, BLANK)
    yield rules.nothing_lands_after_an_outcome, *_one_word(reused, 1)
    revoked = SimpleNamespace(kind="revoked", request=begin.request, returned=begin.at - 0.001)
    yield rules.a_revoked_grant_opens_nothing, settled, [revoked]
    yield rules.no_notification_is_ahead_of_its_bytes, *_one_word(announced, BLANK)
    for code in rules.REFUSED:
        yield rules.what_was_refused_or_cancelled_is_never_announced, *_changed(end, code=code)
    yield rules.no_notification_is_repeated_or_out_of_order, announced, [announced] * 2
    yield rules.no_notification_is_lost, announced, []
    for lie in ({"life": begin.life}, {"intact": False}, {"address": announced.address[:-1]}):
        yield rules.work_reaches_only_its_own_process, *_changed(announced, **lie)
    for code in (*rules.REFUSED, "peer_failed", "peer_restarted", "try_again"):
        yield rules.every_failure_has_its_own_cause, *_changed(end, code=code)
    yield rules.all_work_ends_and_no_living_peer_is_locked_out, end, []
    yield rules.no_peer_is_failed_while_it_answers, *_changed(end, code="peer_failed")
    for lies in _poor_excuses(begin, end):
        yield rules.no_peer_is_failed_while_it_answers, end, lies
    yield rules.every_transfer_ends_in_time, *_changed(end, at=end.at + 1e6)


def of_the_rest(history: History):
    first = {kind: records[0] for kind, records in history.of.items() if records}
    pull = next(end for begin, end in history.transfers if begin.pull)
    yield rules.only_the_bytes_that_were_sent_arrive, *_one_word(pull, PAINT)
    yield rules.only_the_bytes_that_were_sent_arrive, *_changed(first["guard"], untouched=False)
    yield rules.nothing_lands_after_an_outcome, *_one_word(first["buffer"], BLANK)
    reused = next(each for each in history.of["reused"] if each.request in history.revoked)
    yield rules.a_revoked_grant_opens_nothing, *_one_word(reused, 1)
    yield rules.all_work_ends_and_no_living_peer_is_locked_out, *_changed(first["exit"], status=-6)


def _late_puts(look: SimpleNamespace) -> Iterator[list[SimpleNamespace]]:
    """Each lacks one of the things that excuse a copy which a device's driver had."""
    put = {"life": look.life, "target": look.target, "number": -1}
    excused = {
        "put": put | {"kind": "notify", "at": 1},
        "stop": {"kind": "replaced_asleep", "life": look.target, "since": 3, "at": 6},
        "end": put | {"kind": "notified", "code": "peer_failed", "at": 4},
        "look": vars(look) | {"since": 5, "late": [(-1, 2)]},
    }
    control = History([SimpleNamespace(**each) for each in excused.values()])
    if any(rules.nothing_lands_after_a_reset(control)):
        raise AssertionError("the case that the lies start from is not excused")
    lies: list[tuple[str, dict[str, object]]] = [
        ("look", {"late": [(-1, 0)]}),  # It is in host memory.
        ("look", {"late": [(-1, 5.5)]}),  # The driver was given it after the reset,
        ("look", {"late": [(-1, 7)]}),  # or on waking.
        ("look", {"late": [(-1, 2), (-2, 2)]}),
        ("look", {"since": 7}),
        ("look", {"since": 2.5}),
        ("put", {"at": 2.5}),
        ("end", {"code": "ok"}),
        ("stop", {"kind": "silence", "how": "stop"}),
        ("stop", {"life": look.life}),
    ]
    for part, lie in lies:
        records = excused | {part: excused[part] | lie}
        yield [SimpleNamespace(**each) for each in records.values()]


def _of_streams(history: History):
    look = history.of["after_reset"][0]
    for forged in _late_puts(look):
        yield rules.nothing_lands_after_a_reset, look, forged
    sent = next(e for e in history.of["notified"] if (e.code, e.target) == ("ok", 0))
    stream = [e for e in history.of["taken"] if (e.sender, e.life) == (sent.life, sent.target)]
    taken = next(each for each in stream if each.number == sent.number)
    yield rules.no_notification_is_ahead_of_its_bytes, *_changed(taken, least=taken.number - 1)
    for earlier in (taken, *_changed(taken, number=taken.number + 1)[1]):
        yield rules.no_notification_is_repeated_or_out_of_order, taken, [earlier, taken]
    yield rules.no_notification_is_lost, taken, []
    yield rules.work_reaches_only_its_own_process, *_changed(sent, there=False)
    yield rules.every_failure_has_its_own_cause, *_changed(sent, code="peer_restarted")
    for forgery in _unexplained_failures(sent, rules.LEAST_DEADLINE_S):
        yield rules.no_peer_is_failed_while_it_answers, *forgery


def _of_blocks(history: History) -> Iterator[tuple]:
    """Of the first that reached a process which is never killed, before any fault."""
    good = (each for each in history.of["delivered"] if (each.code, each.target) == ("ok", 0))
    recalled = {each.block for each in history.of["recalled"]}
    end = min((each for each in good if each.block not in recalled), key=lambda each: each.at)
    sent, arrived, released = (
        next(each for each in history.of[kind] if each.block == end.block)
        for kind in ("sent", "arrived", "released")
    )
    whole = block_rules.a_block_is_whole_until_its_release_and_names_its_sender
    yield whole, *_changed(released, whole=False)
    for lie in ({"whole": False}, {"life": 1}, {"address": ""}, {"size_bytes": 3}, {"block": 0}):
        yield whole, *_changed(arrived, **lie)
    yield block_rules.no_block_is_repeated_or_out_of_order, arrived, [arrived] * 2
    yield block_rules.a_blocks_outcome_is_true, arrived, []
    for code in block_rules.NEVER_ARRIVES:
        yield block_rules.a_blocks_outcome_is_true, *_changed(end, code=code)
    for code in (*block_rules.NEVER_ARRIVES, "peer_restarted"):
        yield block_rules.every_block_ends_and_fails_only_for_a_cause, *_changed(end, code=code)
    survivors = next(each for each in history.of["delivered"] if each.life in history.survivors)
    yield block_rules.every_block_ends_and_fails_only_for_a_cause, survivors, []
    yield block_rules.no_block_fails_within_its_deadline, *_changed(end, code="peer_failed")
    for forgery in _unexplained_failures(end, end.deadline):
        yield block_rules.no_block_fails_within_its_deadline, *forgery
    first_at = min(each.at for each in history.of["sent"])
    early = _changed(end, code="peer_failed", at=first_at + end.deadline - 0.1)
    yield block_rules.every_block_ends_and_fails_only_for_a_cause, *early
    late = [*_changed(sent, at=-30)[1], _outage(end.target, "stop", -30, end.deadline - 29)]
    yield block_rules.no_block_waits_past_its_deadline, sent, late


def of_everything(history: History) -> list[tuple]:
    parts = of_transfers, of_the_rest, _of_streams, _of_blocks
    return [forgery for part in parts for forgery in part(history)]


def missed(history: History, every_rule: tuple, forgeries: list[tuple]) -> list[str]:
    """A forgery is caught if its rule objects more than it did. Every rule must have one."""
    before = {rule: len(list(rule(history))) for rule in every_rule}
    found = [f"{rule.__name__} has no forgery" for rule in set(before) - {f[0] for f in forgeries}]
    for rule, record, forged in forgeries:
        at = next(at for at, each in enumerate(history.records) if each is record)
        records = history.records[:at] + forged + history.records[at:][1:]
        if len(list(rule(History(records)))) <= before[rule]:
            found.append(f"{rule.__name__} misses {forged} in place of {record}")
    return found
