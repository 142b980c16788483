#pragma once

// A relay that moves is found again by its name, so names are looked up for as long as the node
// runs.

#include "app/config/config.h"
#include "app/program/name_list.h"
#include "core/host/host.h"

namespace lockstep {

/// Tells a node what the names in its file stand for now: those to join, and its own public one.
class AddressBook {
 public:
  AddressBook(Mailbox& mailbox, EventSink& events, Host& host, const Config& config);

  void set_join(const std::vector<HostPort>& places) { join_.set(places); }
  /// Call it a few times a second.
  void tick(LocalTime now);

 private:
  Host& host_;
  /// When a relay or source was last heard, or this node started.
  LocalTime heard_at_;
  NameList join_;
  NameList own_;
};

}  // namespace lockstep
