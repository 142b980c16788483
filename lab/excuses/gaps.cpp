#include "lab/excuses/gaps.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "core/base/utc_text.h"

namespace lockstep::lab {
namespace {

constexpr Duration kStallThatCostsAFrame = 7ms;
constexpr Duration kOutputWindow = 8ms;
/// The output window, and room for the error in the times of the log and of the stalls.
constexpr Duration kAroundDeadline = kOutputWindow + 4ms;

/// The times in which at least so many processors stood still. None of them overlap.
std::vector<HostStall> shared_by(size_t processors, const std::vector<HostStall>& stalls) {
  std::vector<std::pair<UtcTime, bool>> changes;
  for (const HostStall& stall : stalls) {
    changes.emplace_back(stall.from, true);
    changes.emplace_back(stall.to, false);
  }
  std::ranges::sort(changes);
  std::vector<HostStall> shared;
  size_t stalled = 0;
  for (const auto& [at, begins] : changes) {
    if (begins && ++stalled == processors) shared.push_back({at, at});
    if (!begins && stalled-- == processors) shared.back().to = at;
  }
  return shared;
}

Duration stalled_between(UtcTime from, UtcTime to, const std::vector<HostStall>& stalls) {
  Duration total{};
  for (const HostStall& stall : stalls) {
    total += std::max(std::min(stall.to, to) - std::max(stall.from, from), Duration{});
  }
  return total;
}

/// A gap is logged by the time that the frame after it plays, so every moment at which its last
/// frame can have been due is tried.
bool stalled_at_each_deadline(UtcTime logged, int frames, Duration frame_span,
                              const std::vector<HostStall>& stalls) {
  for (UtcTime last = logged; last >= logged - frame_span - kOutputWindow; last -= 1ms) {
    int covered = 0;
    for (UtcTime end = last; covered < frames; end -= frame_span, ++covered) {
      if (stalled_between(end - kAroundDeadline, end, stalls) < kStallThatCostsAFrame) break;
    }
    if (covered == frames) return true;
  }
  return false;
}

/// So that a failure shows whether the edge or the machine was at fault.
std::string describe_stalls_before(UtcTime logged, const std::vector<HostStall>& stalls) {
  std::string text = " stalls of one processor each, in ms from then:";
  for (const HostStall& stall : stalls) {
    if (stall.from > logged || stall.to < logged - 200ms) continue;
    text += fmt::format(" {:.0f}..{:.0f}", to_ms(stall.from - logged), to_ms(stall.to - logged));
  }
  return text;
}

}  // namespace

MissedFrames judge_gaps(std::string_view log, Duration frame_span,
                        const std::vector<HostStall>& stalls, size_t processors) {
  const std::vector<HostStall> of_one = shared_by(1, stalls);
  const std::vector<HostStall> of_two = shared_by(std::min<size_t>(processors, 2), stalls);
  MissedFrames missed;
  std::istringstream lines{std::string(log)};
  for (std::string line; std::getline(lines, line);) {
    auto gap = nlohmann::json::parse(line, nullptr, false);
    if (!gap.is_object()) continue;
    const bool is_of_one_output = gap["event"] == "output_gap";
    // What an edge passes over before its first frame is logged as information.
    if ((gap["event"] != "gap" && !is_of_one_output) || gap["level"] == "info") continue;
    const int frames =
        static_cast<int>(gap["last"].get<std::uint64_t>() - gap["first"].get<std::uint64_t>() + 1);
    const UtcTime logged = parse_utc(gap["time"].get<std::string>()).value();
    if ((is_of_one_output || gap["cause"] == "this host woke too late") &&
        stalled_at_each_deadline(logged, frames, frame_span, is_of_one_output ? of_one : of_two)) {
      // An output may have sent some of the frames between its first and last.
      missed.excused += gap.value("frames", frames);
    } else {
      missed.unexcused.push_back(line + describe_stalls_before(logged, stalls));
    }
  }
  return missed;
}

}  // namespace lockstep::lab
