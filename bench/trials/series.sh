#!/bin/bash
cd ../candidate
n=$(cat /tmp/step 2>/dev/null || echo 0); echo $((n + 1)) > /tmp/step
p() { timeout 85 python3 -B bench/paired --mb-s 3500 "$@" 2>&1 | tr -s ' '; }
old=../start/build/stile-bench; new=build/stile-bench; job="pair --op handoff --depth 8 --seconds 0.7"
case $n in
0) grep -m1 'cpu family' /proc/cpuinfo; p --rounds 4 --bursts 14 'main: --crew' 'again: --crew' "released: $old --crew" 'even:' '1-socket-old: --plain-sockets --crew' --sockets ;;
1) timeout 80 python3 -B bench/trials/pairs.py 10 "released: $old $job" "main: $new $job" "idle: X_IDLE=1 $new $job" "s1: $new $job --streams 1" ;;
2) p --rounds 4 --bursts 14 'even:' 's1: --streams 1' 'idle1: X_IDLE=1' 'keep: X_KEEP=1' 'nopin: X_NOPIN=1' 'lowat: X_LOWAT=3' 's1keep: X_KEEP=1 X_STAT=1 --streams 1' ;;
3) p --rounds 4 --bursts 14 'crew: --crew' 's1: --streams 1 --crew' 's2: --streams 2 --crew' 'idle1: X_IDLE=1 --crew' 'idle2: X_IDLE=2 --crew' 'keep: X_KEEP=1 --crew' 's1noahead: X_NOAHEAD=1 --streams 1 --crew' ;;
4) f="--crew --check stamps"
   p --job pair --mb-s 5000 --rounds 4 --bursts 12 "main: $f" "released: $old $f" "s1: --streams 1 $f" "idle1: X_IDLE=1 $f" "idle2: X_IDLE=2 $f"
   p --job ranks --mb-s 9000 --rounds 4 --bursts 12 'crew: --crew' 's1: --streams 1 --crew' 'idle1: X_IDLE=1 --crew' 'idle2: X_IDLE=2 --crew' ;;
5) bash bench/trials/profile.sh free 30 --even-harness; bash bench/trials/profile.sh free 30 --even-harness --streams 1 ;;
esac
