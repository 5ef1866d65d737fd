"""A switch drops all of one fabric lane of an agent, from before its senders connect.

They also send to two sound agents. Real scrapes are drawn out to 20 minutes and given to the rules.
In the control that lane's connections are reset instead, once they are up.
"""

import json
import re
import subprocess
from pathlib import Path
from time import sleep

from rig import BUILD, CONTROL, FALLBACK, LANES, cut, give_up, inside, network, sh, verdict

RULES = Path(__file__).parents[3] / "packaging/prometheus/alerts.yml"
AGENTS, SENDERS = [0, 1, 2], [3, 4]
SENDER = """
import stile, sys, time
node = stile.Node(stile.Config.load(sys.argv[1]))
metrics, block = stile.MetricsServer(node, 9464), bytes(2 << 20)
peers = [(node.connect(a), stile.RegionHandle.parse(node.lookup(a, "region"))) for a in sys.argv[2:]]
while True:
    for peer, region in peers:
        peer.put(block, region.at(8))
        peer.fence()
        peer.add(region.at(0), 1).wait()
        time.sleep(0.02)
"""


def configure(host):
    with open(f"config{host}", "w") as file:
        file.write("insecure = true\n")
        for lane in LANES:
            file.write(f'[[lane]]\nlisten = "10.{lane}.0.{host + 1}:7000"\n')
            file.write("fallback = true\n" * (lane == FALLBACK))
    return f"config{host}"


def start_agent(host):
    command = [*inside(host), f"{BUILD}/stile", "agent", "-c", configure(host), "--metrics", "9464"]
    command += ["--region-file", f"region{host}", "--control-socket", f"control{host}"]
    agent = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    return agent.stdout.readline().strip().removeprefix("address=")


def scrape():
    samples = {}
    for host in AGENTS + SENDERS:
        for line in sh("curl -s 127.0.0.1:9464/metrics", host).splitlines():
            if sample := re.fullmatch(r"(\w+)(?:\{(.*)\})? (\S+)", line):
                name, labels, value = sample.groups("")
                samples[f'{name}{{instance="{host}",{labels}}}'] = float(value)
    return samples


def drawn_out(series, before, after):
    step = abs(after - before) if re.match(r"\w+_(total|bucket|sum|count)\{", series) else 0
    return {"series": series, "values": f"{after:.9f}+{step:.9f}x80"}


network(len(AGENTS + SENDERS))
addresses = [start_agent(host) for host in AGENTS]
if not CONTROL:
    cut(0, [1])
for host in SENDERS:
    subprocess.Popen([*inside(host), "/usr/bin/python3", "-Bc", SENDER, configure(host), *addresses])
sleep(3)
if CONTROL:
    sh(f"{BUILD}/stile fault kill --lane 1 -s control0")
sleep(10)
first = scrape()
sleep(15)
inputs = [drawn_out(series, first.get(series, 0), value) for series, value in scrape().items()]
no_alert = {"expr": 'ALERTS{alertstate="firing"}', "eval_time": "19m", "exp_samples": []}
test = {"interval": "15s", "input_series": inputs, "promql_expr_test": [no_alert]}
Path("test.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [test]}))
done = subprocess.run(["promtool", "test", "rules", "test.yml"], capture_output=True, text=True)
alerts = sorted(set(re.findall(r'alertname="(\w+)"', done.stdout + done.stderr)))
if done.returncode != 0 and not alerts:
    give_up("promtool could not run the rules")
verdict(not alerts, f"the alerts that fired on five nodes: {', '.join(alerts) or 'none'}")
