#pragma once

// Who may stay at a server's end of the tunnels. Anybody can open TLS, so a place is provisional
// until the node has made a link through it, and gives way to a newcomer until then.

#include <functional>
#include <list>

#include "core/base/address.h"

namespace lockstep::tunnel {

class Places {
 public:
  struct Place {
    Address host;
    /// Called when it gives way. It then counts no longer, but stays valid until it is left.
    std::function<void()> hang_up;
    bool has_link = false;
  };

  Places(size_t most, size_t most_for_host) : most_(most), most_for_host_(most_for_host) {}

  /// Null if every place that the caller could have is held by a node.
  Place* take(const Address& from, std::function<void()> hang_up);
  void leave(const Place& place);

 private:
  using List = std::list<Place>;

  size_t most_;
  size_t most_for_host_;
  /// The oldest first.
  List held_;
  List dismissed_;
};

}  // namespace lockstep::tunnel
