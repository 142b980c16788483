#pragma once

// A cluster in which one node tells lies, and the judgement of what they cost the others.

#include "core/tree/route_seal.h"
#include "lab/intruders/cluster.h"
#include "lab/intruders/lies.h"

namespace lockstep::test {

/// Makes one node of a cluster tell a lie to every other.
class Liar {
 public:
  /// Before the cluster runs. It names `victim` where it names a node falsely.
  Liar(Cluster& cluster, VirtualNode& self, NodeId victim);

  /// Runs the cluster. Each message of the lie's type is altered, or each peer's first one only. A
  /// peer that would get none is sent one that the liar has overheard or made up.
  void tell_for(Duration span, const Lie& lie, bool only_once = false);

 private:
  struct Listener {
    Tap::Face* face = nullptr;
    /// Before it was altered; empty until the lie has been told.
    Bytes first;
    LocalTime told_at = kLongAgo;
  };

  void rewrite(Listener& listener, Bytes& message);
  void alter(Listener& listener, Bytes& message);
  void make_up(Listener& listener);

  Cluster& cluster_;
  VirtualNode& self_;
  NodeId victim_;
  RouteSealer sealer_;
  FeedTime stamp_{};
  std::deque<Listener> listeners_;
  /// The latest genuine message of each type.
  std::map<std::uint8_t, Bytes> overheard_;
  const Lie* lie_ = nullptr;
  bool only_once_ = false;
};

/// What the liar is to the near edges. To the far one, the order of the relays is the reverse.
enum class Place : std::uint8_t { kEdge, kMain, kFirstBackup, kOnlyMeasured };
inline constexpr std::array kPlaceNames{"edge", "main", "backup", "measured"};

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
