#pragma once

#include <array>
#include <vector>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// Tells from continuity counters whether a frame lost packets. Edges skip such a frame, so a
/// counter is believed only as far as its PID has earned it.
class Continuity {
 public:
  enum class Step : std::uint8_t {
    kNext,
    /// The same packet again, which is legal.
    kDuplicate,
    /// The counter jumped, but the last PES packet had ended and this is the start of another.
    kJumpBetweenUnits,
    kJump,
  };

  Step add(const Packet& packet);
  /// Holds that PID's last jump against the open frame.
  void suspect(Pid pid);
  [[nodiscard]] bool is_suspect(Pid pid) const;
  /// Whether the frame that ends here lost packets. `known_lost`: something else says that it did.
  bool end_frame(bool known_lost);
  /// That PID's next jump belongs to the open frame, whatever was lost from earlier ones.
  void carry_over(Pid pid);
  /// The counters start afresh, and the open frame is cleared of suspicion.
  void restart();
  /// The same, but that PID's last packet is the first of the new count.
  void restart_from(Pid pid);

  /// Counts every jump, even one that was excused.
  [[nodiscard]] std::uint64_t jumps() const { return jumps_; }

 private:
  /// How often something has happened lately.
  class Share {
   public:
    void add(bool happened);
    [[nodiscard]] unsigned count() const { return count_; }
    [[nodiscard]] unsigned total() const { return total_; }

   private:
    std::uint16_t count_ = 0;
    std::uint16_t total_ = 0;
  };

  struct Track {
    /// Its last packet's counter holds only while this equals the checker's.
    std::uint32_t generation = 0;
    /// The frame that held its last packet.
    std::uint64_t frame = 0;
    size_t payload_hash = 0;
    std::uint8_t counter = 0;
    bool padded = false;
    bool carries_pes = false;
    Share jumps;
    Share jumps_at_starts;
  };

  Step judge(Track& track, const Packet& packet, size_t payload_hash);

  std::vector<Track> tracks_ = std::vector<Track>(kNullPid);
  std::vector<Pid> suspects_;
  std::uint32_t generation_ = 1;
  std::uint64_t frame_ = 1;
  std::uint64_t last_lossy_frame_ = 0;
  std::uint64_t jumps_ = 0;
};

}  // namespace lockstep::ts
