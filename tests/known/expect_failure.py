"""Runs the reproducer of an open bug, and says what came of it in words that the gate lists.

    expect_failure.py FOLDER/run.sh BUILD_DIR

A reproducer exits with 1 if the bug showed, 0 if the promise held, and 2 if it could not set the
scene. None of those fails the gate. Anything else does, and so does a 1 with no verdict in its last
line, as from a script that has crashed.
"""

import os
import re
import subprocess
import sys

SKIPPED = 77
VERDICT = re.compile(r"^(BROKEN|BUG)\b")


def main(command):
    if os.geteuid() != 0:
        print("Skipped: it needs root, for network namespaces")
        return SKIPPED
    done = subprocess.run(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        check=False,
    )
    print(done.stdout)
    last_line = "".join(done.stdout.strip().splitlines()[-1:])
    if done.returncode == 1 and VERDICT.match(last_line):
        print(f"Known issue: still fails. {last_line}")
    elif done.returncode == 0:
        print(f"Known issue: did not show this time. {last_line}")
    elif done.returncode == 2 and last_line.startswith("HARNESS"):
        print(f"Not judged: {last_line}")
    else:
        print(f"The reproducer is broken: it ended with {done.returncode} and no verdict.")
        return 1
    return SKIPPED


sys.exit(main(sys.argv[1:]))
