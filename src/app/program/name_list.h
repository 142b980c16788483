#pragma once

// Keeps the addresses of some places current. Each name is looked up on its own, so that a dead
// name server delays no other, and keeps its last addresses while look-ups fail.

#include <functional>
#include <map>

#include "app/program/mailbox.h"
#include "core/base/event.h"
#include "core/base/time.h"
#include "os/net/socket_address.h"

namespace lockstep {

class NameList {
 public:
  using Listener = std::function<void(std::vector<Address>)>;

  NameList(Mailbox& mailbox, EventSink& events, Listener on_change);

  void set(const std::vector<HostPort>& places);
  /// Otherwise a name with both families stands for its IPv4 addresses alone.
  void use_both_families(bool both);
  /// Looks up the names whose answers are older than `max_age`.
  void tick(LocalTime now, Duration max_age);

 private:
  struct Entry {
    std::vector<Address> addresses;
    /// kNever for a number, and while a look-up runs.
    LocalTime answered_at = kLongAgo;
    bool failing = false;
  };

  void look_up(const HostPort& place);
  void handle_answer(const HostPort& place, std::vector<Address> addresses,
                     const std::string& error);
  void publish() const;

  Mailbox& mailbox_;
  EventSink& events_;
  Listener on_change_;
  bool both_families_ = false;
  std::vector<HostPort> places_;
  std::map<HostPort, Entry> entries_;
};

}  // namespace lockstep
