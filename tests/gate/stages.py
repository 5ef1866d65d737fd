"""Which tests may share the machine. CTest does the scheduling, a stage at a time.

It can only schedule what is in one tree, so each stage gets a tree of its own, which lists that
stage's tests from every build. A test chooses its stage by a label.
"""

import json
import os
import shlex
import subprocess
from dataclasses import dataclass

import isolation
import order
import pinning

# Each has as many cores to itself as its PROCESSORS says. What they record is forged later.
HISTORY = "history"
# They mostly wait for a deadline, and must wake on time: only each other is running.
TIMED = "timed"
# They wait for events and not for clocks, so they may fill every core.
UNTIMED = "untimed"
# Scenes of many endpoints, most of which show bugs that are still open. Some judge time.
KNOWN = "known"
STAGES = (HISTORY, TIMED, UNTIMED, KNOWN)

# These untimed tests read only a simulated clock, so they take the cycles that the others leave.
SIMULATED = ("sim.", "protocol.")
ON_SPARE_CYCLES = ("chrt", "--idle", "0")

# A failure's reason, and a skip's, come at the end of its output.
KEEP_THE_END = ("--test-output-truncation", "head", "--test-output-size-passed", "4096")


@dataclass
class Test:
    name: str
    command: list
    properties: dict
    needs_a_history: bool
    needs_the_network: bool = False

    @property
    def stage(self):
        return next((each for each in STAGES if each in self.properties.get("LABELS", [])), UNTIMED)

    @property
    def is_simulated(self):
        return self.stage == UNTIMED and self.name.startswith(SIMULATED)

    @property
    def is_quick(self):
        return self.stage == UNTIMED and not self.needs_a_history


def list_tests(build, selection):
    """Those of build-asan/ have " (asan)" after their names, and so on."""
    listing = ["ctest", "--test-dir", build, "--show-only=json-v1", *selection]
    preset = build.name.partition("-")[2]
    for test in json.loads(subprocess.check_output(listing))["tests"]:
        properties = {each["name"]: each["value"] for each in test["properties"]}
        needs_a_history = "FIXTURES_REQUIRED" in properties
        # The order of the stages sees to these.
        for name in ("FIXTURES_SETUP", "FIXTURES_REQUIRED", "DEPENDS"):
            properties.pop(name, None)
        # There is no command if the program was not found, and then the test must fail.
        command = test.get("command", ["program-not-found"])
        name = test["name"] + (f" ({preset})" if preset else "")
        yield Test(name, command, properties, needs_a_history)


def from_command(command):
    """A command that runs tests of its own. It goes with the last stage, which is short of work."""
    properties = {"LABELS": [KNOWN], "PROCESSORS": 4, "WORKING_DIRECTORY": os.getcwd()}
    return Test(command, shlex.split(command), properties, False, needs_the_network=True)


def _quoted(value):
    text = ";".join(map(str, value)) if isinstance(value, list) else str(value)
    return f"[==[{text}]==]"


def run(tests, folder, cores, ctest_arguments, wrapper=()):
    """Returns the path of CTest's report."""
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "CTestTestfile.cmake", "w") as file:
        for rank, test in enumerate(sorted(tests, key=order.place)):
            if test.stage == HISTORY:
                test.command = [*pinning.WRAPPER, *test.command]
                test.properties["RESOURCE_GROUPS"] = pinning.claim(test.properties["PROCESSORS"])
            else:
                if not test.needs_the_network:
                    test.command = [*isolation.wrapper(), *test.command]
                test.properties["COST"] = len(tests) - rank
            name = _quoted(test.name)
            properties = (f"{key} {_quoted(value)}" for key, value in test.properties.items())
            print(f"add_test({name} {' '.join(map(_quoted, test.command))})", file=file)
            print(f"set_tests_properties({name} PROPERTIES {' '.join(properties)})", file=file)
    report = (folder / "report.xml").resolve()
    report.unlink(missing_ok=True)
    ctest = [*wrapper, "ctest", "--test-dir", folder, "--parallel", str(cores)]
    ctest += ["--output-on-failure", "--resource-spec-file", pinning.describe_machine(folder)]
    subprocess.run([*ctest, "--output-junit", report, *KEEP_THE_END, *ctest_arguments], check=False)
    return report
