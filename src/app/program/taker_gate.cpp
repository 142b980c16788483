#include "app/program/taker_gate.h"

#include <algorithm>

namespace lockstep {

void TakerGate::set_outputs(const std::vector<StreamUrl>& outputs) {
  std::erase_if(takers_,
                [&](const Taker& taker) { return std::ranges::count(outputs, taker.url) == 0; });
  for (const StreamUrl& url : outputs) {
    if (!url.site.empty() && std::ranges::count(takers_, url, &Taker::url) == 0)
      takers_.push_back({url});
  }
}

std::vector<std::string_view> TakerGate::admit(const Frame& frame, LocalTime deadline,
                                               Duration shift) {
  const bool is_known = rights_.freshness.covers(frame, deadline);
  std::vector<std::string_view> sites;
  for (auto& [url, log, held] : takers_) {
    const auto times = rights_.times.find(url.site);
    const bool had_right = times != rights_.times.end() &&
                           times->second.meets({frame.capture_utc, frame.capture_utc + 1ns});
    if (had_right && is_known) sites.push_back(url.site);
    if (shift != url.shift()) continue;
    const bool is_held = had_right && !is_known;
    log.note(events_, frame, is_held);
    if (is_held) note_delivery(held, frame, false);
    has_held_ |= is_held;
  }
  return sites;
}

void TakerGate::add_held(const std::vector<OutputName>& names, std::vector<OutputDeliveries>& all) {
  for (auto& [url, log, held] : takers_) {
    for (OutputDeliveries& output : all) {
      if (output.site == url.site &&
          std::ranges::count(names, OutputName::of(url, output.output)) > 0)
        std::ranges::copy(held, std::back_inserter(output.frames));
    }
    held.clear();
  }
  has_held_ = false;
}

}  // namespace lockstep
