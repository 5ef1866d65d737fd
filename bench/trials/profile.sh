#!/bin/bash
# profile.sh JOB BURSTS FLAG...: CPU ms a block, by cause.
python3 -B - "$1" "$2" <<'P'
import sys, os, random; sys.path.insert(0, "bench/paired")
import jobs, turns
from pathlib import Path
j, d = jobs.JOBS[sys.argv[1]], random.Random(1)
b = [sorted(j.draw_burst(d, len(os.sched_getaffinity(0)))) for _ in range(int(sys.argv[2]))]
turns.write_files(turns.schedule(b, 1, 2.5, d)[0], j.fault_every, Path("/tmp/ys"))
P
perf record -q -e cpu-clock -F 3000 -g -o /tmp/ys.data build/stile-bench replay /tmp/ys.trace --faults /tmp/ys.faults --ring-mib 64 "${@:3}" > /tmp/ys.out
perf script -i /tmp/ys.data -F comm,pid,ip,sym 2>/dev/null > /tmp/ys.txt
grep -E '^(cost|trains|wire)' /tmp/ys.out | tr -s ' '
python3 bench/trials/budget.py "$(awk '/^handoffs/{print $2}' /tmp/ys.out)" | sed 's/__x64_sys_//; s/stile-//; s/^0//' | paste -sd,
