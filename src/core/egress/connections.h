// An output may have several receivers, which come and go. One that connects is not sent what
// another holds, and its answers say nothing of that. So each connection has its own Confirmations,
// and a frame is played if one that was sent it lasted until it was due there.
#pragma once

#include <map>
#include <span>

#include "core/egress/confirmations.h"

namespace lockstep {

/// What a writer knows of one of its connections. The fields are as Confirmations takes them.
struct Connection {
  /// No later connection of the output has the same.
  std::int64_t id = 0;
  LocalTime heard_at = kNever;
  /// Of the last frame that was sent.
  LocalTime played_at = kLongAgo;
  bool tells_of_loss = true;
  /// Since it was last asked.
  std::vector<LocalTime> given_up;
  bool can_hang_up = true;
};

class Connections {
 public:
  /// Any other connection has ended.
  void note(LocalTime now, std::span<const Connection> open);
  /// The frame has left on the connections that were last noted. `miss` counts if there are none.
  void add(LocalTime now, const FrameLabel& frame, Duration holds_for, Miss miss = {});
  // As in Confirmations.
  void stop_listening();
  void settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates);
  [[nodiscard]] std::optional<FrameNumber> newest_answered() const { return newest_answered_; }

 private:
  struct Peer {
    /// It knows each frame by its place among all that were added, since a channel's numbers may go
    /// back.
    Confirmations frames;
    LocalTime played_at = kLongAgo;
    bool can_hang_up = true;
    bool is_open = true;
  };
  struct Sent {
    /// The best that any connection has told.
    FrameFate fate;
    /// How many have yet to tell.
    size_t awaited = 0;
  };

  void take_fates(Peer& peer, LocalTime now, bool has_ended);

  std::map<std::int64_t, Peer> peers_;
  LocalTime noted_at_ = kLongAgo;
  std::deque<Sent> sent_;
  /// The place of the first of those.
  std::uint64_t first_ = 0;
  std::optional<std::uint64_t> answered_place_;
  std::optional<FrameNumber> newest_answered_;
};

}  // namespace lockstep
