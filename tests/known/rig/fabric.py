"""An origin that uses the libfabric provider (fabric.c), and targets whose memory can be read."""

import os
import struct
import subprocess
from time import sleep

from rig import BUILD, FALLBACK, LANES, inside, now

BLOCK_BYTES = 4096
_BLOCK = 1 << 30
_COUNTER = _BLOCK + BLOCK_BYTES
_SPARE = _COUNTER + BLOCK_BYTES
_FILL = 7


def _start(host, command, env=None):
    process = subprocess.Popen(
        inside(host) + command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env
    )
    if process.stdout.readline() != "ready\n":
        raise RuntimeError(f"{command[0]} did not start")
    return process


class Target:
    """A process of node.c, with a first lane and a port for the others."""

    def __init__(self, name, host, first, port):
        later = [f"{'+' * (n == FALLBACK)}10.{n}.0.{host + 1}:{port}" for n in LANES[1:]]
        self.lanes = [first, *later]
        self.address = ",".join(self.lanes)
        self.process = _start(host, ["../node", name, "1", self.address])
        self.memory = os.open(f"mem.{name}.1", os.O_RDONLY)
        self.key = self._word(0)

    def _word(self, offset):
        return struct.unpack("Q", os.pread(self.memory, 8, offset))[0]

    def counter(self):
        return self._word(_COUNTER)

    def has_block(self):
        return os.pread(self.memory, BLOCK_BYTES, _BLOCK).count(_FILL) == BLOCK_BYTES

    def kill(self):
        self.process.kill()
        self.process.wait()


class Origin:
    def __init__(self, host):
        source = os.path.join(os.path.dirname(__file__), "fabric.c")
        subprocess.check_call(["cc", "-O1", source, "-o", "fabric", "-lfabric"])
        with open(os.open("key", os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
            print("010203" + "00" * 29, file=file)  # As in node.c.
        with open("origin.toml", "w") as file:
            print('key_file = "key"', file=file)
            for n in LANES:
                print(f'[[lane]]\nlisten = "10.{n}.0.{host + 1}:0"', file=file)
                print(f"fallback = {str(n == FALLBACK).lower()}", file=file)
        env = dict(os.environ, FI_PROVIDER_PATH=BUILD, FI_STILE_CONFIG="origin.toml")
        self.process = _start(host, ["./fabric"], env)

    def ask(self, line):
        print(line, file=self.process.stdin, flush=True)
        if not (answer := self.process.stdout.readline()):
            raise RuntimeError(f"the origin did not answer: {line}")
        return answer.strip()

    def insert(self, address):
        return self.ask(f"insert {address}")

    def write(self, index, target, expect="ok"):
        """A small write beside the block, whose outcome is read."""
        self.ask(f"write {index} {target.key} {_SPARE} 8 1")
        if (outcome := self.ask("wait 1")) != f"write={expect}":
            raise RuntimeError(f"{outcome}, where {expect} was expected")

    def block(self, index, target):
        self.ask(f"write {index} {target.key} {_BLOCK} {BLOCK_BYTES} {_FILL}")

    def fenced_add(self, index, target):
        self.ask(f"add {index} {target.key} {_COUNTER}")

    def timed_add(self, index, target):
        """The seconds until a fenced add lands, or 3 if it does not."""
        before, began = target.counter(), now()
        self.fenced_add(index, target)
        while target.counter() == before and now() < began + 3:
            sleep(0.001)
        return round(now() - began, 2)
