#include "core/telemetry/all_clear.h"

#include "core/telemetry/leftovers.h"

namespace lockstep {
namespace {

constexpr Duration kReviewFeedsEvery = 2s;
/// A statement reads no entries that are dated later than this after its span.
constexpr Duration kWorthSayingFor = 24h;

}  // namespace

void AllClear::advance(LocalTime now, std::set<std::string> leaving) {
  if (now < review_at_) return;
  review_at_ = now + kReviewFeedsEvery;
  std::set<std::string> unfinished = std::move(leaving);
  size_t waiting = 0;
  leftovers_.for_each([&](const LateEntries& late) {
    ++waiting;
    unfinished.insert(late.feed);
    if (!std::ranges::all_of(late.entries, is_all_clear)) had_leftovers_.insert(late.feed);
  });
  for (const std::string& feed : host_.listed_feeds()) {
    // Leftovers drop their oldest when they are full.
    if (waiting >= kMaxFeeds / 2) return;
    if (host_.feed(feed) != nullptr || unfinished.contains(feed)) continue;
    const std::optional<UtcTime> date = host_.signed_date(now, feed);
    if (!date || !is_due(feed, *date)) continue;
    said_at_[feed] = *date;
    had_leftovers_.erase(feed);
    ++waiting;
    const NodeStatus own = host_.status(now, feed);
    const Entry word{.kind = std::string(kReceivedEntry),
                     .from = *date,
                     .to = *date,
                     .subject = std::string(kAllClear)};
    leftovers_.add(now, {.feed = feed,
                         .node = own.name,
                         .site = own.site,
                         .boot = static_cast<std::uint32_t>(random_.next()),
                         .entries = {word}});
  }
}

bool AllClear::is_due(const std::string& feed, UtcTime date) const {
  const RightsIndex& rights = host_.control().rights();
  const NodeId self = host_.links().credentials().certificate.id();
  if (rights.allows(self, feed, date)) return false;
  const auto said = said_at_.find(feed);
  const UtcTime since = said != said_at_.end() ? said->second : date - kWorthSayingFor;
  return had_leftovers_.contains(feed) || rights.allows_some(self, feed, {since, date});
}

}  // namespace lockstep
