#pragma once

// The new program's side of an upgrade; see handover.h. In an ordinary start it does nothing.

#include "app/upgrade/channel.h"

namespace lockstep {

class Takeover {
 public:
  /// Takes up the inherited sockets. Make it before any thread starts.
  Takeover();

  /// Tells the old program that this one can run, and waits until that has left the network.
  /// Returns its host's state, or nothing if there is no old program. Throws std::runtime_error if
  /// the upgrade is called off.
  Bytes await_turn(const std::string& version);
  void note_working();
  void note_failure(const std::string& why) const;
  /// Gives the old program's last entries for the record, once, when it has ended. It never blocks.
  /// The old program goes back to its own version unless this is called every second or so.
  std::optional<Bytes> take_last_entries();
  /// Whether the old program is still there.
  [[nodiscard]] bool is_under_way() const { return channel_.has_value(); }

 private:
  std::optional<UpgradeChannel> channel_;
  bool has_had_turn_ = false;
  bool is_working_ = false;
};

}  // namespace lockstep
