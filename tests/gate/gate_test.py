"""The runner is run on tests that are shell commands, by the real CTest."""

import os
import socket
import subprocess
import sys
from pathlib import Path

import isolation
import order
import pytest
import stages
import verdict
from verdict import Outcome, Status

HISTORY = "LABELS history PROCESSORS 8"
FORK = "node.Fork.AChildCanStartANodeOfItsOwn"


@pytest.fixture
def gate(tmp_path):
    def run(builds, *arguments):
        for build, tests in builds.items():
            (tmp_path / build).mkdir()
            (tmp_path / build / "CTestTestfile.cmake").write_text("\n".join(tests))
        command = [sys.executable, "-B", Path(__file__).parent, *arguments]
        command += [f"--build={build}" for build in builds]
        return subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)

    return run


def shell(name, script, properties=""):
    return (
        f"add_test({name} sh -c [[{script}]])\n"
        f"set_tests_properties({name} PROPERTIES SKIP_RETURN_CODE 77 {properties})"
    )


def test_a_failure_in_any_stage_of_any_build_fails_the_run_and_is_named(gate):
    sound = [shell("a", "true", "LABELS timed"), shell("b", "true")]
    broken = [shell("a", "echo why; false", "LABELS timed"), shell("b", "true")]
    done = gate({"build": sound, "build-asan": broken})
    assert done.returncode == 1
    assert "FAILED a (asan)\n  | why\n" in done.stdout
    assert done.stdout.endswith("3 passed, 1 failed, 0 skipped\n")


def test_the_last_lines_name_each_failure_with_its_first_complaint(gate):
    script = "seq 50; echo a.cpp:7: Failure; echo Expected: 1; seq 500; false"
    lines = gate({"build": [shell("a", script), shell("b", "echo why; false")]}).stdout.splitlines()
    assert lines[-3].startswith("  a: a.cpp:7: Failure Expected: 1")
    assert lines[-2] == "  b: why"


def test_wide_tests_start_first_then_long_ones_and_then_the_suites_are_mixed():
    tests = [stages.Test(f"{suite}.{n}", [], {}, False) for suite in "ab" for n in range(50)]
    tests += [stages.Test("sim.a", [], {}, False), stages.Test("c.a", [], {"PROCESSORS": 2}, False)]
    names = [test.name for test in sorted(tests, key=order.place)]
    assert names[:2] == ["c.a", "sim.a"]
    assert 15 < sum(name.startswith("a.") for name in names[2:52]) < 35


def test_a_missing_program_is_a_failure_and_no_skip(gate):
    done = gate({"build": ["add_test(a no-such-program)"]})
    assert done.returncode == 1
    assert done.stdout.endswith("0 passed, 1 failed, 0 skipped\n")


def test_a_run_that_selects_nothing_fails(gate):
    assert gate({"build": [shell("a", "true")]}, "-R", "b").returncode == 1


def test_so_does_one_in_which_a_build_has_no_tests(gate):
    assert gate({"build": [shell("a", "true")], "build-asan": []}).returncode == 1


def test_and_one_in_which_two_tests_have_one_name(gate):
    assert gate({"build": [shell("a", "false"), shell("a", "true")]}).returncode == 1


def test_histories_that_run_together_share_no_core(gate):
    """Each takes a lock for every core that it may use."""
    script = f"""{sys.executable} -c 'if True:
        import fcntl, os, time
        locks = [open(f"core{{core}}", "w") for core in os.sched_getaffinity(0)]
        assert len(locks) >= {min(8, len(os.sched_getaffinity(0)))}
        for lock in locks: fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        time.sleep(0.3)'"""
    tests = [shell(name, script, HISTORY) for name in "abcde"]
    assert gate({"build": tests}).returncode == 0


@pytest.mark.skipif(not isolation.wrapper(), reason="needs root")
def test_a_test_has_a_working_loopback_and_none_of_anothers_ports(gate):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        script = f"""{sys.executable} -c 'if True:
            import socket
            place = ("127.0.0.1", {taken.getsockname()[1]})
            with socket.create_server(place): socket.create_connection(place)'"""
        assert gate({"build": [shell("a", script)]}).returncode == 0


def test_the_command_beside_the_tests_counts_as_one(gate):
    done = gate({"build": [shell("a", "true")]}, "--beside", "false")
    assert done.returncode == 1
    assert "FAILED false" in done.stdout


def test_simulated_tests_take_only_spare_cycles_and_count_as_any_other(gate):
    script = "chrt -p $$ | grep SCHED_IDLE"
    done = gate({"build": [shell("sim.a", script), shell("sim.b", "false"), shell("c", script)]})
    assert "FAILED sim.b" in done.stdout and "FAILED c" in done.stdout
    assert done.stdout.endswith("1 passed, 2 failed, 0 skipped\n")


def test_each_further_command_counts_as_a_test(gate):
    done = gate({"build": [shell("a", "true")]}, "--also", "test -d build", "--also", "test -d no")
    assert done.returncode == 1
    assert "FAILED test -d no" in done.stdout
    assert done.stdout.endswith("2 passed, 1 failed, 0 skipped\n")


