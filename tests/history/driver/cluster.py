"""The client processes, and the driver's own record of what it did to them."""

import contextlib
import json
import os
import select
import signal
import subprocess
import time
from pathlib import Path

from .network import NODES, address, inside

PATIENCE_S = 60


class Cluster:
    def __init__(self, command, directory):
        self._command = [*command, "--directory", str(directory)]
        self._directory = directory
        self._log = open(directory / "driver.jsonl", "w", buffering=1)
        self._lives = 0
        self._running = {}

    def record(self, is_a, **fields):
        print(json.dumps({"is_a": is_a, "at_ns": time.monotonic_ns(), **fields}), file=self._log)

    def start(self, node, ports=None):
        self._lives += 1
        self.record("start", node=node, life=self._lives)
        with open(self._directory / f"life-{self._lives}.stderr", "w") as stderr:
            process = subprocess.Popen(
                self._command_for(node, address(node, ports)),
                stdout=subprocess.PIPE,
                stderr=stderr,
            )
        self._running[node] = (self._lives, process)

    @contextlib.contextmanager
    def neighbour(self, node, its_address):
        """Another member of the cluster, on the same host as `node`. It has no history."""
        command = [*self._command_for(node, its_address), "--neighbour"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                process.stdout.readline()
                yield
            finally:
                process.terminate()
        self.record("neighbour_end", status=process.returncode)

    def announce(self, name, value):
        """Leaves a file where the clients look for it."""
        draft = self._directory / "announcement.draft"
        draft.write_text(str(value))
        draft.rename(self._directory / name)

    def _command_for(self, node, own_address):
        identity = ["--node", str(node), "--life", str(self._lives)]
        addresses = [own_address if each == node else address(each) for each in NODES]
        return [*inside(node), *self._command, *identity, *addresses]

    def await_work(self, node):
        """Returns once the node has had an answer from a peer, or clearly never will."""
        life, process = self._running[node]
        history = self._directory / f"life-{life}.jsonl"
        self._await(process, lambda: history.exists() and b'"code":"ok"' in history.read_bytes())

    def await_hauls(self, node, per_second):
        """Returns once the node's convoy completes blocks at that rate, or clearly never will."""
        life, process = self._running[node]
        moments = []
        with open(self._directory / f"life-{life}.jsonl", "rb") as history:
            history.seek(0, os.SEEK_END)

            def is_moving():
                now = time.monotonic()
                moments.extend([now] * history.read().count(b'"hauled":true'))
                return len(moments) >= per_second and now - moments[-per_second] < 1

            self._await(process, is_moving)

    @contextlib.contextmanager
    def following(self, node, is_a):
        """Gives a function that returns the node's records of that kind, from now on."""
        records, rest = [], b""
        with open(self._directory / f"life-{self._running[node][0]}.jsonl", "rb") as history:
            history.seek(0, os.SEEK_END)

            def so_far():
                nonlocal rest
                *lines, rest = (rest + history.read()).split(b"\n")
                start = f'{{"is_a":"{is_a}"'.encode()
                records.extend(json.loads(line) for line in lines if line.startswith(start))
                return records

            yield so_far

    def busiest_thread(self, node):
        """Gives a function: the longest that any one of its threads has run from now on."""

        def by_thread():
            times = {}
            for file in Path(f"/proc/{self._running[node][1].pid}").glob("task/*/schedstat"):
                with contextlib.suppress(OSError):
                    times[file] = int(file.read_text().split()[0])
            return times

        def since():
            return max((ran - before.get(file, 0) for file, ran in by_thread().items()), default=0)

        before = by_thread()
        return since

    def stop(self, node):
        _, process = self._running[node]
        process.send_signal(signal.SIGSTOP)
        if process.returncode is None:
            os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, node):
        self._running[node][1].send_signal(signal.SIGCONT)

    def kill(self, node):
        self._end(node, signal.SIGKILL, "killed")

    def dismiss(self, node):
        """For a Python client, which then exits with work outstanding."""
        self._end(node, signal.SIGUSR1, "dismissed")

    def all_alive(self):
        return all(process.poll() is None for _, process in self._running.values())

    def measure(self):
        for life, process in self._running.values():
            if process.poll() is not None:
                continue
            proc = Path(f"/proc/{process.pid}")
            status = dict(line.split(":", 1) for line in (proc / "status").read_text().splitlines())
            self.record(
                "usage",
                life=life,
                memory_kib=int(status.get("RssAnon", "0").split()[0]),
                threads=int(status["Threads"]),
                descriptors=len(os.listdir(proc / "fd")),
            )

    def finish(self):
        """Every origin drains while every target still serves. Then they all exit."""
        for _, process in self._running.values():
            process.terminate()
        deadline = time.monotonic() + PATIENCE_S
        for _, process in self._running.values():
            select.select([process.stdout], [], [], max(0, deadline - time.monotonic()))
        for node in list(self._running):
            self._end(node, signal.SIGTERM, "finished")

    def _end(self, node, how, intent):
        life, process = self._running.pop(node)
        since_ns = time.monotonic_ns()
        process.send_signal(how)
        if not self._await(process, lambda: False):
            process.kill()
        self.record("end", life=life, since_ns=since_ns, intent=intent, status=process.wait())
        process.stdout.close()

    @staticmethod
    def _await(process, condition):
        deadline = time.monotonic() + PATIENCE_S / 3
        while process.poll() is None and not condition():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.002)
        return True
