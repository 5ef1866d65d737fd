// So that C programs can write #include <stile.h>.
#pragma once

#include "stile/stile.h"
