# What a member's endpoints had taken stayed resident after they were forgotten

**Status:** fixed.

**Found by** independent testing of the node's security bounds.

**How it showed.** 100 endpoints left gaps in what they sent, and 550 MiB of the agent was still resident a minute after
they had gone.

**Cause.** It was small blocks, freed in the middle of glibc's heaps, which nothing trimmed.

**Fix.** The sweeper adds up what the sessions that it forgets had on the heap, held operations included, and calls
`malloc_trim` for every 16 MiB.

**Cost.** It trims the application's heap too, on an I/O thread, for a time that grows with what is free there. It takes
thousands of ordinary endpoints to set that off once.

**Test.** `Sessions.WhatTheyTookGoesBackToTheSystemOnceTheyAreForgotten` in tests/node/roster_test.cpp, which fails
without the fix. Under a sanitizer it cannot judge residence.
