"""A task awaits the release of 300,000 queued blocks. In the control it awaits their arrival."""

import asyncio
import contextlib
import signal
import subprocess
import sys

import stile
from rig import CONTROL, verdict

BLOCKS, SECONDS = 300_000, 15
RECEIVER = """
import stile
node = stile.Node()
inbox = stile.Inbox(node, block_bytes=4096)
print(node.address, flush=True)
for block in inbox:
    block.release()
"""

receiver = subprocess.Popen([sys.executable, "-Bc", RECEIVER], stdout=subprocess.PIPE, text=True)
outbox = stile.Outbox(stile.Node(), receiver.stdout.readline().strip(), deadline=60)
outbox.send(b"x").wait()
receiver.send_signal(signal.SIGSTOP)
for _ in range(BLOCKS):
    outbox.send(b"x" * 100)
receiver.send_signal(signal.SIGCONT)


async def flush():
    until = "arrived" if CONTROL else "released"
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(outbox.flush_async(until=until), SECONDS)


asyncio.run(flush())
verdict(outbox.pending, f"{outbox.pending} of {BLOCKS} blocks are pending after {SECONDS} s")
