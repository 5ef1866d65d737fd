"""What the tests share: patience, other processes, and programs run to their end."""

import contextlib
import itertools
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import textwrap
import time
from pathlib import Path

import numpy as np

ROOT = Path(__file__).resolve().parents[3]
PATIENCE_S = 60  # Only a test that fails waits this long.
MIB = 1 << 20


def noise(size_bytes, seed=0):
    return np.frombuffer(bytearray(np.random.default_rng(seed).bytes(size_bytes)), np.uint8)


def private_host():
    """A loopback address on which no other test will take a port that we have let go."""
    draw = random.SystemRandom()
    return f"127.{draw.randint(16, 254)}.{draw.randint(0, 255)}.{draw.randint(1, 254)}"


def eventually(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.001)
    return result


def run_program(source, stderr=""):
    """Runs Python source in a new interpreter, and returns its output.

    It must succeed, and all of its standard error must match the pattern `stderr`.
    """
    result = subprocess.run(
        [sys.executable, "-X", "dev", "-c", textwrap.dedent(source)],
        capture_output=True,
        text=True,
        timeout=2 * PATIENCE_S,
        check=False,
    )
    # In this mode asyncio remarks on any step of 100 ms, which a wait for a core can make.
    errors = re.sub(r"(?m)^Executing <.*> took [\d.]+ seconds\n", "", result.stderr)
    assert result.returncode == 0 and re.fullmatch(stderr, errors), result.stderr
    return result.stdout


def unheard(code):
    """A pattern for the line that reports operations which failed with `code`, unseen."""
    return rf"\d+ operation\(s\) to \S+ failed, and nobody waited for them: {code}: .*\n"


class StillOpen(Exception):
    """A test that is expected to fail has seen its bug, and not some other trouble."""


class Interrupt(Exception):
    """Not a KeyboardInterrupt: a handler may raise anything."""


def interrupt(*_):
    raise Interrupt


def at_every_step(call, intrude, returns_too=False):
    """Makes the call again and again, yielding after each, and intrudes one step later each time.

    The steps are where Python runs signal handlers: as a function begins, and after one in C.
    With `returns_too`, also as one in Python returns to the package, which it does for some calls.
    """
    for step in itertools.count():
        steps = itertools.count()

        def count(frame, event, argument):
            if event == "return":
                is_a_step = returns_too and frame.f_back.f_globals["__name__"].startswith("stile")
            else:
                is_a_step = event in ("call", "c_return") and argument is not sys.setprofile
            if is_a_step and next(steps) == step:
                intrude()

        with contextlib.suppress(Interrupt):
            try:
                sys.setprofile(count)
                call()
            finally:
                sys.setprofile(None)
        yield
        if next(steps) <= step:
            return


class Remote:
    """An instance of `kind` in a process of its own. Its methods are called through this."""

    def __init__(self, kind, *arguments):
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._process = context.Process(target=_serve, args=(theirs, kind, arguments), daemon=True)
        self._process.start()
        theirs.close()
        self._answer()

    def __getattr__(self, method):
        def call(*arguments):
            self._pipe.send((method, arguments))
            return self._answer()

        return call

    def freeze(self):
        os.kill(self._process.pid, signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)

    def thaw(self):
        os.kill(self._process.pid, signal.SIGCONT)

    def kill(self):
        self._process.kill()
        self._process.join()

    def _answer(self):
        assert self._pipe.poll(PATIENCE_S)
        return self._pipe.recv()


def _serve(pipe, kind, arguments):
    instance = kind(*arguments)
    pipe.send(None)
    while True:
        method, arguments = pipe.recv()
        pipe.send(getattr(instance, method)(*arguments))


def ip(command):
    subprocess.run(["ip", *command.split()], check=True)
