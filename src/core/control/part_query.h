#pragma once

// An edge that starts may have missed a plan, or lost it with its disk, and its own file may name
// outputs that are now another's. So before it plays, it asks the servers which part is its last.

#include <map>

#include "core/base/rate_limit.h"
#include "core/control/record_set.h"
#include "core/link/links.h"
#include "core/link/message_type.h"

namespace lockstep {

class PartQuery {
 public:
  /// From an edge it is the question, and from a server the answer.
  static constexpr std::uint8_t kMessage = static_cast<std::uint8_t>(Channel::kControl) + 10;

  PartQuery(Links& links, const RecordSet& records) : links_(links), records_(records) {}

  /// For an edge whose settings date from `held`: whether no server has yet said that they are the
  /// last. It asks them, so call it many times a second.
  bool may_lack_part(LocalTime now, UtcTime held);

  void handle_message(LocalTime now, const Peer& from, ByteView body);
  void tick(LocalTime now);

 private:
  struct Answer {
    /// Of the edge's last whole part whose table is there.
    UtcTime part{};
    UtcTime applied_at{};
    /// The server has been among other nodes for long enough to hold all that they do.
    bool is_established = false;

    static auto fields(auto& self) {
      return std::tie(self.part, self.applied_at, self.is_established);
    }
  };
  struct Neighbour {
    std::optional<Answer> answer;
    LocalTime asked_at = kLongAgo;
    /// Those that it could be heard after.
    int questions = 0;
    RateLimit answers{20ms, 8};
  };

  /// Whether a table that is here names this host.
  [[nodiscard]] bool is_planned() const;
  [[nodiscard]] bool confirms(const Answer& answer, UtcTime held) const;

  Links& links_;
  const RecordSet& records_;
  std::map<NodeId, Neighbour> neighbours_;
  LocalTime first_link_at_ = kNever;
};

}  // namespace lockstep
