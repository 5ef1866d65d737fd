# An agent whose log was not read lost its name, could not clear a fault, and ignored SIGTERM

**Status:** fixed.

**Found by** independent testing of the operator's tools.

**How it showed.** With standard error a full pipe, the next logged event stopped the thread that logged it: the one that renews
the lease, the control socket's, or the main one as it began to stop.

**Cause.** Only lane changes had a writer of their own. Every other line was a blocking write on a thread with work to do.
Destroying a `LaneLog` also waited for ever for standard error, and so did the ready lines for standard output, with SIGTERM
blocked.

**Fix.** All of the agent's lines go to a queue of 1,024 that drops and counts (tools/agent_log.cpp). Its writer gets 2 s at the
end and is then left behind. The wait for standard output ends on a signal to stop. A `LaneLog` that writes to standard error waits
for room first, and for 2 s at most once it is being destroyed. A sink of the application's is still waited for, since it may use
the application's objects.

**Cost.** The agent's log has no colours on a terminal. An agent that is killed loses the lines that were still queued, and the
line for a fault may come just after the command returns.

**Test.** `AStalledLog.*` in tests/tools/output_test.cpp and `Logging.ToAStandardErrorThatNobodyReadsCanStillBeEnded`, which fail
without the fix.
