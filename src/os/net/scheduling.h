#pragma once

// A frame may be only 8 ms late, and a busy host holds an ordinary thread up for longer. These ask
// the kernel for what it will grant; a node runs without any of them.

#include <sys/types.h>

#include <cstddef>

namespace lockstep {

/// Real-time priorities. Playout comes before forwarding, which has a second to spare. An output's
/// FEC comes last, since no frame needs it.
enum class Priority : int { kFec = 5, kForwarding = 10, kPlayout = 20 };

/// From then on raise_priority() gives no thread of this process real-time priority.
void forgo_realtime();

/// Whether the threads that a thread starts, or that a library starts for it, have its priority.
enum class Inherited : bool { kNo, kYes };

/// Makes the calling thread, or another, wake on time on a busy host. Returns whether
/// it got real-time priority; if not it asks for short time slices, which helps from Linux 6.12 on.
bool raise_priority(Priority priority, Inherited inherited = Inherited::kNo, pid_t other = 0);

/// How many the process may run on.
size_t usable_cores();

/// Keeps the pages that the process touches from being swapped out, if the limit allows all of
/// them.
bool lock_memory();

}  // namespace lockstep
