#pragma once

#include "lab/sim/packet.h"

namespace lockstep::lab {

/// What all simulated machines share: their addresses and inboxes.
class Network {
 public:
  explicit Network(const World& world);

  /// No packet arrives sooner, so machines can run this long without hearing of each other.
  [[nodiscard]] Duration least_delay() const { return least_delay_; }

  [[nodiscard]] Address address_of(NodeLine end, Face face) const;
  [[nodiscard]] static Face face_of(const Address& address);
  /// Who has or had `address`.
  [[nodiscard]] std::optional<NodeLine> owner_of(const Address& address) const;
  // Only while no machine runs.
  void change_port(NodeIndex node);
  void change_host(NodeIndex node);

  Inbox& inbox(NodeIndex node) { return inboxes_[node]; }

 private:
  const World& world_;
  Duration least_delay_;
  std::vector<Address> addresses_;
  std::vector<Inbox> inboxes_;
};

}  // namespace lockstep::lab
