#pragma once

// The legs of one stream share one line of time, so that a picture has the same capture time
// whichever leg brings it. Each leg has a shift, which is added to its arrivals. One leg is the
// reference, and the others are measured against it at equal pictures.
//
// The line moves at once only for a leg that is too far behind to keep its times, which is a pause.
// Otherwise it creeps towards the fastest leg's arrivals, no faster than another source can follow.

#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <utility>

#include "core/base/time.h"
#include "core/ts/input_sink.h"

namespace lockstep::io {

class LegTimes {
 public:
  /// A leg must have worked this long before the stream moves to it or towards its times.
  static constexpr Duration kSteadyFor = 2s;

  struct Leg {
    Duration shift{};
    /// What it was before the leg was last away.
    std::optional<Duration> former_shift;
    /// Since when the shift is known. A leg that has been away may have come back by another way.
    LocalTime timed_since = kNever;
    /// The stream whose line the shift leads to.
    std::uint64_t stream = 0;
    std::deque<Duration> samples;
    /// When it and the reference had the picture of the last sample.
    std::pair<LocalTime, LocalTime> sampled{kLongAgo, kLongAgo};

    [[nodiscard]] bool is_timed() const { return timed_since != kNever; }
    void note_away() { *this = {.shift = shift, .former_shift = shift, .stream = stream}; }
  };

  /// A leg stays where it is until it is closed.
  Leg& open() { return legs_.emplace_back(); }
  void close(const Leg& leg);
  void set_slack(Duration slack) { slack_ = slack; }
  [[nodiscard]] Duration slack() const { return slack_; }
  /// How much of a leg's lag may come out of the time for repair. The only source leaves half of
  /// the slack for that. With two, a pause on one side of a split would be skew, which is worse.
  [[nodiscard]] Duration most_kept_lag() const {
    return std::max(company_ < InputSink::Company::kInTouch ? slack_ / 2 : slack_, kLevel);
  }
  void set_company(InputSink::Company company) { company_ = company; }

  /// Null before the first bytes, and when that leg has been closed.
  [[nodiscard]] const Leg* reference() const { return reference_; }
  /// What is added to the leg's arrivals if it goes on air.
  [[nodiscard]] Duration shift_of(const Leg& leg) const {
    return leg.shift < -most_kept_lag() ? 0s : leg.shift;
  }

  /// The leg had a picture at `own`, and the reference at `others`. `is_merged`: the first copy of
  /// each datagram goes on air, be it this leg's or the reference's.
  /// A new leg's first sample is believed at once, unless it `is_from_burst`.
  void measure(Leg& leg, LocalTime own, LocalTime others, bool is_merged,
               bool is_from_burst = false);
  /// The same for a picture that recurs, where the leg's shift says that these are two rounds of
  /// it.
  void measure_other_round(Leg& leg, LocalTime own, LocalTime others) const;
  /// The stream goes on with that leg, which becomes the reference if `replaces_reference`.
  void follow(Leg& leg, bool replaces_reference);
  /// That stream goes on with the leg alone, whose shift is to be no less than `least`.
  void lead_with(LocalTime now, Leg& leg, std::uint64_t stream, Duration least);
  /// So much of the stream has passed, up to `now`, and that is the fastest leg that works.
  void creep(LocalTime now, Duration passed, const Leg& fastest);
  /// Whether the line has moved at once since the last call, by more than a jitter could.
  bool take_pause() { return std::exchange(has_paused_, false); }

 private:
  /// Legs that are closer together than this are level.
  static constexpr Duration kLevel = 5ms;

  void move_line(std::uint64_t stream, Duration later);

  std::list<Leg> legs_;
  Leg* reference_ = nullptr;
  Duration slack_{};
  bool has_paused_ = false;
  InputSink::Company company_ = InputSink::Company::kAlone;
};

}  // namespace lockstep::io
