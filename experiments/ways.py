import json,subprocess,os,sys,statistics as st
ways=[w.strip() for w in sys.argv[1].split(";")]
r={w:[] for w in ways}
for _ in range(int(sys.argv[2])):
  for w in ways:
    env=dict(os.environ); env.update(x.split("=") for x in w.split() if "=" in x)
    b="../start/build/stile-bench" if w=="old" else "build/stile-bench"
    subprocess.run([b,"pair","--depth","8","--zero-copy","never","--seconds","0.7","--json","/tmp/p.json"],env=env,stdout=subprocess.DEVNULL)
    j=json.load(open("/tmp/p.json")); r[w].append((j["per_s"],j["cpu_ms_per_op"]))
for w in ways: print(f"{w:24}",round(st.median(x[0] for x in r[w])),round(st.median(x[1] for x in r[w]),2))
