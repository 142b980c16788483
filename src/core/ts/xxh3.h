#pragma once

// XXH3, with the widest vectors that the processor has. The hashes are the same on all.

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif
