#pragma once

// Whether each of a node's lines works. A line is judged only against the others: when nobody
// answers on any, the fault may as well be the peers'.

#include "core/link/links.h"

namespace lockstep {

enum class LineState : std::uint8_t {
  /// Nobody answers by any line, or it is too early to say.
  kUnknown,
  kAlive,
  /// Peers answer by another line, and not by this one.
  kDead,
};

struct LineStatus {
  std::string name;
  bool costly = false;
  LineState state = LineState::kUnknown;
  /// UDP payloads, since the node started.
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;

  static auto fields(auto& self) {
    return std::tie(self.name, self.costly, self.state, self.bytes_sent, self.bytes_received);
  }
};

/// Empty for a node with one line.
std::vector<LineStatus> describe_lines(LocalTime now, const FeedLinks& links);

/// In plain words: each line that is dead, and any other host that runs with this node's key.
std::vector<std::string> link_troubles(LocalTime now, const FeedLinks& links);

}  // namespace lockstep
