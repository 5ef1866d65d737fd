"""What a run of the tests has shown, and what it has not."""

import re
from dataclasses import dataclass
from enum import Enum
from xml.etree import ElementTree

CORES_FOR_EVERY_TEST = 32
# With that many, and root, nothing else may be skipped: a test's name, and its reason.
EXPECTED_SKIPS = [
    (r"node\.Fork\.AChildCanStartANodeOfItsOwn \(tsan\)", "TSan allows no new thread after a fork"),
    (r"node\.AnOverloadedNode\.\w+ \([at]san\)", "a sanitizer's heap keeps what is freed"),
    (r"inbox\.Truncation\.\w+SparesTheAgent \(tsan\)", "TSan cannot survive a fault in an atomic"),
    (r"registry\.RegistryOverTls\.\w+ShortOfMemory \([at]san\)", "a sanitizer ends a process"),
]
LINES_OF_A_FAILURE = 15

# The host was too noisy for a verdict on time. That is no fault of the code's, on any machine.
NOT_JUDGED = re.compile(r"^Not judged: (.*)", re.MULTILINE)
# But on a machine with that many cores, the release build's histories must have a verdict.
MUST_BE_JUDGED = re.compile(r"history\.\w+")
# As tests/known/expect_failure.py says it.
KNOWN_ISSUE = re.compile(r"^Known issue: (.*)", re.MULTILINE)
DID_NOT_SHOW = "did not show"
PYTEST_XFAIL = re.compile(r"^XFAIL \S*::(\S+)", re.MULTILINE)
# As a script says it, GoogleTest, and pytest, which skips parts of a test that passes.
SKIPPED = re.compile(r"^(?:Skipped: |.*:\d+: Skipped\n|SKIPPED \[\d+\] \S+ )(.*)", re.MULTILINE)

# How GoogleTest, a sanitizer, a linter, pytest, cmocka and a history begin to say what is wrong.
COMPLAINT = re.compile(
    r"^(?:.*: Failure$|SUMMARY: |.*: (?:runtime )?error: |E  |\[  ERROR|\s*FAILED |.*BROKEN)",
    re.MULTILINE,
)
WIDTH_OF_A_COMPLAINT = 300


class Status(Enum):
    PASSED = "passed"
    FAILED = "failed"
    SKIPPED = "skipped"


@dataclass
class Outcome:
    name: str
    status: Status
    output: str

    def complaint(self):
        """The first thing that went wrong, or else the last that was said, on one line."""
        if found := COMPLAINT.search(self.output):
            return " ".join(self.output[found.start() :].split())[:WIDTH_OF_A_COMPLAINT]
        return " ".join(self.output.split())[-WIDTH_OF_A_COMPLAINT:]

    def not_judged(self):
        return NOT_JUDGED.findall(self.output) if self.status is Status.SKIPPED else []

    def known_issues(self):
        if "KnownIssue" in self.name and self.status is Status.PASSED:
            return ["still fails."]  # Such a test passes only if it sees the bug.
        if self.status is Status.PASSED:
            return [f"still fails. {test}" for test in PYTEST_XFAIL.findall(self.output)]
        may_fail = self.name.startswith("known.") and self.status is Status.SKIPPED
        return KNOWN_ISSUE.findall(self.output) if may_fail else []

    def skips(self):
        if self.status is Status.FAILED:
            return []
        reasons = SKIPPED.findall(self.output)
        explained = reasons or self.not_judged() or self.known_issues()
        unexplained = self.status is Status.SKIPPED and not explained
        return ["it gave no reason"] if unexplained else reasons


def read_outcomes(report, names):
    """A test has failed if it is missing from CTest's report, or could not start."""
    cases = ElementTree.parse(report).iter("testcase") if report.exists() else []
    found = {case.get("name"): case for case in cases}
    for name in names:
        if (case := found.get(name)) is None:
            yield Outcome(name, Status.FAILED, "CTest did not run it.")
            continue
        status = Status.PASSED if case.get("status") == "run" else Status.FAILED
        if any(each.get("message").startswith("SKIP_") for each in case.iter("skipped")):
            status = Status.SKIPPED
        yield Outcome(name, status, case.findtext("system-out") or "")


def _is_expected(name, reason):
    return any(re.fullmatch(test, name) and why in reason for test, why in EXPECTED_SKIPS)


def _print_list(title, entries):
    print(f"{title}:" if entries else f"{title}: nothing.")
    for name, reason in entries:
        print(f"  {name}: {reason}")


def report(outcomes, strict):
    """Prints the end of the run, and returns an exit status."""
    failures = [each for each in outcomes if each.status is Status.FAILED]
    for failure in failures:
        last_lines = failure.output.splitlines()[-LINES_OF_A_FAILURE:]
        print(f"FAILED {failure.name}", *last_lines, sep="\n  | ")
    known = [(each.name, what) for each in outcomes for what in each.known_issues()]
    _print_list("Expected to fail", known)
    skips = [(each.name, reason) for each in outcomes for reason in each.skips()]
    _print_list("Skipped", skips)
    unjudged = [(each.name, why) for each in outcomes for why in each.not_judged()]
    _print_list("Not judged", unjudged)
    unexpected = [skip for skip in skips if strict and not _is_expected(*skip)]
    if unexpected:
        _print_list("FAILED, since a machine like this one must not skip", unexpected)
    lacking = [each for each in unjudged if strict and MUST_BE_JUDGED.fullmatch(each[0])]
    if lacking:
        _print_list("FAILED, since a machine like this one must judge", lacking)
    if failures:  # Again, for those who see only the end of a log.
        _print_list("Failed", [(each.name, each.complaint()) for each in failures])
    counts = {status: sum(each.status is status for each in outcomes) for status in Status}
    totals = ", ".join(f"{count} {status.value}" for status, count in counts.items())
    doubts = {
        "not judged": len(unjudged),
        "expected to fail": len(known),
        "of those did not show": sum(what.startswith(DID_NOT_SHOW) for _, what in known),
    }
    print(totals, *(f"{count} {what}" for what, count in doubts.items() if count), sep="; ")
    return 1 if failures or unexpected or lacking else 0
