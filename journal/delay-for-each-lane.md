# A delay for each lane

**Problem.** One delay for a machine let [one slow lane hold the others back](bugs/one-slow-lane-holds-the-others-back.md). But that same sharing is what keeps cold endpoints from dialling every lane of a link that is full.

**Options,** in the model of tests/protocol/bottleneck_test.cpp: the highest load, in steps of 5%, at which the link drained after each of three splits of about 3 s.

| | First contacts | With a reset first | One slow lane |
|---|---|---|---|
| One delay for all lanes, as before | 55% | 60% | Holds the others back |
| A separate gauge for each lane | Under 50% | Under 50% | Does not |
| Each lane's own delay, with the machines that showed it kept together | Under 50% | Under 50% | Does not |
| The same, and once two lanes are late all take the latest figure | 55% | 55% | Does not, but two do |
| A lane that is late itself takes the latest figure of any late lane | 50% | 50% | Gives its whole delay to one with a short queue |
| The same, up to twice its own | 45% | 45% | Does not |
| **The same, up to eight times its own** | **50%** | **50%** | **Does not** |

The wrong guess was that separate gauges would soon learn alike. Each sees a quarter of the dials, and the fallback's fewer, so while a queue grows they are far behind it.

**Decision.** A lane counts as queued only if it has been late itself, so no number of slow lanes holds a quick one back. Nor does a quick lane follow a leader on a slow one.
Any answer can lower a lane's delay, where only handshakes did. When a lane that was late is prompt again, all are cleared, since the fallback may not be dialled for hours.

**Cost.** A full link drains at 50% load, where it did at 55 to 60%. Winning that back is for admission, and not for the schedule.
The main job is no slower: with a key, on a busy machine's loopback and in turn with d1fd20d7, it made 1,074 to 1,243 handoffs a second against 820 to 1,049. That build had other changes too.
