#!/bin/bash
cd ../candidate
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/step
p() { timeout 85 python3 -B bench/paired --mb-s 3500 "$@" 2>&1 | tr -s ' '; }
old=../start/build/stile-bench; new=build/stile-bench; job="pair --op handoff --depth 8 --seconds 0.7"
s() { echo -n "$1 ${*:2} "; env $1 timeout 20 bash bench/trials/sched.sh --even-harness "${@:2}" 2>&1 | tail -1 | cut -c1-200; }
was=../start/build/stile-bench; soon=/tmp/soon
case $n in
0) grep -m1 'cpu family' /proc/cpuinfo; p --mb-s 2800 --rounds 7 --bursts 10 "was: $was" new: again: "soon: $soon" --sockets --over was 1-socket 3-sockets ;;
1) p --mb-s 2800 --rounds 7 --bursts 10 "was: $was --crew" "new: --crew" "soon: $soon --crew" "1-socket: --plain-sockets --crew" --over was 1-socket ;;
2) p --job pair --mb-s 2500 --rounds 4 --bursts 6 "was: $was" new: "soon: $soon"
   p --job ranks --mb-s 9000 --rounds 4 --bursts 10 "was: $was" new:
   p --job block --rounds 8 --bursts 10 "was: $was" new: ;;
3) python3 -B bench/trials/pairs.py 5 "was: $was $job" "new: $new $job"
   job="pair --op handoff --depth 32 --release --seconds 0.7"; python3 -B bench/trials/pairs.py 5 "was: $was $job" "new: $new $job" ;;
4) job="pair --op handoff --depth 1 --seconds 0.4"; python3 -B bench/trials/pairs.py 24 "was: $was $job" "new: $new $job" ;;
5) p --job short --mb-s 100000 --rounds 3 --bursts 12 "was: $was" new: '1-socket: --plain-sockets' ;;
esac
