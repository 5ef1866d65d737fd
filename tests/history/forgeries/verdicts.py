"""Forgeries of the machine. A busy one may leave time unjudged, and must never make a run pass."""

import math

from checker import memory, outcomes, verdict
from checker.verdict import FAILED, PASSED, SKIPPED

from .contents import a_put_lands_after_revoke
from .errors import an_endpoint_waits_on_though_its_peer_has_restarted


def _starve_one_node(f, share):
    """Only after its death, in time that no rule looks at. The mean is a quarter of that."""
    life = f.history.lives[1]
    end_ns = life.end.at_ns
    extra_ns = int((end_ns - life.start.at_ns) * share / (1 - share))
    f.set(life, gaps=[(end_ns, end_ns + extra_ns)])
    f.set(life.end, at_ns=end_ns + extra_ns)


def _steal_everything(f):
    for life in f.history.lives.values():
        f.set(life, stolen=[(0, math.inf)])


def wrong_verdicts(f):
    """Each case is a machine, what happened on it, and the exit status that this must come to."""
    idle, stolen = (lambda f: None), _steal_everything
    busy, starved = (lambda f: _starve_one_node(f, 0.09)), (lambda f: _starve_one_node(f, 0.11))
    late, wrong = an_endpoint_waits_on_though_its_peer_has_restarted, a_put_lands_after_revoke
    rules = {
        None: memory.a_consumed_slot_stays_blank,
        late: outcomes.meeting_the_replacement_ends_the_wait,
        wrong: memory.revoked_memory_is_never_touched,
    }
    cases = {
        "9% of one node is excused": (busy, None, [], PASSED),
        "11% of one node is excused": (starved, None, [], SKIPPED),
        "a busy run misses a case": (busy, None, ["a case"], FAILED),
        "a starved run misses a case": (starved, None, ["a case"], SKIPPED),
        "a starved run is late even so": (starved, late, [], FAILED),
        "a starved run is wrong": (starved, wrong, [], FAILED),
        "time is stolen, to no effect": (stolen, None, [], PASSED),
        "an idle run is late": (idle, late, [], FAILED),
        "a run is late in stolen time": (stolen, late, [], SKIPPED),
        "a run is wrong in stolen time": (stolen, wrong, [], FAILED),
    }
    for story, (machine, forgery, unexercised, expected) in cases.items():
        f.set(f.history, records={**f.history.records, "untimed": []})
        for life in f.history.lives.values():
            f.set(life, gaps=[], stolen=[])
        if forgery:
            forgery(f)
        machine(f)
        findings = verdict.judge(f.history, [rules[forgery]])
        status, why = verdict.conclude(f.history, findings, unexercised)
        if status != expected or (status == SKIPPED) != str(why).startswith("Not judged: "):
            yield f"if {story}, the verdict is {status}: {why}"
        f.restore()
