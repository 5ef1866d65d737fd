"""Forgeries of the machine. A busy one may leave time unjudged, and must never make a run pass."""

import math
from dataclasses import replace

from checker import memory, outcomes, verdict
from checker.history import MS, Record
from checker.verdict import FAILED, PASSED, SKIPPED

from .contents import a_put_lands_after_revoke
from .errors import a_peer_fails_with_no_fault_at_all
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


def _calms(*calms):
    """Each is the share in which the thread ran, and the ms for which a probe stood still."""

    def machine(f):
        step = f.step("probe", lambda step: step.stream.target == 0 and step.issue.step > 10)
        start_ns = step.issue.at_ns
        f.set(step.done, at_ns=start_ns + max(ms for _, ms in calms) * MS)
        f.set(f.history, streams={**f.history.streams, "calm": replace(step.stream, steps=[step])})
        records = [
            Record({"node": 0, "at_least": [start_ns, start_ns + ms * MS], "ran_ns": ran * ms * MS})
            for ran, ms in calms
        ]
        f.set(f.history, records={**f.history.records, "fault": [], "calm": records})

    return machine


def wrong_verdicts(f):
    """Each case is a machine, what happened on it, and the exit status that this must come to."""
    idle, stolen = (lambda f: None), _steal_everything
    busy, starved = (lambda f: _starve_one_node(f, 0.09)), (lambda f: _starve_one_node(f, 0.11))
    late, wrong = an_endpoint_waits_on_though_its_peer_has_restarted, a_put_lands_after_revoke
    fitted, light, heavy = _calms((0.81, 390)), _calms((0.79, 390)), _calms((0.81, 410))
    hasty = a_peer_fails_with_no_fault_at_all
    rules = {
        None: memory.a_consumed_slot_stays_blank,
        late: outcomes.meeting_the_replacement_ends_the_wait,
        hasty: outcomes.peer_failed_takes_two_seconds_without_a_lane,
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
        "a crowd fits the machine": (fitted, None, [], PASSED),
        "a crowd fits in one calm of two": (_calms((1, 410), (1, 390)), None, [], PASSED),
        "a crowd leaves time to spare": (light, None, [], SKIPPED),
        "a crowd is too heavy": (heavy, None, [], SKIPPED),
        "a crowd that fits is late": (fitted, late, [], FAILED),
        "too heavy a crowd is late": (heavy, late, [], SKIPPED),
        "too heavy a crowd is wrong": (heavy, wrong, [], FAILED),
        "too heavy a crowd blames a peer": (heavy, hasty, [], FAILED),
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
