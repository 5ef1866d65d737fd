"""Run by a Python that has the wheel and PyTorch: it needs no library of this machine's."""

import re
import subprocess
import sys
import tempfile
from pathlib import Path

import stile
import torch

# What every Linux has.
SYSTEM = re.compile(r"/(ld-linux|lib(c|dl|gcc_s|m|mvec|pthread|resolv|rt|stdc\+\+|util|z)\.so)")


def hand_off(key_file):
    config = stile.Config(key=stile.ClusterKey.load(key_file))
    sent, received = torch.rand(1 << 20), torch.zeros(1 << 20)
    with stile.Node(config) as sender, stile.Node(config) as receiver:
        region = receiver.register(received)
        sender.push(receiver.address, [(sent, region.handle.at(0))], notify=b"7").wait(10)
        assert receiver.notifications.receive(timeout=10).data == b"7"
        assert torch.equal(sent, received)


def libraries_from_outside():
    mapped = re.findall(r" (/\S+\.so\S*)$", Path("/proc/self/maps").read_text(), re.MULTILINE)
    return {each for each in mapped if not each.startswith(sys.prefix) and not SYSTEM.search(each)}


with tempfile.TemporaryDirectory() as folder:
    subprocess.run([Path(sys.prefix, "bin/stile"), "keygen", Path(folder, "key")], check=True)
    hand_off(Path(folder, "key"))
assert not libraries_from_outside(), libraries_from_outside()
print(f"Stile {stile.__version__} works beside PyTorch {torch.__version__}")
