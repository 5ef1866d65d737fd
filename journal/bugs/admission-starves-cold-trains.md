# Admission starved first contacts with a block, and left slow links idle

**Status:** fixed in part. It was in no release.

**Found by** an independent model that tested admission.

**How it shows.** One node keeps 150 loops of adds, puts and gets of up to 512 KiB going to 24 peers on three hosts, 70% on a new endpoint. Each host has three lanes of 10 Mbit/s, with a queue of 300 ms. With no fault, three quarters of the links were idle.

**Cause.** A train's answer is the time for 256 KiB. On so slow a link that is late even when the train is alone, or nearly. So the window stayed at one to three places, for all hosts and both directions.

**Fix.** The kernel measures each train's connects, and one that meets no queue shows an idle link. If work is waiting, and that machine is one that work is held for, no bundle that was on its way then counts against the window.
It takes a node that has seen a queue, since a link with a very short one is overloaded while its connects stay prompt.

| Goodput in Mbit/s; p99 of first contacts | Before | After | 0.3 |
|---|---|---|---|
| That scene, of 180 | 43 and 55; 26 to 27 s | 146 to 149; 5.5 to 6.6 s | 145 to 170; 3.9 to 4.5 s |
| The same with the cores overloaded, two runs | Not run | 111 and 112; 10.5 and 10.7 s | 128 and 150; 4.0 and 8.7 s |
| Only puts of 512 KiB, 60 Mbit/s a host | 45; 26 s | 150 to 187; 7.5 to 9.7 s | 168 and 178; 6.5 and 9.1 s |
| Only puts of 2 MiB, 100 Mbit/s a host | Not run | 216 and 261; 13 and 24 s | 223 and 301; 14 and 18 s |

Each cell has one to five runs, side by side on a busy machine. `scenario overload --limit bytes` at twice the link gives 98 to 110%, against 114% in one run before. At five times it gave 94% against 104%, in one run each.

**Also tried,** in the first scene:

- A place more for each prompt connect: 120 to 152, and the window swung between 1 and 60.
- Believing a prompt connect for a second at least: no gain.
- No limit on trains at all: 134 and 145. So what is left is not this window's. That of contacts is full for most of the scene.

**What is left.** A node has one window of each kind for all its slow machines, so first contacts' tail is longer than with no admission.
By reading, and not measured: an idle link to one slow machine lets more trains start for a full one too, as in 0.3. And slow links whose queues are all under 5 ms can still be left idle.

**Test.** `ANodeWithSlowTrains.*` in tests/protocol/admission_test.cpp.
