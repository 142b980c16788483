#pragma once

// Only a feed's source knows how little latency it can have. So a command that is away from the
// nodes watches, through the server that it visits, what becomes of the latency that it has
// ordered.

#include "app/console/log_client.h"

namespace lockstep {

struct Obedience {
  /// Why a feed does not have that latency, or nothing.
  std::string failure;
  /// The server does not carry some feed, so only the log can show that its source objects.
  bool is_unseen = false;
};

/// Throws std::runtime_error if the server does not answer.
Obedience obedience_seen_at(ServerDesk& desk, LogClient& client, const DeskRequest& order);

}  // namespace lockstep
