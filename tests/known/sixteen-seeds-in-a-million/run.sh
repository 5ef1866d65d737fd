#!/usr/bin/env bash
# Seeds of the simulator in which a verdict is early or late, or a sound lane is missed.
# A change to the protocol moves them: `./dev sim` finds others.
set -u
shown=()
for seed in 153228 385649 529978 592862 686761 1003509 1052796; do
  said=$("$1/stile-sim" --first $seed --seeds 1 --threads 1 2>&1) && continue
  if ! grep -E -m 1 '^seed .*(peer_failed (came|is) [0-9]+ ms|though lane [0-9]+ was sound)' <<<"$said"; then
    echo "$said" | tail -n 3
    echo "seed $seed failed in another way"
    exit 3
  fi
  shown+=("$seed")
done
if ((${#shown[@]} > 0)); then
  echo "BUG: a deadline or a sound lane was missed in seeds ${shown[*]}"
  exit 1
fi
echo "HELD: those seeds kept their deadlines"
