#!/bin/bash
cd ../candidate
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/step
p() { timeout 85 python3 -B bench/paired --mb-s 3500 "$@" 2>&1 | tr -s ' '; }
old=../start/build/stile-bench; new=build/stile-bench; job="pair --op handoff --depth 8 --seconds 0.7"
s() { echo -n "$1 ${*:2} "; env $1 timeout 20 bash bench/trials/sched.sh --even-harness "${@:2}" 2>&1 | tail -1 | cut -c1-200; }
case $n in
0) grep -m1 'cpu family' /proc/cpuinfo; grep -o 'sched_[^ ]*' /proc/cmdline | paste -s
   for k in A=1 BLOCKS=20 BLOCKS=1000 X_NOPIN=1 X_SIDE=1 X_SIDE=2 X_ONE=1 X_FED=1 X_WIN=2; do s $k --streams 1; done ;;
1) s A=1; s A=1 --streams 1 --release; s A=1 --streams 1 --check stamps; s BLOCKS=1000 --streams 1 --check stamps; s X_SPIN=200 --streams 1; s X_SIDE=2 --streams 2; s A=1 --streams 2; s X_SIDE=2 --streams 1 --check stamps; s A=1 --stripes 3 --plain-sockets ;;
2) f="--streams 1"; p --job pair --mb-s 2500 --rounds 4 --bursts 6 "s1: $f" "side2: X_SIDE=2 $f" "one: X_ONE=1 $f" "fed: X_FED=1 $f" "win: X_WIN=2 $f" "release: --release $f" "spin: X_SPIN=200 $f" "lend: --zero-copy always $f" "s2: --streams 2" --sockets ;;
3) f="--streams 1"; p --mb-s 3000 --rounds 4 --bursts 10 "s1: $f" "one: X_ONE=1 $f" "onefed: X_ONE=1 X_FED=1 $f" "fed: X_FED=1 $f" "win: X_WIN=2 $f" "release: --release $f" "group8: X_GROUP=8 $f" "lend: --zero-copy always $f" "t2: --threads 2" ;;
4) p --job short --mb-s 100000 --rounds 4 --bursts 16 'main:' 'again:' 'keep: X_KEEP=1' 't1: --threads 1' '1-socket: --plain-sockets' ;;
5) bash bench/trials/profile.sh free 20 --even-harness --streams 1 >/dev/null; perf report -i /tmp/ys.data --no-children --comm stile-io --sort sym -g none 2>/dev/null | grep '%' | grep -v '^#' | head -40 | sed 's/stile:://g' | tr -s ' ' | cut -c1-48 ;;
esac
