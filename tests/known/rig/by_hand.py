"""Processes of by_hand.cpp, for scenarios in which cards gain and lose their addresses."""

import os
import subprocess
from time import sleep

from rig import BUILD, inside

_HERE = os.path.dirname(os.path.abspath(__file__))
_COMPILE = ["c++", "-std=c++20", f"-I{_HERE}/../../../include", f"{_HERE}/by_hand.cpp"]
_LINK = ["-o", "../by_hand", f"-L{BUILD}", f"-Wl,-rpath,{BUILD}", "-lstile", "-pthread"]
if subprocess.run(_COMPILE + _LINK, check=False).returncode:
    raise ImportError("by_hand.cpp does not compile")


class ByHand:
    """An origin if it is given a peer, and otherwise a target."""

    def __init__(self, host, peer=None):
        command = ["../by_hand", *([peer.address, peer.key] if peer else [])]
        self.process = subprocess.Popen(
            inside(host) + command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.address, self.key = self.process.stdout.readline().split()

    def ask(self, line):
        print(line, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        if not answer:
            raise RuntimeError(f"no answer to: {line}")
        return answer.strip()

    def work(self, adds, between):
        """Adds that set the scene, and so must succeed."""
        for _ in range(adds):
            if (outcome := self.ask("add")) != "ok":
                raise RuntimeError(f"an add gave {outcome} before the trigger")
            sleep(between)

    def kill(self):
        self.process.kill()
        self.process.wait()
