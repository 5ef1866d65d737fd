"""Once a drain has begun, children of multiprocessing each get 8 bytes and return.

They cannot be asked, but each says goodbye, so the drain must end at once. In the control each
closes its node by hand.
"""

import sys
from pathlib import Path

from rig import CONTROL, network, now, verdict
from rig_drains import drain, start, start_agent, write_settings

CLIENT = """
import multiprocessing, sys, stile
def job(address, handle, closes):
    global node
    node = stile.Node(stile.Config.from_environment())
    node.connect(address).get(bytearray(8), stile.RegionHandle.parse(handle).at(0)).wait()
    if closes == "True":
        node.close()
if __name__ == "__main__":
    for method in "fork", "forkserver", "spawn":
        child = multiprocessing.get_context(method).Process(target=job, args=sys.argv[1:])
        child.start()
        child.join()
        assert child.exitcode == 0
"""

network(2)
write_settings()
agent, address, handle = start_agent("--config node.toml")
assert drain("0s").wait() != 0
Path("client.py").write_text(CLIENT)
client = [sys.executable, "-B", "client.py", address, handle, str(CONTROL)]
assert start(1, "env", "STILE_KEY_FILE=key", *client).wait() == 0
began, draining = now(), drain("20s")
said = draining.communicate()[1]
verdict(draining.returncode, f"after {now() - began:.1f} s it gave {draining.returncode}: {said}")
