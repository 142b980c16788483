#pragma once

// An edge has no link to the source, and a thousand such links would not scale. So small messages
// go between any node and the leading source hop by hop, without repair. Relays can read or lose
// one, but cannot forge, alter or repeat it.
//
// A message starts with its type, whose Channel decides who is handed it.

#include <optional>
#include <vector>

#include "core/link/links.h"

namespace lockstep {

/// The largest message that can be routed through the tree, beside its way, a certificate and a
/// seal.
inline constexpr size_t kRoutedMessageBytes = kSafeMessageBytes - 380;

/// Who sent a message up the tree. Its own key proves the id and the role.
struct Sender {
  NodeId id{};
  Role role = Role::kEdge;
  /// As its parent says. The port is 0 for the source's own messages.
  Address address;

  static auto fields(auto& self) { return std::tie(self.id, self.role, self.address); }
};

class Router {
 public:
  virtual ~Router() = default;

  /// At the leading source it is handed straight back.
  virtual void send_to_source(LocalTime now, ByteView message) = 0;
  /// From the leading source, along the way by which `to` last sent to it.
  virtual void send_from_source(LocalTime now, NodeId to, ByteView message) = 0;

  [[nodiscard]] virtual std::optional<NodeId> parent() const = 0;
  /// The certificate of the source whose beacon this node follows, if any.
  [[nodiscard]] virtual const Certificate* leader() const = 0;
  /// Where the feed's relays and sources listen, as far as this node knows.
  struct Server {
    NodeId id{};
    Role role = Role::kRelay;
    std::string region;
    Address address;
    /// Of a server with several lines.
    std::vector<Address> other_addresses;

    static auto fields(auto& self) {
      return std::tie(self.id, self.role, self.region, self.address, self.other_addresses);
    }
  };
  [[nodiscard]] virtual const std::vector<Server>& servers() const = 0;
};

}  // namespace lockstep
