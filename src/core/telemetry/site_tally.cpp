#include "core/telemetry/site_tally.h"

#include <algorithm>

namespace lockstep {
namespace {

/// This runs on the source's loop, so no host may make it slow. It is 40 minutes of being cut off.
constexpr size_t kMaxWaitingPerHost = 512;
/// No host's entries are this late. The date has gone back, as when the sources have started
/// afresh.
constexpr Duration kDateWentBack = 10min;
/// Two hosts may date a frame inside an entry this differently. So each settling goes back over the
/// end of the last, and tells by their numbers which frames it has already counted.
constexpr Duration kDoubt = 200ms;

size_t size_of(const Coverage& frames) { return frames.played.size() + frames.gaps.size(); }

}  // namespace

void SiteTally::add(NodeId host, std::uint32_t boot, const Entry& entry) {
  Host& waiting = waiting_[host];
  if (std::exchange(waiting.boot, boot) != boot) {
    Coverage last = std::exchange(waiting.frames, {});
    std::ranges::move(last.played, std::back_inserter(waiting.earlier.played));
    std::ranges::move(last.gaps, std::back_inserter(waiting.earlier.gaps));
  }
  if (size_of(waiting.frames) + size_of(waiting.earlier) < kMaxWaitingPerHost)
    waiting.frames.add(entry);
}

std::vector<Entry> SiteTally::settle(UtcTime until, bool is_all) {
  if (until > UtcTime{} && until + kDateWentBack < settled_until_) {
    settled_until_ = {};
    counted_.clear();
  }
  if (!is_all) until -= kDoubt;
  if (until <= settled_until_) return {};
  std::vector<Coverage> parts;
  for (const auto& [host, waiting] : waiting_) {
    parts.push_back(waiting.earlier);
    parts.push_back(waiting.frames);
  }
  const Successions successions = successions_in(parts);
  const Coverage site = overlay(std::move(parts));
  const auto uncounted = [&](const std::vector<Entry>& entries) {
    std::vector<Entry> recent;
    for (const Entry& entry : entries) {
      Entry part = cut(entry, settled_until_ - kDoubt, until);
      if (part.frames > 0) recent.push_back(std::move(part));
    }
    return without(recent, counted_, successions);
  };
  const std::vector<Entry> played = uncounted(site.played);
  std::vector<Entry> gaps = uncounted(site.gaps);
  for (const Entry& run : played) played_ += counted_.emplace_back(run).frames;
  for (const Entry& gap : gaps) missed_ += counted_.emplace_back(gap).frames;

  settled_until_ = until;
  const auto is_past = [until](const Entry& entry) { return entry.to < until - 3 * kDoubt; };
  std::erase_if(counted_, is_past);
  std::ranges::sort(counted_, {}, &Entry::from);
  for (auto& [host, waiting] : waiting_) {
    for (Coverage* frames : {&waiting.earlier, &waiting.frames}) {
      std::erase_if(frames->played, is_past);
      std::erase_if(frames->gaps, is_past);
    }
  }
  std::erase_if(waiting_, [](const auto& host) {
    return size_of(host.second.frames) + size_of(host.second.earlier) == 0;
  });
  return gaps;
}

}  // namespace lockstep
