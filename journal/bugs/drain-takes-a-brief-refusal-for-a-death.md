# A drain took a moment's refusal, and the silence after it, for a death

**Status:** fixed.

**Found by** a model that followed a lead on `absent_since`, while it fixed other bugs of drains.

**How it showed.** A sender's firewall reset its connections and refused the drain's first dials. Then the sender was cut off. The drain exited 0 with six blocks pending.

**Cause.** The two seconds of refusals were never checked. An endpoint remembers a refusal until a lane leads to the process, so silence counted as more of them. And the time of the first one outlasted an answer that came between two looks, so a second short refusal was enough.

**Fix.** After two seconds the drain dials from a new endpoint, and half of the lanes must refuse that too. An answer, or a call that fails without those refusals, begins the wait anew.

**Cost.** A dead sender takes another round of dials: 3.3 s in place of 2.7 s, from 100 ms away with two lanes dead. A drain that is polled with a limit of zero takes one more call.

**Test.** tests/scenes/drain-takes-no-brief-refusal-for-a-death. The answer between two looks was found by reading, and has no test.
