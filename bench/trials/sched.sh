#!/bin/bash
# sched.sh FLAG...: trains of one pair, and where the I/O threads' time went, in ms a block.
n=${BLOCKS:-100}
(echo at_us,src,dst,blocks,block_bytes,piece_bytes; for i in $(seq 0 $((1000 / n - 1))); do echo $((i * n * 1500)),0,1,$n,2097152,65536; done) > /tmp/ys-p.trace
perf record -q -C "$(awk '/Cpus_allowed_list/{print $2}' /proc/self/status)" -e sched:sched_switch -e sched:sched_waking -o /tmp/ys3.data build/stile-bench replay /tmp/ys-p.trace --ring-mib 64 "$@" | awk -v n=$n '/^trains/{printf "%.2f: ", $3/n/1e3}'
perf script -i /tmp/ys3.data -F pid,tid,cpu,time,event,trace 2>/dev/null | python3 bench/trials/sched.py 1000
