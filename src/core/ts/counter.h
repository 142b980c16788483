#pragma once

// Follows one PID's continuity counter. Real muxers count in several wrong ways, and a loss may
// cost a frame, so a counter is believed only as far as it has earned it.

#include <array>
#include <optional>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

class Counter {
 public:
  enum class Step : std::uint8_t {
    kNext,
    /// The same packet again, which is legal.
    kDuplicate,
    /// The muxer began a new count, as it announced or as it does by habit.
    kNewCount,
    kJump,
  };

  /// Takes every packet of that PID.
  Step add(const Packet& packet);
  void expect_new_count() { last_.reset(); }
  /// Whether it moves by ones so often that a jump means loss, and the lack of one means none.
  [[nodiscard]] bool is_believed() const;
  /// Whether the jump at hand is the only one in its past, however short that is.
  [[nodiscard]] bool is_first_jump() const { return jumps_.count == 1 && jumps_.total > 1; }
  /// The same, even where it is too soon to tell that jump from a habit of counting afresh.
  [[nodiscard]] bool has_just_broken() const { return has_jumped_ && is_first_jump(); }

 private:
  /// How often something has happened lately.
  struct Share {
    unsigned count = 0;
    unsigned total = 0;

    void add(bool happened);
  };

  Step judge(const Packet& packet, unsigned advance);

  std::optional<unsigned> last_;
  LastPayload payload_;
  /// Packets without payload since the last with. By the standard they do not move the counter.
  unsigned empty_packets_ = 0;
  /// Whether the last ones did.
  bool counts_empty_packets_ = true;
  bool has_jumped_ = false;
  Share jumps_;
  Share jumps_at_starts_;
};

/// The continuity counters that a run of packets has reached.
class PacketCounters {
 public:
  [[nodiscard]] bool is_followed_by(const Packet& packet) const;
  /// Whether it has seen a packet of that PID, so that is_followed_by() says something.
  [[nodiscard]] bool knows(Pid pid) const { return pid != kNullPid && last_.at(pid); }
  void note(const Packet& packet);

  /// Those of the lowest PIDs, each as 16 times the PID plus the count. They travel in beacons.
  [[nodiscard]] std::vector<std::uint32_t> some() const;
  static PacketCounters from(const std::vector<std::uint32_t>& counts);

 private:
  std::array<std::optional<std::uint8_t>, kNullPid> last_;
};

}  // namespace lockstep::ts
