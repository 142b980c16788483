#pragma once

// Decides when a source that follows should lead.
//
// It leads when the feed has lacked, for long enough, something that it could supply: a signed
// epoch, frames, or beacons. A node that lacks it too must have heard this source since, or the
// failure may be this source's own. Where the leader's own words show the fault, such as lost
// input, it is enough that any node hears this source.
//
// A leader that is only short of uplink is relieved only by a source that has room. Otherwise each
// would find the other failing, and they would take the lead from each other without end.

#include <array>
#include <variant>

#include "core/base/freeze_watch.h"
#include "core/source/starved_peers.h"
#include "core/tree/context.h"

namespace lockstep {

class LeaderWatch {
 public:
  /// What the source knows of itself.
  struct Situation {
    /// Its disk says that the feed has run before.
    bool remembers_feed = false;
    /// The epoch is this source's own, from before a restart.
    bool is_own_epoch = false;
    bool hears_other_source = false;
    bool is_locked = false;
    /// It has the feed's time at least roughly, locked or not.
    bool has_time = false;
    /// It has worked out the feed's time from its encoder's stamps, and no neighbour's clock
    /// rules the result out.
    bool has_encoders_time = false;
    /// By its newest beacon.
    bool leader_has_input = false;
    /// Its beacon says that it has had no new picture since it took over.
    bool leader_is_behind = false;
    /// The leader still speaks, and the feed has had all of this source's input that is due.
    bool has_nothing_new = false;
    /// It would have to let the horizon pass, and then cut in at a keyframe.
    bool is_cold = false;
    /// It signs whatever frames the leader fails to, so none waits for a takeover.
    bool signs_spares = false;
    /// The leader has contradicted those spares.
    bool is_contradicted = false;
    /// Another source is doing so just now.
    bool has_others_spares = false;
    /// The leader's stream comes here so slowly or so late that much of it is lacking.
    bool is_falling_behind = false;
    RoomToLead room = RoomToLead::kEnough;
    /// The leader's encoder has stopped making pictures, and this source's has not.
    bool alone_has_pictures = false;
    /// The leader's input has lost frames that this source could still supply.
    bool could_mend_loss = false;
    /// It holds the slate by a command which the leader, by its last beacon here, has missed.
    bool alone_holds_slate = false;
  };

  /// `defers`: let the other source go first when both could lead.
  LeaderWatch(LocalTime now, bool defers)
      : deference_(defers ? 2 : 1), started_at_(now), following_since_(now) {}

  /// The node has entered another source's epoch. `gave_way`: it led until now.
  void follow(LocalTime now, const Frontier& frontier, bool gave_way);
  /// How far the feed has come at this node. `is_flowing`: at the full rate.
  void observe(LocalTime now, const Frontier& frontier, bool is_flowing = false);
  void hear(LocalTime now, const PeerNews& news);
  void forget(NodeId node) { peers_.forget(node); }
  /// The newest frame of this source's own input began at `at`. `is_behind`: the feed has had it.
  void note_input(LocalTime at, bool is_behind = false);
  /// The latest of this process.
  void note_freeze(const Freeze& freeze);

  /// Nothing if the source should go on following.
  [[nodiscard]] std::optional<std::string_view> reason_to_lead(LocalTime now,
                                                               const Situation& situation) const;

 private:
  /// No node has shown a signed epoch of the feed.
  struct NoLeader {};
  /// No frame of the leader's epoch has been heard of.
  struct NewLeader {};
  struct Sending {
    LocalTime frames_rose_at;
  };

  /// What the feed lacks.
  struct Lack {
    std::string_view reason;
    /// A starved node must have heard this source later than this.
    LocalTime since;
  };

  [[nodiscard]] bool has_room(LocalTime now, const Situation& situation) const;
  [[nodiscard]] bool is_first(LocalTime now, const Situation& situation) const;
  [[nodiscard]] std::optional<Lack> lack_of_frames(LocalTime now, const Situation& situation) const;
  [[nodiscard]] std::optional<Lack> lack_of_beacons(LocalTime now,
                                                    const Situation& situation) const;
  /// Whether its clock is as good as waiting can make it.
  [[nodiscard]] bool knows_time(LocalTime now, const Situation& situation) const;
  [[nodiscard]] LocalTime awake_since() const;
  /// When a wait for word from others ends. Only time awake counts. Much may have changed in a
  /// freeze, so each is also followed by as long awake, up to the whole wait.
  [[nodiscard]] LocalTime end_of_wait(LocalTime since, Duration wait) const;
  /// How long the input rests by habit, if it comes in lumps. The leader's is taken to do the same.
  [[nodiscard]] Duration usual_pause() const;
  /// Returns whether the frames have come further.
  bool note_progress(LocalTime now, const Frontier& frontier);

  int deference_;
  StarvedPeers peers_;
  LocalTime started_at_;
  LocalTime following_since_;
  /// It gave way because nodes lacked its frames. Its line may still be thin, and then it sees too
  /// little of its successor to judge that.
  LocalTime on_probation_until_ = kLongAgo;
  std::variant<NoLeader, NewLeader, Sending> leader_;

  /// In the epoch that the node follows, here or at any node whose word counts.
  Frontier furthest_;
  LocalTime beacons_rose_at_ = kLongAgo;
  LocalTime input_at_ = kLongAgo;
  /// The input's last few pauses that were longer than kSilence, with their ends, oldest first.
  std::array<std::pair<LocalTime, Duration>, 3> pauses_{
      {{kLongAgo, {}}, {kLongAgo, {}}, {kLongAgo, {}}}};
  /// The last few, oldest first.
  std::array<Freeze, 64> freezes_{};
  /// The first frame of the input's unbroken run since the leader's frames last rose.
  std::optional<LocalTime> unmatched_since_;
  /// It gave way to the leader, and has had no frame from it since.
  bool takes_edges_word_ = false;
};

}  // namespace lockstep
