#pragma once

// Counts a stream's errors as ETSI TR 101 290 defines them. It goes by the letter of the standard,
// as an analyser does, and so has no say in which frames are played.

#include <map>
#include <optional>

#include "core/ts/aligner.h"
#include "core/ts/leg_status.h"
#include "core/ts/tables.h"

namespace lockstep::io {

class StreamHealth {
 public:
  StreamHealth() = default;
  StreamHealth(const StreamHealth&) = delete;
  StreamHealth& operator=(const StreamHealth&) = delete;

  /// The stream's next bytes, cut anywhere.
  void add(LocalTime arrived, ByteView bytes);
  /// What follows is another stream.
  void restart();

  [[nodiscard]] const StreamErrors& errors() const { return errors_; }

 private:
  struct Track {
    std::optional<unsigned> counter;
    bool was_repeated = false;
    /// When a packet of it last came, or for a table's PID a whole table.
    std::optional<LocalTime> seen;
    std::optional<ts::Ticks> pcr;
    LocalTime pcr_arrived{};
    ts::SectionReader sections;
  };

  void take_packet(const ts::Packet& packet);
  /// Returns whether the packet is no repeat.
  bool check_counter(Track& track, const ts::Packet& packet);
  void check_tables(Track& track, const ts::Packet& packet, bool is_pmt);
  void check_pcr(Track& track, const ts::Packet& packet);
  void check_absences();
  void expect_within(Duration limit, ts::Pid pid, StreamError error);
  void count(StreamError error, size_t times = 1) { errors_[static_cast<size_t>(error)] += times; }

  ts::Aligner aligner_{[this](ByteView packets) {
                         ts::for_each_packet(packets,
                                             [this](const auto& one) { take_packet(one); });
                       },
                       [this](ByteView junk) { junk_bytes_ += junk.size(); }};
  ts::Tables tables_;
  std::map<ts::Pid, Track> tracks_;
  LocalTime now_ = kLongAgo;
  /// Since the last packet.
  size_t junk_bytes_ = 0;
  StreamErrors errors_{};
};

}  // namespace lockstep::io