def test_properties_reach_the_test(gate):
    properties = 'ENVIRONMENT "A=1;B=2 3" PASS_REGULAR_EXPRESSION "1 2 3\\n"'
    properties += " FAIL_REGULAR_EXPRESSION x"
    tests = [
        shell("passes", "echo $A $B; false", properties),
        shell("lacks_the_text", "true", properties),
        shell("has_the_wrong_text", "echo $A $B; echo x", properties),
        shell("hangs", "sleep 10", "TIMEOUT 0.2"),
    ]
    assert gate({"build": tests}).stdout.endswith("1 passed, 3 failed, 0 skipped\n")


def test_stages_do_not_overlap(gate):
    tests = [
        shell("untimed", "test -e timed"),
        shell("timed", "test -e history && sleep 0.2 && touch timed", "LABELS timed"),
        shell("history", "sleep 0.2 && touch history", HISTORY),
    ]
    assert gate({"build": tests}).returncode == 0


def test_a_quick_run_takes_the_untimed_tests_and_counts_the_others(gate):
    tests = [
        shell("untimed", "true"),
        shell("timed", "false", "LABELS timed"),
        shell("history", "false", f"{HISTORY} FIXTURES_SETUP record"),
        shell("forgery", "false", "FIXTURES_REQUIRED record"),
    ]
    done = gate({"build": tests}, "--quick")
    assert done.returncode == 0
    assert "Left out, for ./dev test --all:\n  history tests: 2\n  timed tests: 1\n" in done.stdout
    assert done.stdout.endswith("1 passed, 0 failed, 0 skipped\n")


def test_a_quick_run_that_would_leave_out_every_test_fails(gate):
    assert gate({"build": [shell("a", "true", "LABELS timed")]}, "--quick").returncode == 1


def test_the_run_ends_with_what_was_skipped_or_not_judged_and_why(gate):
    tests = [
        shell("script", "seq 10000; echo Skipped: no root; exit 77"),
        shell("gtest", "echo a.cpp:1: Skipped; echo no cores", "SKIP_REGULAR_EXPRESSION Skipped"),
        shell("pytest", "echo 'SKIPPED [1] a.py:1: no torch'"),
        shell("mute", "exit 77"),
        shell("noisy", "echo Not judged: a noisy host; exit 77"),
    ]
    done = gate({"build": tests})
    assert done.returncode == 0
    assert done.stdout.endswith(
        "Skipped:\n  script: no root\n  gtest: no cores\n  pytest: no torch\n"
        "  mute: it gave no reason\n"
        "Not judged:\n  noisy: a noisy host\n"
        "1 passed, 0 failed, 4 skipped; 1 not judged\n"
    )


@pytest.mark.skipif(os.geteuid() != 0, reason="reproducers need root")
@pytest.mark.parametrize(
    ("script", "status", "listed"),
    [
        ("echo BROKEN: lost; exit 1", 0, "Expected to fail:\n  known.a: still fails. BROKEN: lost\n"),
        ("echo held", 0, "Expected to fail:\n  known.a: did not show this time. held\n"),
        ("echo held", 0, "1 skipped; 1 expected to fail; 1 of those did not show\n"),
        ("echo HARNESS: too slow; exit 2", 0, "1 skipped; 1 not judged\n"),
        ("echo HARNESS: too slow; exit 2", 0, "Not judged:\n  known.a: HARNESS: too slow\n"),
        ("echo Traceback; exit 1", 1, "FAILED known.a"),
        ("exit 2", 1, "FAILED known.a"),
        ("no-such-program", 1, "FAILED known.a"),
    ],
)
def test_an_open_bug_is_listed_and_fails_the_run_only_if_its_test_is_broken(
    gate, script, status, listed
):
    wrapper = Path(__file__).parent.parent / "known" / "expect_failure.py"
    test = shell("known.a", f"{sys.executable} -B {wrapper} sh -c '{script}'", "LABELS known")
    done = gate({"build": [test]}, "--strict")
    assert done.returncode == status
    assert listed in done.stdout


def test_a_known_issue_in_a_suite_is_listed_as_expected_to_fail_only_if_it_passes(gate):
    tests = [shell("a.KnownIssueShows", "true"), shell("a.KnownIssueIsBroken", "false")]
    done = gate({"build": [*tests, shell("a.Sound", "true")]}, "--strict")
    assert done.returncode == 1
    assert "FAILED a.KnownIssueIsBroken" in done.stdout
    assert "Expected to fail:\n  a.KnownIssueShows: still fails.\nSkipped" in done.stdout


def test_so_is_one_that_pytest_expects_to_fail(gate):
    done = gate({"build": [shell("a", "echo 'XFAIL a_test.py::test_lost - why'")]}, "--strict")
    assert done.returncode == 0
    assert "Expected to fail:\n  a: still fails. test_lost\n" in done.stdout


@pytest.mark.parametrize(
    ("name", "output", "status"),
    [
        ("history.Any", "Not judged: a noisy host", 1),
        ("history.Any (asan)", "Not judged: a noisy host", 0),
        ("known.any", "Not judged: HARNESS: too slow", 0),
        ("history.Any", "Skipped: no root", 1),
        ("history.Any", "", 1),
        ("history.Any", "Known issue: still fails.", 1),
        (f"{FORK} (tsan)", "Skipped: TSan allows no new thread after a fork", 0),
        (f"{FORK} (tsan)", "Skipped: no root", 1),
        (FORK, "Skipped: TSan allows no new thread after a fork", 1),
    ],
)
def test_a_strict_run_forgives_only_a_noisy_host_and_the_expected_skips(name, output, status):
    assert verdict.report([Outcome(name, Status.SKIPPED, output)], strict=True) == status
