#include "core/telemetry/site_tally.h"

#include <algorithm>
#include <ranges>

namespace lockstep {
namespace {

/// This runs on the source's loop, so no host may make it slow. It is 40 minutes of being cut off.
constexpr size_t kMaxWaitingPerHost = 512;
constexpr size_t kMaxWaitingBoots = 8;
/// No host's entries are this late. The date has gone back, as when the sources have started
/// afresh.
constexpr Duration kDateWentBack = 10min;
/// Two hosts may date a frame inside an entry this differently. So each settling goes back over the
/// end of the last, and tells by their numbers which frames it has already counted.
constexpr Duration kDoubt = 200ms;

size_t size_of(const Coverage& frames) { return frames.played.size() + frames.gaps.size(); }

}  // namespace

void SiteTally::add(NodeId host, std::uint32_t boot, const Entry& entry) {
  auto& boots = waiting_[host];
  size_t waiting = 0;
  for (const auto& [other, frames] : boots) waiting += size_of(frames);
  if (waiting < kMaxWaitingPerHost && (boots.contains(boot) || boots.size() < kMaxWaitingBoots)) {
    boots[boot].add(entry);
  }
}

std::vector<Entry> SiteTally::settle(UtcTime until, bool is_all) {
  if (until > UtcTime{} && until + kDateWentBack < settled_until_) {
    settled_until_ = {};
    counted_.clear();
  }
  if (!is_all) until -= kDoubt;
  if (until <= settled_until_) return {};
  std::vector<Coverage> parts;
  for (const auto& [host, boots] : waiting_) {
    std::ranges::copy(std::views::values(boots), std::back_inserter(parts));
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
  for (auto& [host, boots] : waiting_) {
    for (auto& [boot, frames] : boots) {
      std::erase_if(frames.played, is_past);
      std::erase_if(frames.gaps, is_past);
    }
    std::erase_if(boots, [](const auto& boot) { return size_of(boot.second) == 0; });
  }
  std::erase_if(waiting_, [](const auto& host) { return host.second.empty(); });
  return gaps;
}

}  // namespace lockstep
