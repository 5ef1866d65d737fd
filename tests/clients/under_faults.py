"""Runs a client of NIXL or Mooncake over Stile, with a key, while its lanes fail.

    python3 tests/clients/under_faults.py MODULES COMMAND...

MODULES is the folder that holds the package stile. The command gets a network namespace with no
route out, since engines call home. One or two of its four lanes are always dropping packets or
resetting connections. It fails if the command does, or if no fault met a packet.
"""

import json
import os
import random
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

LANES = [f"10.9.{lane}.1" for lane in range(4)]
FAULTS = {"dropped": "drop", "refused": "reject with tcp reset"}
FAULT_LASTS_S = 0.3
INSIDE = "--inside"


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def make_network() -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for lane in LANES:
        subprocess.run(["ip", "address", "add", f"{lane}/24", "dev", "lo"], check=True)
    counters = "".join(f"counter {name} {{}}\n" for name in FAULTS)
    nft(f"table ip faults {{\n{counters}chain lanes {{ type filter hook input priority 0; }}\n}}\n")


def make_environment(modules: Path, scratch: Path) -> dict[str, str]:
    (scratch / "key").touch(0o600)
    (scratch / "key").write_text(secrets.token_hex(32))
    lanes = "".join(f'[[lane]]\nlisten = "{lane}:0"\n' for lane in LANES)
    (scratch / "stile.toml").write_text(f'key_file = "key"\n{lanes}fallback = true\n')
    path = [modules / "stile/compat/site-packages", modules, os.environ.get("PYTHONPATH")]
    return os.environ | {
        "STILE_CONFIG": str(scratch / "stile.toml"),
        "PYTHONPATH": os.pathsep.join(str(each) for each in path if each),
    }


def change_faults(draw: random.Random) -> None:
    rules = ["flush chain ip faults lanes"]
    for lane in draw.sample(LANES, draw.choice((1, 2))):
        name, verdict = draw.choice(list(FAULTS.items()))
        packets = f"ip daddr {lane} ip protocol tcp tcp flags != rst tcp flags != rst,ack"
        rules.append(f"add rule ip faults lanes {packets} counter name {name} {verdict}")
    nft("\n".join(rules) + "\n")


def count_packets() -> dict[str, int]:
    listed = json.loads(subprocess.check_output(["nft", "-j", "list", "counters"]))["nftables"]
    counters = [each["counter"] for each in listed if "counter" in each]
    return {each["name"]: each["packets"] for each in counters}


def run(modules: Path, command: list[str]) -> int:
    make_network()
    draw = random.Random(1)
    change_faults(draw)
    with tempfile.TemporaryDirectory() as scratch:
        client = subprocess.Popen(command, env=make_environment(modules, Path(scratch)))
        while client.returncode is None:
            try:
                client.wait(FAULT_LASTS_S)
            except subprocess.TimeoutExpired:
                change_faults(draw)
    packets = count_packets()
    print(f"Packets that met a fault: {packets}")
    return client.returncode or int(not any(packets.values()))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    if sys.argv[1] != INSIDE:
        unshare = ["unshare", "--map-root-user", "--net"]
        os.execvp("unshare", [*unshare, sys.executable, "-B", __file__, INSIDE, *sys.argv[1:]])
    sys.exit(run(Path(sys.argv[2]).resolve(), sys.argv[3:]))
