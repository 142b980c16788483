#pragma once

// Fills the holes in a source's input from another source's input of the same encoder.
//
// While its own input runs unbroken, it passes straight through. At a break, or in a silence, the
// output goes on along the other source's packets from the same place, until it meets its own input
// again. The framer sees one stream that lacks only what both inputs lack, and it is still the
// framer that judges whether a frame is whole.

#include <vector>

#include "core/source/packet_log.h"

namespace lockstep {

class Splicer final : public InputSink {
 public:
  explicit Splicer(InputSink& output) : output_(output) {}

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt = {}) override;
  void handle_loss(LocalTime now, size_t most_bytes = kUnknownLoss) override;
  void handle_restart(LocalTime now, InputSender sender = {}) override;
  void handle_legs(std::vector<LegStatus> legs) override { output_.handle_legs(std::move(legs)); }

  /// How long packets after a break may wait for those before it. With nothing, as when there is
  /// no other source, the input is not even logged.
  void set_patience(LocalTime now, std::optional<Duration> patience);
  /// Passes on all that need not wait.
  void advance(LocalTime now);

  [[nodiscard]] const PacketLog& own() const { return own_; }
  /// The other source's packets go here, with times of arrival by its own clock.
  PacketLog& borrowed() { return borrowed_; }
  /// Of packets that were passed on, the newest first and then ever further apart.
  [[nodiscard]] std::vector<Fingerprint> landmarks() const;

  /// Whether the output waits, at a break or in a silence, for what another source may have.
  [[nodiscard]] bool can_use_loan(LocalTime now) const {
    return has_own() || (is_silent(now) && now < passed_arrival_ + kLongestSilence);
  }
  /// Whether packets have come that the output has yet to see.
  [[nodiscard]] bool has_own() const { return own_place_.next < own_.end(); }
  /// How far the output has gone on since its own input's last packet.
  [[nodiscard]] Duration borrowed_for() const { return passed_arrival_ - last_arrival_; }
  /// When the output last went on after a break without the loan that it had waited for.
  [[nodiscard]] LocalTime gave_up_at() const { return gave_up_at_; }
  [[nodiscard]] bool may_hide_loss() const { return may_hide_loss_; }
  /// When packets that its own input had lost were last replaced.
  [[nodiscard]] LocalTime mended_at() const { return mended_at_; }

 private:
  using Serial = PacketLog::Serial;
  /// By then the other source would have lent something, if the encoder were running.
  static constexpr Duration kLongestSilence = 700ms;

  /// Where one of the two inputs stands to the output.
  struct Place {
    /// Its first packet that has not been passed on.
    Serial next = 0;
    /// How many packets have been passed on since the last one that it has.
    size_t lacked = 0;
  };

  enum class Leg : std::uint8_t { kOwn, kBorrowed };
  /// Reasons to believe that one input's next packet comes before the other's. The last is the
  /// best.
  enum class Evidence : std::uint8_t {
    kNone,
    kFitsTheCounters,
    kFitsAfterItsHole,
    kReachesTheOther,
  };

  void note_pause(LocalTime arrived, Duration pause);
  [[nodiscard]] Duration longest_usual_pause() const;
  [[nodiscard]] bool is_silent(LocalTime now) const;
  [[nodiscard]] bool is_held_up(LocalTime now) const { return has_own() || is_silent(now); }
  [[nodiscard]] std::optional<Place> place_of(const PacketLog& input) const;
  /// Moves past the packets that are the same as those passed on since.
  [[nodiscard]] Place follow_on(const PacketLog& input, Place place) const;
  void find_own_place(LocalTime now);
  void find_borrowed_place();
  /// Nothing if it is too soon to say.
  [[nodiscard]] std::optional<Leg> next_leg(LocalTime now) const;
  /// `rival` is the other input's next packet.
  [[nodiscard]] Evidence weigh(const PacketLog& input, Place place, Fingerprint rival) const;
  /// When the next borrowed packet would have come on our own input.
  [[nodiscard]] LocalTime borrowed_arrival() const;
  /// The other's input may be ahead of ours. Passed on at once, its frames would be captured early.
  [[nodiscard]] bool is_borrowed_early(LocalTime now) const {
    return !has_own() && borrowed_arrival() > now;
  }
  void pass_own_run(LocalTime now);
  void pass_borrowed_run(LocalTime now);
  void pass_break(LocalTime now, const PacketLog::Break& gap, size_t filled_packets);
  void pass(LocalTime now, PacketLog::Entry entry);
  void flush(LocalTime now);
  /// Passes on what waits, and forgets the past.
  void stand_aside(LocalTime now);

  InputSink& output_;
  std::optional<Duration> patience_;

  PacketLog own_;
  PacketLog borrowed_;
  PacketLog passed_;
  Place own_place_;
  std::optional<Place> borrowed_place_;
  /// In `passed_`, the first packet after the last break that no loan came for.
  Serial after_hole_ = 0;
  PacketCounters own_counters_;
  PacketCounters passed_counters_;
  /// Comes before the input's next packet.
  std::optional<PacketLog::Break> break_;
  bool may_hide_loss_ = true;
  /// The packets of one datagram, which the output takes together.
  Bytes datagram_;

  LocalTime last_arrival_ = kLongAgo;
  LocalTime passed_arrival_ = kLongAgo;
  LocalTime gave_up_at_ = kLongAgo;
  LocalTime mended_at_ = kLongAgo;
  /// The longest pause of the input in this period, and in each of the three before.
  std::array<Duration, 4> pauses_{};
  LocalTime period_end_ = kLongAgo;
};

}  // namespace lockstep
