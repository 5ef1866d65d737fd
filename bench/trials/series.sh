#!/bin/bash
cd ../candidate
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/step
p() { timeout 85 python3 -B bench/paired --mb-s 3500 "$@" 2>&1 | tr -s ' '; }
old=../start/build/stile-bench; new=build/stile-bench; job="pair --op handoff --depth 8 --seconds 0.7"
s() { echo -n "$1 ${*:2} "; env $1 timeout 20 bash bench/trials/sched.sh --even-harness "${@:2}" 2>&1 | tail -1 | cut -c1-200; }
was="was: X_PIN=0 X_IDLE=0"
case $n in
0) grep -m1 'cpu family' /proc/cpuinfo
   for k in X_PIN=0 A=1 BLOCKS=20 X_ODD=1 X_STAY=1 X_FAR=7; do s $k --streams 1; done; s A=1; s X_MORE=6 ;;
1) p --job pair --mb-s 2500 --rounds 4 --bursts 6 "$was" "new:" "s1: --streams 1" "s1odd: X_ODD=1 --streams 1" "s1stay: X_STAY=1 --streams 1" "s1far: X_FAR=7 --streams 1" "six: X_MORE=6" "noidle: X_IDLE=0" "fed: X_FED=1" "3-sockets: --plain-sockets --stripes 3" ;;
2) p --mb-s 3000 --rounds 4 --bursts 12 "$was" "new:" "s1: --streams 1" "odd: X_ODD=1" "stay: X_STAY=1" "far: X_FAR=7" "six: X_MORE=6" "keep: X_KEEP=1" "1-socket: --plain-sockets" ;;
3) p --mb-s 3000 --rounds 4 --bursts 12 "$was --crew" "new: --crew" "s1: --streams 1 --crew" "odd: X_ODD=1 --crew" "stay: X_STAY=1 --crew" "noidle: X_IDLE=0 --crew" "six: X_MORE=6 --crew" "keep: X_KEEP=1 --crew" "1-socket: --plain-sockets --crew" ;;
4) p --job ranks --mb-s 9000 --rounds 4 --bursts 10 "$was" new: 'odd: X_ODD=1' 'noidle: X_IDLE=0' 'stay: X_STAY=1'
   p --job block --rounds 4 --bursts 10 "$was" new: ;;
5) timeout 60 python3 -B bench/trials/pairs.py 5 "$was $new $job" "new: $new $job" "s1: $new $job --streams 1" "six: X_MORE=6 $new $job" "odd: X_ODD=1 $new $job"
   job="pair --op handoff --depth 32 --release --seconds 0.7"; python3 -B bench/trials/pairs.py 5 "$was $new $job" "new: $new $job"
   job="pair --op handoff --depth 1 --seconds 0.5"; python3 -B bench/trials/pairs.py 5 "$was $new $job" "new: $new $job" ;;
esac
