#pragma once

// The messages that carry and repair the feed. Counters travel as their low 32 bits.

#include "core/feed/records.h"
#include "core/link/message_type.h"

namespace lockstep {

enum class FeedMessage : std::uint8_t {
  /// DataHead, then a symbol.
  kData = static_cast<std::uint8_t>(Channel::kFeed),
  /// DataHead naming the first member, a row, the members, then the parity.
  kParity,
  /// A link number alone, so that a quiet parent is not taken for dead.
  kPulse,
  kFeedback,
};

struct DataHead {
  std::uint32_t link_number = 0;
  StreamTag stream{};
  std::uint32_t seq = 0;

  static auto fields(auto& self) { return std::tie(self.link_number, self.stream, self.seq); }
};

/// A length byte and a bit for each symbol from the first member on.
void write_members(Writer& writer, std::span<const Seq> members);
std::vector<Seq> read_members(Reader& reader, Seq first);

/// Which symbols of [from, to) a child lacks.
struct LossReport {
  StreamTag stream{};
  std::uint32_t from = 0;
  std::uint32_t to = 0;
  /// It wants nothing before `from`.
  bool is_first = true;
  /// It has nothing from `to` on.
  bool is_last = true;
  /// Lengths of runs, as variable-length numbers.
  Bytes runs;

  static auto fields(auto& self) {
    return std::tie(self.stream, self.from, self.to, self.is_first, self.is_last, self.runs);
  }
};

/// Reports on all of `missing`, which rises and lies before `end`; each fits in a packet.
std::vector<LossReport> report_losses(StreamTag stream, std::span<const Seq> missing, Seq end);
/// Appends the report's missing symbols that lie in [low, high).
void read_losses(const LossReport& report, Seq low, Seq high, std::vector<Seq>& missing);

/// From a loss to its report leaving, with one report lost.
inline constexpr Duration kReportDelay = 25ms;

/// What a child tells its parent of the path between them and of the time that it needs.
struct PathTerms {
  Millis16 round_trip{};
  /// A packet sent later than this before its deadline is useless.
  Millis16 cutoff{};
  /// How long before its deadline a packet must be sent to be sure to reach every edge in time.
  Millis16 need{};
  /// The same with a reserve for a failover.
  Millis16 wish{};
  std::uint8_t loss_percent = 0;
  /// 0 for no limit.
  std::uint32_t downlink_kbps = 0;

  static auto fields(auto& self) {
    return std::tie(self.round_trip, self.cutoff, self.need, self.wish, self.loss_percent,
                    self.downlink_kbps);
  }
};

enum class Request : std::uint8_t {
  /// The whole feed.
  kSubscribe,
  /// The same, from a child that has nowhere else to go.
  kInsist,
  /// Only the symbols listed.
  kHedge,
  kRelease,
};

/// Complete each time, so a lost one costs only time. The first one is the subscription.
struct Feedback {
  Request request = Request::kSubscribe;
  std::uint16_t count = 0;
  /// Every packet up to this link number has arrived or is lost.
  std::uint32_t settled = 0;
  PathTerms terms;
  std::vector<LossReport> reports;

  static auto fields(auto& self) {
    return std::tie(self.request, self.count, self.settled, self.terms, self.reports);
  }
};

}  // namespace lockstep
