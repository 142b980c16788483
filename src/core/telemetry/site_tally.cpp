#include "core/telemetry/site_tally.h"

#include <algorithm>

namespace lockstep {
namespace {

/// Minutes of the worst flood of gaps.
constexpr size_t kMaxWaitingPerHost = 1024;
/// No host's entries are this late. The date has gone back, as when another source takes over.
constexpr Duration kDateWentBack = 10min;
/// Two hosts may date a frame inside an entry this differently. So each settling goes back over the
/// end of the last, and tells by their numbers which frames it has already counted.
constexpr Duration kDoubt = 200ms;

}  // namespace

void SiteTally::add(NodeId host, std::uint32_t boot, const Entry& entry) {
  std::vector<Waiting>& waiting = waiting_[host];
  if (waiting.size() < kMaxWaitingPerHost) waiting.push_back({boot, entry});
}

std::vector<Entry> SiteTally::settle(UtcTime until, bool is_all) {
  if (until > UtcTime{} && until + kDateWentBack < settled_until_) {
    settled_until_ = {};
    counted_.clear();
  }
  if (!is_all) until -= kDoubt;
  if (until <= settled_until_) return {};
  std::vector<Coverage> parts;
  for (auto& [host, waiting] : waiting_) {
    for (size_t index = 0; index < waiting.size(); ++index) {
      if (index == 0 || waiting[index].boot != waiting[index - 1].boot) parts.emplace_back();
      parts.back().add(waiting[index].entry);
    }
  }
  const Coverage site = overlay(std::move(parts));
  const auto uncounted = [&](const std::vector<Entry>& entries) {
    std::vector<Entry> recent;
    for (const Entry& entry : entries) {
      Entry part = cut(entry, settled_until_ - kDoubt, until);
      if (part.frames > 0) recent.push_back(std::move(part));
    }
    return without(recent, counted_);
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
    std::erase_if(waiting, [&](const Waiting& one) { return is_past(one.entry); });
  }
  std::erase_if(waiting_, [](const auto& host) { return host.second.empty(); });
  return gaps;
}

}  // namespace lockstep
