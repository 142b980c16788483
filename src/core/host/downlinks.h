#pragma once

// A host's incoming lines. Each has one rate, stated or measured, and so one budget.
//
// Feeds are let in by the operator's order for as long as they fit, and share each line in
// proportion to their rates. The others give way altogether, since three whole feeds are worth more
// than eight broken ones. A feed that only just fits plays while all goes well, and is the first to
// go when any has to catch up. The first feed never gives way: on too thin a line its supplier
// leaves out groups of pictures.

#include <span>
#include <vector>

#include "core/pull/line_meter.h"
#include "core/pull/supplier.h"
#include "core/tree/ration.h"

namespace lockstep {

class Downlinks {
 public:
  /// One feed's place on the lines.
  struct Taker {
    Appetite appetite;
    Ration ration;
    /// Keeps it from coming back to a line on which it only just fits.
    Backoff rest;
    /// A feed that starts, or leaves a slate, states too high a rate for a moment.
    RecentLeast<double> lasting_bps{500ms};
    /// Its part in every line. Less than it needs only if those before it have left no more.
    double weight = 0;
  };

  explicit Downlinks(size_t lines) : meters_(lines), doubted_since_(lines, kNever) {}

  [[nodiscard]] std::span<LineMeter> meters() { return meters_; }

  /// Keeps a note for the meters, or a place for one that a job is to write. Returns its number.
  size_t add_note(const LineNote& note = {}) {
    notes_.push_back(note);
    return notes_.size() - 1;
  }
  LineNote& note(size_t number) { return notes_[number]; }
  /// Gives the meters this turn's notes, in the order in which they were added.
  void read_notes() {
    for (const LineNote& note : notes_) meters_.at(note.from.line).add(note);
    notes_.clear();
  }

  /// Sets each taker's ration. They are in the operator's order, and `host_bps` is what the
  /// operator states for all lines together.
  void share(LocalTime now, std::span<Taker* const> takers, std::span<const LineSettings> lines,
             std::optional<double> host_bps);

 private:
  /// Infinite where there is no limit.
  struct Budget {
    /// The line's own rate, and what suppliers may send of the feeds.
    double line_bps = HUGE_VAL;
    double bps = HUGE_VAL;
    bool is_measured = false;
  };

  [[nodiscard]] static Budget stated_budget(std::optional<double> bps, double other_bps);
  Budget measure(LocalTime now, LineIndex line, std::span<Taker* const> takers);
  static void admit(LocalTime now, std::span<Taker* const> takers, const Budget& all,
                    bool overflows);
  void share_line(LocalTime now, LineIndex line, std::span<Taker* const> takers,
                  const Budget& budget) const;

  /// While the measured limit may not be that of the line.
  void share_in_doubt(LineIndex line, std::span<Taker* const> takers) const;

  std::vector<LineMeter> meters_;
  std::vector<LineNote> notes_;
  /// By line: since when one path alone has been too thin for the feeds.
  std::vector<LocalTime> doubted_since_;
  /// When no feed last had to catch up.
  LocalTime calm_at_ = kLongAgo;
  /// Whether even the first feed lacks room.
  bool is_starved_ = false;
};

}  // namespace lockstep
