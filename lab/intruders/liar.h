#pragma once

// A cluster in which one node tells lies, and the judgement of what they cost the others.

#include "core/tree/route_seal.h"
#include "lab/intruders/cluster.h"
#include "lab/intruders/lies.h"

namespace lockstep::test {

/// Which messages to each peer are altered. A lie that is told now and then is harder to pin down.
enum class Habit : std::uint8_t { kAlways, kNowAndThen, kOnce };
inline constexpr std::array kHabitNames{"always", "now and then", "once"};

/// Makes one node of a cluster tell a lie to every other.
class Liar {
 public:
  /// Before the cluster runs. It names `victim` where it names a node falsely.
  Liar(Cluster& cluster, VirtualNode& self, NodeId victim);

  /// Runs the cluster. The lies are all about one type of message. A peer that would get none of
  /// that type is sent one that the liar has overheard or made up.
  void tell_for(Duration span, std::vector<Lie> lies, Habit habit = Habit::kAlways);

 private:
  struct Listener {
    Tap::Face* face = nullptr;
    /// Before it was altered; empty until the lie has been told.
    Bytes first;
    LocalTime told_at = kLongAgo;
  };

  void rewrite(Listener& listener, Bytes& message);
  /// Returns whether it did.
  bool alter(Listener& listener, Bytes& message);
  void make_up(Listener& listener);

  Cluster& cluster_;
  VirtualNode& self_;
  NodeId victim_;
  RouteSealer sealer_;
  FeedTime stamp_{};
  std::deque<Listener> listeners_;
  /// The latest genuine message of each type.
  std::map<std::uint8_t, Bytes> overheard_;
  std::vector<Lie> lies_;
  Habit habit_ = Habit::kAlways;
};

/// What the liar is to the near edges. To the far one, the order of the relays is the reverse.
enum class Place : std::uint8_t {
  kEdge,
  kMain,
  kFirstBackup,
  kOnlyMeasured,
  /// The first backup, when the main supplier has just stopped.
  kSuccessor
};
inline constexpr std::array kPlaceNames{"edge", "main", "backup", "measured", "successor"};

/// A source, four relays in a row, three edges near the first and one near the last, with 2% loss.
class LiarsCluster {
 public:
  /// It returns with every edge playing.
  explicit LiarsCluster(Place place, std::uint64_t seed = 1);

  /// Runs it on with no lie, for long enough that a frame which was harmed is due.
  void settle();
  /// What honest nodes have lost so far, in words; empty if nothing.
  [[nodiscard]] std::string harm() const;
  [[nodiscard]] std::string logs() const;

  Cluster cluster;
  std::optional<Liar> liar;

 private:
  const VirtualNode* dishonest_ = nullptr;
};

}  // namespace lockstep::test
