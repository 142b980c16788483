#pragma once

// Most muxers send sound in lumps: one PES packet, which states its length and bears the PCR that
// its frame is cut at. Time cannot tell whether a loss took a lump's start, since lumps grow
// several times longer when the sound falls quiet. But the length says at which count the next lump
// must start, if none lies between.

#include <optional>

#include "core/ts/counter.h"

namespace lockstep::ts {

class LumpCheck {
 public:
  /// Of the starts between the last two cuts.
  enum class Starts : std::uint8_t {
    kNoneLost,
    /// The stream has no such lumps, or no more than the rest of one is known to be missing.
    kUnknown,
    /// A count or the transport shows room for a lump, which another cause could have left too.
    kMayBeLost,
    kSomeLost,
  };

  /// Takes each packet of a stream without pictures. `is_cut`: a frame starts with it.
  void add(const Packet& packet, bool is_cut);
  /// `hole_bytes`: the most that the transport has lost there, or 0 if it has told of nothing.
  [[nodiscard]] Starts judge(size_t hole_bytes) const;
  /// Whether the lump before the last cut was not of the length that it stated.
  [[nodiscard]] bool shows_loss() const { return ended_ && ended_->bytes_due != 0; }
  /// Whether the next lump started with the count that was due, as it does when a datagram has only
  /// come twice or out of turn.
  [[nodiscard]] bool counts_on() const { return ended_ && ended_->counts_on; }
  /// Whether it did not, even before the stream is known to come in lumps.
  [[nodiscard]] bool has_jumped() const { return has_jumped_; }

 private:
  struct Lump {
    Pid pid = kNullPid;
    std::int64_t bytes_due = 0;
    std::int64_t packets_due = 0;
    unsigned next_count = 0;
    /// The next lump started with that count.
    bool counts_on = false;
  };

  void end_lump(const Packet& next);

  Counter counter_;
  std::optional<Lump> open_;
  /// Only while the stream is known to come in such lumps.
  std::optional<Lump> ended_;
  /// Since the last frame that was anything else.
  int whole_lumps_ = 0;
  bool has_jumped_ = false;
};

}  // namespace lockstep::ts
