#!/usr/bin/env bash
# A seed of the simulator in which a rationed origin reports a failure a few milliseconds late.
# A change to the protocol moves it: `stile-sim --weather rationed --seeds 400000` finds others.
set -u
seed=200206
if said=$("$1/stile-sim" --weather rationed --first $seed --seeds 1 --threads 1 2>&1); then
  echo "HELD: seed $seed failed its work on time"
elif grep -E -m 1 '^seed .*peer_failed is [0-9] ms overdue' <<<"$said"; then
  echo "BUG: peer_failed was overdue in seed $seed"
  exit 1
else
  echo "$said" | tail -n 3
  echo "seed $seed failed in another way"
  exit 3
fi
