"""A Python node owes a goodbye to a peer that has gone silent, and is dropped without a close.

That takes a second, in which other threads must run. In the control it is closed first.
"""

import sys

from rig import CONTROL, cut, network, verdict
from rig_drains import drain, start, start_agent, write_settings

# With so long an interval, the other thread runs only when this one gives up the lock.
CLIENT = """
import gc, sys, threading, time, stile
node = stile.Node(stile.Config.from_environment())
node.connect(sys.argv[1]).get(bytearray(8), stile.RegionHandle.parse(sys.argv[2]).at(0)).wait()
ticks = []
def tick():
    while True:
        time.sleep(0.005)
        ticks.append(None)
sys.setswitchinterval(100)
threading.Thread(target=tick, daemon=True).start()
print(flush=True)
input()
ticks.clear()
if sys.argv[3] == "True":
    node.close()
del node
gc.collect()
print(len(ticks), flush=True)
"""

network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
assert drain("0s").wait() != 0
command = [sys.executable, "-Bc", CLIENT, address, handle, str(CONTROL)]
client = start(1, "env", "STILE_KEY_FILE=key", *command)
assert client.stdout.readline()
cut(0)
ticks = int(client.communicate("\n")[0])
verdict(ticks < 3, f"another thread ran {ticks} times meanwhile")
