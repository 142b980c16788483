#pragma once

#include "core/control/control.h"
#include "core/link/test_network.h"

namespace lockstep::test {

/// A host that has links and controls, and no feed.
class Member final : public LinkHost {
 public:
  using LinkHost::LinkHost;

  void peer_up(LocalTime now, const Peer& peer) override {
    LinkHost::peer_up(now, peer);
    control.peer_up(now, peer);
  }
  void handle_message(LocalTime now, LocalTime /*arrived*/, const Peer& from, Path /*path*/,
                      ByteView message) override {
    ++control_messages;
    if (message[0] != ignored_type) control.handle_message(now, from, message);
  }
  [[nodiscard]] std::vector<Bytes> notices_for(const Certificate& refused) const override {
    return control.notices_for(refused);
  }
  void handle_notice(LocalTime now, ByteView notice) override {
    control.handle_notice(now, notice);
  }
  LocalTime advance(LocalTime now) override {
    if (now >= tick_at_) {
      tick_at_ = now + 100ms;
      control.tick(now);
    }
    return std::min(tick_at_, LinkHost::advance(now));
  }
  void issue(const ControlRecord& record, UtcTime date = kTestDate) {
    control.issue(network.now, date, record);
  }

  Policy policy;
  Control control{links, *this, [this] { policy = control.policy_for("cup"); }};
  int control_messages = 0;
  /// As at a release that does not know it.
  std::optional<std::uint8_t> ignored_type;

 private:
  LocalTime tick_at_ = kLongAgo;
};

inline bool allows(const Member& server, const std::string& edge) {
  return server.control.rights().allows(node_id(edge), "cup", kTestDate);
}

}  // namespace lockstep::test
