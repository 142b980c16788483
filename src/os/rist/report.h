#pragma once

// RTCP as RIST uses it: a sender's or receiver's report, its name, and then any requests.

#include <optional>
#include <string>
#include <vector>

#include "os/rist/wire.h"

namespace lockstep::rist {

struct Report {
  /// The sequence numbers from `first` on.
  struct Run {
    std::uint16_t first = 0;
    std::uint32_t count = 1;

    bool operator==(const Run&) const = default;
  };
  /// A sender's RTP stamp at a date.
  struct Clock {
    UtcTime date{};
    std::uint32_t stamp = 0;
    /// How much it has sent, without repairs. Both wrap.
    std::uint32_t packets = 0;
    std::uint32_t payload_bytes = 0;
  };
  /// How a flow arrives, as in RFC 3550's report block.
  struct Reception {
    std::uint32_t flow = 0;
    /// In 256ths since the last report, and in all. Repairs do not lower them.
    std::uint8_t fraction_lost = 0;
    std::uint32_t lost = 0;
    /// With the count of its wraps above it.
    std::uint32_t highest_sequence = 0;
    Ticks jitter{};
    /// The `date_mark` of the sender's last report, or 0, and how long ago that came.
    std::uint32_t date_mark = 0;
    Duration since_date_mark{};
  };
  /// By which either end measures the round trip.
  struct Echo {
    std::uint32_t source = 0;
    /// The asker's own, and returned as it is.
    std::uint64_t time = 0;
    Duration held{};
    /// By which the asker learns whether packets of that size pass.
    Bytes padding;
  };

  /// The SSRC of whoever reports.
  std::uint32_t source = 0;
  /// These two are only written.
  std::string name;
  std::optional<Clock> clock;
  /// Only read: of a sender's report, the middle 32 bits of its date.
  std::optional<std::uint32_t> date_mark;
  /// Of a receiver's report. Only its `date_mark` is read.
  std::optional<Reception> reception;
  /// What a receiver asks for again, and of which flow.
  std::vector<Run> lacking;
  std::uint32_t flow = 0;
  std::optional<Echo> echo_request;
  std::optional<Echo> echo_answer;
};

/// With this many runs a report still fits any path.
inline constexpr size_t kMostRunsInReport = 200;

Bytes write_report(const Report& report);
/// Random bytes pass with a chance of under one in 2^40.
std::optional<Report> parse_report(ByteView packet);

}  // namespace lockstep::rist
