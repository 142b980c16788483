#pragma once

// A server's outgoing lines. Each has one rate, stated or measured, and one budget, which all feeds
// draw on in the operator's order. So have the host as a whole and its processor.
//
// Seats go first to the copies that nobody else can make, feed by feed, and then to further copies
// for relays; see seating.h. Each turn of sending goes round the feeds once for each Round.
//
// The feeds that fit well go first, and among them the one with the least time left. A backlog, as
// after a sag or a failover, is then a short delay to all of them. By the operator's order it would
// all fall on the last, and be too long for it. A feed that only just fits has what they leave.
//
// That is best only while all can be on time. If the line stays short until a feed is late, they do
// not fit after all, and the operator's order decides, so that the last bears it alone.

#include "core/fanout/fanout.h"
#include "core/fanout/uplink_meter.h"

namespace lockstep {

class Uplinks {
 public:
  /// Those of the whole host, in bits a second.
  struct Limits {
    std::optional<double> stated;
    /// As ProcessorLoad gives them.
    std::optional<double> processor_capacity;
    std::optional<double> processor_limit;
  };

  explicit Uplinks(const FeedLinks& links) : links_(links), lines_(links.lines().size()) {}

  /// In the operator's order. Call it again as soon as one has ended.
  void set_feeds(std::vector<Fanout*> feeds) { feeds_ = std::move(feeds); }
  /// Measures the lines, and tells each feed what room it has. Call it about every 20 ms.
  /// Returns what the feeds leave of the tightest limit, in bits a second, if any is known.
  std::optional<double> share(LocalTime now, const Limits& limits);
  void send(LocalTime now);
  /// The processor time of the host's last turn.
  void note_work(Duration worked) { worked_ = worked; }
  [[nodiscard]] LocalTime next_wake() const;
  [[nodiscard]] bool has_children() const;

 private:
  struct Line {
    UplinkMeter meter;
    RateCap cap;
    /// What offers, orders and the clocks take.
    double other_bps = 0;
    /// All that it had sent at the last sharing, and what the feeds have sent since.
    double bytes_explained = 0;
    /// In this turn.
    double bytes_left = 0;
    bool holds_back_members = false;
    /// When it, or the host as a whole, last did.
    LocalTime held_back_at = kLongAgo;
  };

  struct Turn {
    Fanout* feed = nullptr;
    SendTurn send;
    bool fits_well = true;
    LocalTime last_chance = kNever;
  };

  /// Fills `queue_`, and returns how many at its head fit well.
  size_t queue_turns(LocalTime now, bool is_short);
  /// `bps` is what all lines carry together, and `other_bps` what they carry beside the feeds.
  void find_room_to_lead(double bps, double other_bps);
  [[nodiscard]] std::optional<double> bps_of(LineIndex line) const;
  /// After a turn of sending.
  [[nodiscard]] UplinkMeter::Held who_is_held(LineIndex line) const;
  void measure(LocalTime now, LineIndex line);
  void describe_line(LocalTime now, LineIndex index, Ceilings& ceilings) const;
  /// `host` is what is left for all lines together.
  void serve(std::span<const Turn* const> turns, Round round, Allowance& host);
  [[nodiscard]] std::uint64_t bytes_sent(LineIndex line) const;
  [[nodiscard]] LineIndex line_count() const { return static_cast<LineIndex>(lines_.size()); }

  const FeedLinks& links_;
  std::vector<Line> lines_;
  std::vector<Fanout*> feeds_;
  Limits limits_;
  LocalTime shared_at_ = kLongAgo;
  /// When the last sending asked for the next.
  LocalTime due_at_ = kNever;
  Duration worked_{};
  RateCap host_cap_;
  RateCap processor_cap_;
  /// Set while the last turn has used up a budget, so that any feed may have more to send.
  LocalTime resume_at_ = kNever;
  /// When the feeds that fit well last had all that they wanted.
  LocalTime kept_up_at_ = kLongAgo;
  LocalTime in_order_until_ = kLongAgo;
  std::vector<Turn> turns_;
  std::vector<const Turn*> queue_;
};

}  // namespace lockstep
