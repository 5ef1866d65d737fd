#!/usr/bin/env bash
# Seeds of the simulator in which a rationed origin misses a sound lane.
# A change to the protocol moves them: `stile-sim --weather rationed --seeds 1000000` finds others.
set -u
shown=()
for seed in 1315798 1399823 1573319 1588817 1460395 1795466 1861608 1893300; do
  said=$("$1/stile-sim" --weather rationed --first $seed --seeds 1 --threads 1 2>&1) && continue
  if ! grep -E -m 1 '^seed .*(peer_failed is [0-9]+ ms overdue|though lane [0-9]+ was sound)' <<<"$said"; then
    echo "$said" | tail -n 3
    echo "seed $seed failed in another way"
    exit 3
  fi
  shown+=("$seed")
done
if ((${#shown[@]} > 0)); then
  echo "BUG: a deadline was missed in seeds ${shown[*]}"
  exit 1
fi
echo "HELD: those seeds kept their deadlines"
