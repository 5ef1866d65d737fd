"""pairs.py N 'NAME: COMMAND'...: short runs of `pair` in turn."""
import json, random, statistics as st, subprocess, sys
sys.path.insert(0, "bench/paired")
from ratios import ratio
r = {v: [] for v in sys.argv[2:]}
for _ in range(int(sys.argv[1])):
    for v in random.sample(list(r), len(r)):
        subprocess.run("env " + v.split(":")[1] + " --json /tmp/ys-p.json", shell=True, check=True, stdout=subprocess.DEVNULL)
        r[v].append(json.load(open("/tmp/ys-p.json")))
for v, runs in r.items():
    for k in ("per_s", "cpu_ms_per_op"):
        x = [j[k] for j in runs]
        print(v.split(":")[0], k, "%.4g (%.4g-%.4g)" % (st.median(x), min(x), max(x)), "%.3f +-%.3f" % ratio(x, [j[k] for j in r[sys.argv[2]]]))
