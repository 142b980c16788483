#pragma once

// A receiver goes on reporting when the feed no longer reaches it, and librist's reports do not say
// what has arrived. So a sender asks for echoes, and pads some to the size of the feed's packets,
// since a narrow tunnel drops only those. A report then counts as a sign that the feed arrives only
// if it has the best proof that this receiver is known to give.

#include "os/rist/report.h"

namespace lockstep::rist {

/// What a sender knows of whether one receiver gets the feed.
class Hearing {
 public:
  /// The `time` of an echo request: the clock, with whether it is padded in the lowest bit.
  static std::uint64_t echo_time(LocalTime now, bool is_padded) {
    return (static_cast<std::uint64_t>(now.time_since_epoch().count()) & ~std::uint64_t{1}) |
           (is_padded ? 1U : 0U);
  }

  void add(LocalTime arrived, const Report& report) {
    const std::uint32_t date_mark = report.reception ? report.reception->date_mark : 0;
    knows_echoes_ |= report.echo_request || report.echo_answer;
    const bool is_proof = knows_echoes_
                              ? report.echo_answer && (report.echo_answer->time & 1U) != 0
                              : date_mark_ == 0 || (date_mark != 0 && date_mark != date_mark_);
    if (date_mark != 0) date_mark_ = date_mark;
    if (is_proof) proved_at_ = arrived;
  }

  /// When a report last showed that the feed arrives.
  [[nodiscard]] LocalTime proved_at() const { return proved_at_; }
  /// A proof is renewed a few times a second, and asked for in every report until it comes.
  [[nodiscard]] bool wants_padded_echo(LocalTime now) const {
    return knows_echoes_ && proved_at_ < now - kProofLasts;
  }

 private:
  static constexpr Duration kProofLasts = 200ms;

  bool knows_echoes_ = false;
  /// Of the last sender's report that it has had.
  std::uint32_t date_mark_ = 0;
  LocalTime proved_at_ = kLongAgo;
};

}  // namespace lockstep::rist
