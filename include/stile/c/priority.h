// Which work goes first where a link is short (docs/priority.md).
#pragma once

/// It decides only how soon work is done. No promise depends on it, and no class starves.
typedef int stile_priority;
enum { STILE_PRIORITY_BULK = -1, STILE_PRIORITY_NORMAL = 0, STILE_PRIORITY_URGENT = 1 };
