#pragma once

// The messages that carry and repair the feed. Counters travel as their low 24 or 32 bits.

#include "core/feed/signed_epoch.h"
#include "core/link/message_type.h"

namespace lockstep {

enum class FeedMessage : std::uint8_t {
  /// DataHead, then a symbol.
  kData = static_cast<std::uint8_t>(Channel::kFeed),
  /// DataHead naming the first member, a row, the members, then the parity.
  kParity,
  kOrder,
  /// DataHead, then several short symbols; see packing.h.
  kPacked,
};

/// The low bits of a feed time in milliseconds, from which a child measures each packet's transit.
enum class SendStamp : std::uint16_t {};

constexpr SendStamp stamp_of(FeedTime time) {
  return static_cast<SendStamp>(time.time_since_epoch() / 1ms);
}
constexpr Duration time_since(SendStamp stamp, FeedTime now) {
  return 1ms * static_cast<std::int16_t>(static_cast<int>(stamp_of(now)) - static_cast<int>(stamp));
}

struct DataHead {
  Low24 link_number;
  SendStamp sent{};
  StreamTag stream{};
  Low24 seq;

  static auto fields(auto& self) {
    return std::tie(self.link_number, self.sent, self.stream, self.seq);
  }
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
/// The time to send a usual group's parity at a link's pace. A long group's last rows are needed
/// only in a burst, and have the time by which a frame may be late.
inline constexpr Duration kGuardTime = 5ms;
/// The fastest that a child is served, in feeds: enough for a keyframe, a group's parity or
/// catching up to take little time.
inline constexpr double kFullPace = 6;

/// In feeds: what a line needs for the feed and ordinary repair.
inline constexpr double kLeastToCarry = 1.15;

/// What a feed takes on the wire with no loss.
inline double wire_bps(double feed_bps) { return (1.07 * feed_bps) + 50e3; }
inline double wire_bps(const Beacon& beacon) { return wire_bps(beacon.bits_per_second); }
inline double full_pace_bps(double feed_bps) { return std::max(6e6, kFullPace * feed_bps); }
inline double full_pace_bps(const Beacon& beacon) { return full_pace_bps(beacon.full_bps()); }

/// An evenly spread share of all symbols. Stripes that do not overlap share no symbol.
struct Stripe {
  static constexpr std::uint8_t kWhole = 64;

  std::uint8_t from = 0;
  std::uint8_t to = 0;

  [[nodiscard]] bool empty() const { return to <= from; }
  [[nodiscard]] double share() const {
    return empty() ? 0 : std::min(1.0, 1.0 * (to - from) / kWhole);
  }
  [[nodiscard]] bool contains(Seq seq) const {
    // Near the golden ratio, so that any run of symbols is split in about the right proportion.
    const Seq place = seq * 39 % kWhole;
    return place >= from && place < to;
  }

  static auto fields(auto& self) { return std::tie(self.from, self.to); }
};

inline constexpr Stripe kWholeFeed{0, Stripe::kWhole};

/// What a child wants of one supplier, and when. The four leads count back from a symbol's deadline
/// to the moment at which the supplier sends.
struct Terms {
  /// These symbols are sent as soon as the supplier has them.
  Stripe stripe;
  /// Any other symbol is sent only if the child still lacks it at this lead.
  Millis16 fill_lead{};
  /// Repairs are finished by this lead if a little parity does it, which leaves room for a dropout.
  Millis16 reserve_lead{};
  /// Even if that takes enough parity for a burst.
  bool reserve_is_firm = false;
  /// The last lead at which a packet is sure to reach every edge below in time.
  Millis16 last_lead{};
  /// Later than this, a packet is useless.
  Millis16 useless_lead{};
  Millis16 round_trip{};
  /// The supplier may rest this long between sends, so that each is large.
  Millis16 gathering{};
  std::uint8_t loss_percent = 0;
  std::uint32_t kbps = 0;
  /// The main supplier is failing, so what this backup sends is no spare copy.
  bool stands_in = false;
  /// The next order may come this much later than usual, since nothing is lacking.
  Millis16 pause{};

  static auto fields(auto& self) {
    return std::tie(self.stripe, self.fill_lead, self.reserve_lead, self.reserve_is_firm,
                    self.last_lead, self.useless_lead, self.round_trip, self.gathering,
                    self.loss_percent, self.kbps, self.stands_in, self.pause);
  }
};

/// What has come over one path, by which the supplier measures its own line.
struct PathReceipt {
  /// The low bits of a running count.
  std::uint16_t packets = 0;
  /// Of the last to arrive.
  SendStamp sent{};
  Millis16 transit{};

  void add(SendStamp its_stamp, Duration its_transit) {
    *this = {static_cast<std::uint16_t>(packets + 1), its_stamp, to_millis16(its_transit)};
  }

  static auto fields(auto& self) { return std::tie(self.packets, self.sent, self.transit); }
};

/// Stands for the child's last Probe, with these of its fields changed.
struct ProbeAgain {
  std::uint16_t number = 0;
  FeedTime beacon{};
  FeedTime spares_beacon{};

  static auto fields(auto& self) { return std::tie(self.number, self.beacon, self.spares_beacon); }
};

/// The one message by which a node gets the feed. It is complete each time, so a lost one costs
/// only time, and it lapses unless another follows.
struct Order {
  std::uint16_t count = 0;
  /// Every packet up to this link number has arrived or is lost.
  std::uint32_t settled = 0;
  /// Nothing has come lately, so no packet that had time to arrive is merely held up in a queue.
  bool quiet = false;
  PathReceipt receipt;
  Terms terms;
  std::vector<LossReport> reports;
  std::optional<ProbeAgain> probe;

  static auto fields(auto& self) {
    return std::tie(self.count, self.settled, self.quiet, self.receipt, self.terms, self.reports,
                    self.probe);
  }
};

}  // namespace lockstep
