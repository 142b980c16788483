#pragma once

// The sending end of a flow: numbers its packets, and keeps them for as long as a receiver may ask
// for them again.

#include <deque>
#include <functional>
#include <optional>

#include "os/rist/report.h"
#include "os/rist/tuning.h"

namespace lockstep::rist {

/// The ports that a caller sends from in the simple profile, or zeros.
struct Origin {
  std::uint16_t feed = 0;
  std::uint16_t reports = 0;

  static auto fields(auto& self) { return std::tie(self.feed, self.reports); }
};

class SentFlow {
 public:
  /// Returns whether there was room for the packet.
  using Send = std::function<bool(ByteView packet)>;

  /// Who asks for a repair. The members of a group have one `id`, since each gets every repair.
  struct Asker {
    std::uint64_t id = 0;
    Duration round_trip{};
  };

  SentFlow(std::uint32_t id, Duration buffer, const Tuning& tuning = {})
      : id_(id & ~kRepairBit), buffer_(buffer), tuning_(tuning) {}

  /// For the next program, in an upgrade. It includes the packets that may yet be asked for.
  [[nodiscard]] Bytes hand_over() const;
  /// Nothing unless that is what hand_over() gave. It has no limits yet.
  static std::optional<SentFlow> take_over(ByteView handed_over);

  [[nodiscard]] std::uint32_t id() const { return id_; }
  [[nodiscard]] Origin origin() const { return origin_; }
  void set_origin(Origin origin) { origin_ = origin; }
  /// Another output goes on with the flow.
  void set_limits(Duration buffer, const Tuning& tuning) {
    buffer_ = buffer;
    tuning_ = tuning;
  }
  /// A receiver releases the payload its buffer after `due`. One that finds no room has no number.
  bool add(LocalTime now, LocalTime due, ByteView payload, const Send& send);
  void repair(LocalTime now, const Asker& asker, const std::vector<Report::Run>& lacking,
              const Send& send);
  /// When those of the packets left that are still kept, in order and each time once.
  [[nodiscard]] std::vector<LocalTime> sent_at(const std::vector<Report::Run>& packets) const;
  /// For a sender's report.
  [[nodiscard]] Report::Clock clock(LocalTime now, UtcTime date) const {
    return {date, stamp_of(now), packets_, payload_bytes_};
  }
  [[nodiscard]] size_t kept_bytes() const { return kept_bytes_; }

 private:
  struct Kept {
    LocalTime sent{};
    Bytes packet;
    /// How often it has been sent again to the last who asked, and when last.
    std::uint64_t asker = 0;
    int repairs = 0;
    LocalTime repaired = kLongAgo;

    static auto fields(auto& self) { return std::tie(self.sent, self.packet); }
  };

  struct HandedOver;

  void advance(LocalTime now);
  /// In `kept_`: the first of the run, and the one after its last.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> places_of(const Report::Run& run) const;
  [[nodiscard]] bool may_repair(LocalTime now, const Asker& asker, const Kept& kept) const;

  std::uint32_t id_;
  Origin origin_;
  Duration buffer_;
  Tuning tuning_;
  std::uint32_t packets_ = 0;
  std::uint32_t payload_bytes_ = 0;
  std::uint16_t next_sequence_ = 0;
  /// The last is the one before `next_sequence_`.
  std::deque<Kept> kept_;
  size_t kept_bytes_ = 0;
  /// What repair may still send, so that no request can multiply the feed.
  double allowance_bytes_ = 0;
  LocalTime advanced_ = kNever;
};

}  // namespace lockstep::rist
