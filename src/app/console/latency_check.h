#pragma once

// Only a feed's source knows how little latency it can have. So a latency is done only once each
// feed is seen to run with it, or its source has said that it leaves enough.

#include "app/console/log_client.h"

namespace lockstep {

/// Throws RefusedChange if a source has said that the latency of `order` is too short.
void refuse_short_latency(const LogClient& client, const DeskRequest& order);

/// Why some feed is not seen to have the latency that was ordered, or nothing. Throws
/// std::runtime_error if the server does not answer.
std::string disobedience_seen_at(ServerDesk& desk, LogClient& client, const DeskRequest& order);

}  // namespace lockstep
