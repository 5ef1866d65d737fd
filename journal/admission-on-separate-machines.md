# Admission on separate machines

## The question

[128 machines](when-a-split-heals.md#on-separate-machines) held 320,000 handoffs a second among 4,096 nodes, until the network split. They never recovered.
[Admission](the-clock-is-the-peers.md) was built for that, but has run only on two or four imitated machines, whose one shaped link stands for the tunnels. There a node has at most 96 peers, and meets each again within a second. Here it has 4,095 on 127 machines.
One machine has the cores for an eighth of the rate, and 64 were half full at half of it. So the smallest cluster that can answer is 128 of 8 cores:

**Do 4,096 nodes at 320,000 handoffs of 4 KiB a second recover from a split of 3 s, where d1fd20d7 on the same machines does not? When a quarter of them restart at once, does only work for the dead fail, and how soon?**

The runs say nothing of bandwidth.

The first run left a second question for the same cluster: **does a sparing search keep the slow machines from jamming?** No imitated machine has shown that jam.
