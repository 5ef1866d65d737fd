"""MPI_Put between three hosts that have different numbers of ranks. Nothing is broken."""

import os
import subprocess

from rig import BUILD, CONTROL, LANES, give_up, network, sh, verdict

HERE, SCRATCH = os.path.dirname(os.path.abspath(__file__)), os.getcwd()

network(3)
subprocess.run(["mpicc", f"{HERE}/puts.c", "-o", "puts"], check=True)
sh("ip addr add 10.3.0.100/24 dev br3")
for host in range(3):
    with open(f"config.{host}", "w") as file:
        file.write("insecure = true\n")
        file.writelines(f'[[lane]]\nlisten = "10.{lane}.0.{host + 1}:0"\n' for lane in LANES)
with open("shell", "w") as file:  # In place of ssh.
    file.write(
        f"""#!/bin/bash
while [[ $1 == -* ]]; do shift; done
host=$((${{1##*.}} - 1)); shift
export FI_STILE_CONFIG={SCRATCH}/config.$host FI_PROVIDER_PATH={BUILD}
exec nsenter --net=/run/netns/h$host unshare --uts bash -c "hostname host$host; $*"
"""
    )
os.chmod("shell", 0o755)


def run(provider, slots, window, words, more=""):
    hosts = ",".join(f"10.3.0.{at + 1}:{count}" for at, count in enumerate(slots))
    command = f"""mpirun --allow-run-as-root --oversubscribe --bind-to none
        --mca plm_rsh_agent {SCRATCH}/shell --mca plm_rsh_no_tree_spawn 1 --mca pml ob1
        --mca osc rdma --mca btl self,tcp,ofi --mca btl_ofi_provider_include {provider}
        --mca btl_tcp_if_include 10.3.0.0/24 --mca oob_tcp_if_include 10.3.0.0/24
        --mca mpi_yield_when_idle 1 --timeout 20 {more} --host {hosts}
        -n {sum(slots)} {SCRATCH}/puts {window} {words}"""
    done = subprocess.run(command.split(), capture_output=True, text=True, check=False)
    lines = sorted(done.stdout.splitlines())
    wrong = [line for line in lines if line.startswith("wrong")]
    print(provider, slots, window, words, more, f"exit {done.returncode}", *wrong, sep=" | ")
    return done.returncode, wrong


slots = (2, 2, 2) if CONTROL else (2, 1, 1)
status, wrong = run("stile", slots, "allocate", 40)
_, wrong_elsewhere = run("sockets", slots, "allocate", 40)
if status and not wrong:
    give_up(f"mpirun exited with {status}")
verdict(wrong, f"{len(wrong)} puts were lost in silence, and {len(wrong_elsewhere)} over sockets")
