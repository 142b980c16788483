#pragma once

// What a node does with the records that a command hands it, and how far they have come.

#include "app/console/local_socket.h"
#include "core/host/host.h"

namespace lockstep {

/// Issues them, and returns what to tell the operator besides. `date` is this host's own. Throws
/// std::runtime_error if they cannot work.
std::string take_order(Host& host, LocalTime now, UtcTime date, const NodeCommand& order);

/// With which its control, once signed for all feeds, replaces all that this node knows of.
UtcTime version_for_order(Host& host, LocalTime now, UtcTime date, const NodeCommand& order);

/// By a word that was given since the node last doubted its peers.
bool is_heard_by_source(Host& host, LocalTime now);

/// All but what concerns the disk.
Progress progress_of(Host& host, LocalTime now, const NodeCommand& order);

}  // namespace lockstep
