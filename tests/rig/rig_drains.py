"""For scenes of drains: agents and other programs on the rig's hosts."""

import sys
from pathlib import Path
from subprocess import PIPE, Popen

from rig import inside, sh

STILE = f"{sys.argv[1]}/stile"


def start(host, *command):
    return Popen([*inside(host), *command], stdin=PIPE, stdout=PIPE, text=True)


def write_settings():
    """A key, and node.toml with a lane on each card at port 7000."""
    sh(f"{STILE} keygen key")
    lanes = (f'[[lane]]\nlisten = "%l{n}:7000"\nfallback = {str(n == 3).lower()}' for n in range(4))
    Path("node.toml").write_text("\n".join(['key_file = "key"', *lanes]))


def start_agent(flags):
    """On host 0. Gives its process, its address and its region's handle."""
    flags += " --region-file region --control-socket control --log-level off"
    agent = start(0, STILE, "agent", *flags.split())
    return agent, *(agent.stdout.readline().strip().partition("=")[2] for _ in range(2))


def drain(limit, socket="control"):
    return Popen([STILE, "drain", "--for", limit, "-s", socket], stderr=PIPE, text=True)
