#pragma once

// Lets many feeds' orders, probes and offers share a datagram.
//
// A small datagram costs a host nearly as much as a full one. If each feed sent its own, a relay
// would spend most of its core on hearing its children, and more still when they lack the feed and
// ask faster. So what the feeds have for one peer in one turn leaves together. Nothing waits for a
// later turn.

#include <map>
#include <variant>

#include "core/link/links.h"

namespace lockstep {

class Outbox {
 public:
  /// A peer by its main path, or one path.
  using Target = std::variant<NodeId, Path>;

  explicit Outbox(FeedLinks& links) : links_(links) {}

  /// Bundles the small messages that are sent while `work` runs.
  void gather(LocalTime now, auto work) {
    is_gathering_ = true;
    work();
    send_gathered(now);
  }

  // As in FeedLinks.
  bool send(LocalTime now, Target to, ByteView head, ByteView body);
  /// Likewise, but in a datagram of its own.
  bool send_alone(LocalTime now, Target to, ByteView head, ByteView body);
  /// Call it before sending to `to` by any other way, so that nothing overtakes what is gathered.
  void flush(LocalTime now, Target to);

 private:
  struct Bundle {
    Bytes bytes;
    size_t messages = 0;
  };

  void send_gathered(LocalTime now);
  void send_bundle(LocalTime now, Target to, const Bundle& bundle);

  FeedLinks& links_;
  bool is_gathering_ = false;
  std::map<Target, Bundle> bundles_;
};

/// Takes the next message off the body of a bundle. Empty at its end, or where it is malformed.
[[nodiscard]] ByteView take_bundled(ByteView& body);

}  // namespace lockstep
