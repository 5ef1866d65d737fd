# A receiver's port that keeps its carrier and passes nothing fires no alert

**Status:** fixed, where one Prometheus scrapes both ends and they number their lanes alike. A port that can still dial out took [another fix](firewalled-port-fires-no-alert.md).

**Found by** independent testing of the operator's tools.

**How it showed.** A switch dropped all of one lane of one agent of three, from before two senders connected. The shipped rules fired on none of the five nodes.

**Cause.** A target calls a lane down only once a connection on it has closed. One by which nothing ever came is idle. And each sender has one bad peer among several, which `StilePortDown` passes over on purpose.

**Fix.** Neither end can tell alone: a lane also receives nothing where senders have fewer lanes, are given a choice of them, or are short of descriptors. So `StilePortDark` takes both.
It fires on a node whose lane receives nothing beside a busy one, while some sender has that lane failing toward a living peer and working toward another. On the real scrapes of those five nodes, it now fires.

**Cost.** The metrics do not say which peer that is. So while one port is dark, a busy node whose senders leave the same lane unused is named too.

**Test.** "a port that passes nothing is one alert" in tests/operations/alerts_test.yml, which fails without the rule. The case after it has the lanes that must stay quiet.
