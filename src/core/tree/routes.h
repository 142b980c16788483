#pragma once

#include <unordered_map>

#include "core/tree/directory.h"

namespace lockstep {

class RoutedListener {
 public:
  virtual ~RoutedListener() = default;
  /// `message` is not empty.
  virtual void handle_from_node(LocalTime now, const Sender& sender, ByteView message) = 0;
  virtual void handle_from_source(LocalTime now, ByteView message) = 0;
};

/// Passes messages up along parents, and back down the way that they came.
class Routes final : public Router {
 public:
  Routes(TreeContext& context, const Directory& directory, RoutedListener& listener);

  void send_to_source(LocalTime now, ByteView message) override;
  void send_from_source(LocalTime now, NodeId to, ByteView message) override;
  [[nodiscard]] std::optional<NodeId> parent() const override;
  [[nodiscard]] const Certificate* leader() const override;
  [[nodiscard]] const std::vector<Server>& servers() const override;

  // Without the type byte.
  void handle_up(LocalTime now, const Peer& from, ByteView body);
  void handle_down(LocalTime now, const Peer& from, ByteView body);
  void forget_old(LocalTime now);

 private:
  struct Route {
    NodeId via{};
    LocalTime used_at = kLongAgo;
    /// Messages in the current second.
    unsigned messages = 0;
    LocalTime second_ends = kLongAgo;
  };

  void pass_up(LocalTime now, std::uint8_t hops_left, const Sender& sender, ByteView message);
  void pass_down(LocalTime now, std::uint8_t hops_left, NodeId to, ByteView message);

  TreeContext& context_;
  const Directory& directory_;
  RoutedListener& listener_;
  std::unordered_map<NodeId, Route> routes_;
  LocalTime next_sweep_ = kLongAgo;
};

}  // namespace lockstep
