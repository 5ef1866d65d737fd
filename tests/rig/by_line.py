"""Nodes that use the Python package alone. Each evaluates a line, and answers with a line."""

import json
import resource
import signal
import struct
import subprocess
import sys
import time

MARK = 777


class Remote:
    """A node on one of the rig's hosts, with a lane on each card at the ports from `port` on."""

    def __init__(self, host, port=7000):
        from rig import inside

        self.process = subprocess.Popen(
            [*inside(host), sys.executable, "-B", __file__, str(port)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.address, self.handle = self.receive()

    def send(self, line):
        print(line, file=self.process.stdin, flush=True)

    def receive(self):
        return json.loads(self.process.stdout.readline())

    def __call__(self, line):
        self.send(line)
        return self.receive()

    def begin(self, peer, endpoints=1):
        self(f"connect({peer.address!r}, {peer.handle!r}, {endpoints})")
        for _ in range(10):
            assert self("add()") == ["ok"]
            time.sleep(0.02)

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(0.1)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


def serve(port):
    import stile

    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    lanes = [stile.Lane(f"%l{at}:{port and port + at}", "", at == 3) for at in range(4)]
    node = stile.Node(stile.Config(lanes=lanes, key=stile.ClusterKey(b"k" * 32)))
    memory = bytearray(16)
    region = node.register(memory)
    peers = []

    def connect(address, handle, count):
        peers.extend((node.connect(address), stile.RegionHandle.parse(handle)) for _ in range(count))

    def each(issue):
        """The different outcomes of one operation on every endpoint."""
        outcomes, operations = set(), []
        for peer in peers:
            try:
                operations.append(issue(*peer))
            except stile.Error as error:
                outcomes.add(type(error).__name__)
        for operation in operations:
            try:
                operation.wait(20)
                outcomes.add("ok")
            except stile.Error as error:
                outcomes.add(type(error).__name__)
        return sorted(outcomes)

    words = {
        "connect": connect,
        "add": lambda: each(lambda endpoint, handle: endpoint.fetch_add(handle.at(0), 1)),
        "mark": lambda: each(lambda endpoint, handle: endpoint.swap(handle.at(8), MARK)),
        "reset": lambda: each(lambda endpoint, _: endpoint.reset()),
        "is_marked": lambda: struct.unpack_from("Q", memory, 8)[0] == MARK,
    }
    print(json.dumps([str(node.address), str(region.handle)]), flush=True)
    for line in sys.stdin:
        print(json.dumps(eval(line, words)), flush=True)


if __name__ == "__main__":
    serve(int(sys.argv[1]))
