# A cold train at full size

## The question

One machine has no network, and the cores for an eighth of the main job. The smallest cluster that runs all of it is 128 machines of 8 cores.

**With 4,096 nodes at 80,000 trains a second, how far is a cold train from [the fair limit](a-fair-limit-for-the-fleet.md), before and after the watch and the shorter first contact? Do slow machines still jam, and does any train fail for a living peer, also after a split and a restart?**

The scripts are first tried on three machines.
