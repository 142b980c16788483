// Frames are kept as runs. A site has delivered a frame if any of its hosts has. Every host dates a
// frame by the capture time that the source signed, and names it by the same number, so their runs
// can be laid over each other exactly.
#pragma once

#include <span>
#include <vector>

#include "core/account/entry.h"

namespace lockstep {

/// Times that a source or an edge has estimated may be this far out, so a shorter hole between two
/// entries means nothing.
inline constexpr Duration kSliver = 250ms;

/// Frames in a row that were all played, or all missed for one cause. They are taken to be evenly
/// spaced.
struct Run {
  Span span;
  Dating dating;
  /// From `span` back to the dates that the frames bore, once it has been put on an Axis.
  Duration to_date{};
  Epoch epoch = 0;
  FrameNumber first = 0;
  FrameNumber last = 0;
  std::uint64_t frames = 0;
  /// Its frames have no numbers, and were counted by the time that passed.
  bool is_estimate = false;
  bool is_missed = false;
  /// Of played frames: nothing, kSlate, kWrittenLate, kStandingBy or kUnwatched.
  std::string cause;
  /// Time without a sound picture: missed frames, and those after them until a keyframe.
  Duration spoiled{};
  Duration clock_error{};

  /// Whether it says exactly which frames it holds.
  [[nodiscard]] bool is_numbered() const {
    return !is_estimate && frames > 0 && last >= first && last - first + 1 == frames;
  }
  [[nodiscard]] bool has_cause(Cause one) const { return cause == to_string(one); }
};

using Runs = std::vector<Run>;

/// As one run, whatever holes it has.
Run run_of(const Entry& entry);
/// The frames of `run` from the index `begin` to before `end`, at the time given.
Run slice(Run run, std::uint64_t begin, std::uint64_t end, Span span);
/// The part of `run` whose frames were captured in `span`.
Run cut(const Run& run, Span span);
/// The parts of `runs` that lie outside `spans`.
Runs outside(const Runs& runs, const Spans& spans);
Spans spans_of(const Runs& runs);
/// The same frames in the same order, evenly spaced over `time`, which is not empty.
Runs spread(const Runs& gaps, const Spans& time);
void sort_by_time(Runs& runs);

/// What one start of one host played and missed, or several together.
struct Coverage {
  /// Takes an entry of either kind, as runs without holes. Played frames that follow on join one
  /// run of up to `longest`, or a month at a thousand sites would fill the memory.
  void add(const Entry& entry, Duration longest);
  /// Without its slivers.
  [[nodiscard]] Spans time() const { return (spans_of(played) | spans_of(gaps)).closed(kSliver); }

  Runs played;
  Runs gaps;
  /// The limit that the last played run was given.
  Duration longest_run{};
};

/// Leaves a picture spoiled only after one of these gaps. Both lists are in order of time.
void mend_pictures(Coverage& site);

/// Each frame once: played if any part played it, on time if any did that, and otherwise a gap if
/// any part has one. Both lists are in order of time.
Coverage overlay(std::vector<Coverage> parts);

}  // namespace lockstep
