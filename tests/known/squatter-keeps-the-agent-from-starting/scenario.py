"""While the agent is down, another user makes and locks a file at its region's path in /dev/shm.

In the control nobody does.
"""

import subprocess
import sys

from rig import BUILD, CONTROL, give_up, sh, verdict

PATH = "/dev/shm/stile-0.region"  # Root's default.
SQUAT = """
import fcntl, os, signal, sys
os.setgid(65534)
os.setuid(65534)
fcntl.lockf(os.open(sys.argv[1], os.O_RDWR | os.O_CREAT | os.O_EXCL), fcntl.LOCK_EX)
print("taken", flush=True)
signal.pause()
"""


def speaks(*command):
    return subprocess.Popen(command, stdout=subprocess.PIPE).stdout.readline()


sh("mount -t tmpfs -o mode=1777,size=16m rig /dev/shm")
if not CONTROL and not speaks(sys.executable, "-c", SQUAT, PATH):
    give_up("cannot become another user")
flags = ["--region-file", PATH, "--region-size", "1MiB", "--control-socket", "control"]
started = speaks(f"{BUILD}/stile", "agent", *flags)
verdict(not started, f"the agent {'started' if started else 'could not start'}")
