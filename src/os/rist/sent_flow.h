#pragma once

// The sending end of a flow: numbers its packets, and keeps them for as long as a receiver may ask
// for them again.

#include <deque>
#include <functional>
#include <optional>

#include "os/rist/report.h"

namespace lockstep::rist {

class SentFlow {
 public:
  /// Returns whether there was room for the packet.
  using Send = std::function<bool(ByteView packet)>;

  /// `kbps` limits the feed and its repair together, by leaving out repair.
  SentFlow(std::uint32_t id, Duration buffer, std::optional<int> kbps)
      : id_(id & ~kRepairBit), buffer_(buffer), kbps_(kbps) {}

  [[nodiscard]] std::uint32_t id() const { return id_; }
  /// Another output goes on with the flow.
  void set_limits(Duration buffer, std::optional<int> kbps) {
    buffer_ = buffer;
    kbps_ = kbps;
  }
  /// A receiver releases the payload its buffer after `due`. One that finds no room has no number.
  bool add(LocalTime now, LocalTime due, ByteView payload, const Send& send);
  void repair(LocalTime now, const std::vector<Report::Run>& lacking, const Send& send);
  [[nodiscard]] size_t kept_bytes() const { return kept_bytes_; }

 private:
  struct Kept {
    LocalTime sent{};
    Bytes packet;
  };

  void advance(LocalTime now);

  std::uint32_t id_;
  Duration buffer_;
  std::optional<int> kbps_;
  std::uint16_t next_sequence_ = 0;
  /// The last is the one before `next_sequence_`.
  std::deque<Kept> kept_;
  size_t kept_bytes_ = 0;
  /// What repair may still send, so that no request can multiply the feed.
  double allowance_bytes_ = 0;
  LocalTime advanced_ = kNever;
};

}  // namespace lockstep::rist
