// What the doctor says of this node's lines, and of the lines of the relays and sources.

#include "app/doctor/examination.h"

namespace lockstep {

void Examination::check_lines() {
  if (others_.empty()) return;
  const std::vector<LineSettings>& lines = facts_.settings.lines;
  for (size_t line = 0; lines.size() > 1 && line < lines.size(); ++line) {
    const auto reached = std::ranges::count_if(others_, [line](const Visit* visit) {
      return std::ranges::count(visit->working_paths, line, &Path::line) > 0;
    });
    if (reached == 0) {
      say(kRisk, "line",
          "The line {} is dead: nothing answers by it. Is it up, and does this host route packets "
          "that bear its address out of it?",
          lines[line].name);
    } else {
      say(reached == std::ssize(others_) ? kFine : kRisk, "line",
          "The line {} reaches {} of {} relays and sources.", lines[line].name, reached,
          others_.size());
    }
  }
  for (const Visit* visit : others_) {
    for (size_t line = 0; visit->lines > 1 && line < visit->lines; ++line) {
      if (std::ranges::count(visit->working_paths, line, &Path::peer_line) > 0) continue;
      say(kRisk, "line",
          "Line {} of the {} that {} has does not answer. It is down, or it is behind a NAT and "
          "needs a `public_address`.",
          line + 1, visit->lines, visit->name());
    }
  }
}

}  // namespace lockstep
