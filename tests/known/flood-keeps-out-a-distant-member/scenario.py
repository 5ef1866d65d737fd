"""A stranger keeps 3,600 connections on each lane of an agent with 1,024 descriptors.

On each it replays an opening that a member once sent to a port of the stranger's.

A member makes first contact from the same address, as behind one NAT, over a round trip of 60 ms.
In the control there is no stranger.
"""

import asyncio
import contextlib
import multiprocessing
import resource
import select
import socket
import struct
import subprocess
from time import sleep

import stile
from rig import BUILD, CONTROL, sh, verdict


def flood(lanes, opening):
    poller, open_ones = select.epoll(), {}

    def dial(lane):
        sock = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        sock.connect_ex(lane)
        open_ones[sock.fileno()] = sock, lane
        poller.register(sock, select.EPOLLOUT)

    for lane in lanes * 3600:
        dial(lane)
    while True:
        for fd, events in poller.poll():
            if events == select.EPOLLOUT:
                with contextlib.suppress(OSError):
                    open_ones[fd][0].send(opening)
                poller.modify(fd, select.EPOLLRDHUP)
                continue
            sock, lane = open_ones.pop(fd)
            sock.close()
            dial(lane)


async def relay(listener, lane):
    async def carry(reader, writer):
        try:
            while data := await reader.read(1 << 16):
                await asyncio.sleep(0.03)
                writer.write(data)
        except OSError:
            pass
        writer.close()

    async def join(reader, writer):
        far_reader, far_writer = await asyncio.open_connection(*lane)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    await (await asyncio.start_server(join, sock=listener)).serve_forever()


resource.setrlimit(resource.RLIMIT_NOFILE, (16384, 16384))
sh(f"{BUILD}/stile keygen key")
command = ["prlimit", "--nofile=1024", f"{BUILD}/stile", "agent", "--key-file", "key"]
command += ["--region-file", "region", "--region-size", "1MiB", "--control-socket", "control"]
agent = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
said = dict(agent.stdout.readline().strip().split("=", 1) for _ in range(2))
lanes = [lane.lstrip("+").split(":") for lane in said["address"].partition("@")[0].split(",")]
lanes = [(host, int(port)) for host, port in lanes]
listeners = [socket.create_server(("127.0.0.1", 0)) for _ in lanes]
for pair in zip(listeners, lanes):
    multiprocessing.Process(target=lambda: asyncio.run(relay(*pair))).start()
with socket.create_server(("127.0.0.1", 0)) as old_port:
    ping = [f"{BUILD}/stile", "ping", "--key-file", "key", "%s:%d" % old_port.getsockname()]
    subprocess.Popen(ping, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    with old_port.accept()[0] as dialler:
        overheard = dialler.recv(40, socket.MSG_WAITALL)
if not CONTROL:
    multiprocessing.Process(target=flood, args=[lanes, overheard]).start()
sleep(3)

node = stile.Node(stile.Config(key=stile.ClusterKey.load("key")))
far = ",".join(f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners)
try:
    node.connect(far).add(stile.RegionHandle.parse(said["handle"]).at(0), 1).wait(10)
except stile.PeerFailed as error:
    verdict(True, f"a member could not reach a living agent: {error}")
verdict(False, "the member's add succeeded")
