#include "core/host/own_rights.h"

#include "core/base/codec.h"
#include "core/control/right_end.h"

namespace lockstep {
namespace {

constexpr Duration kAskEvery = 1s;

}  // namespace

bool OwnRights::may_play(const std::string& feed, UtcTime date) const {
  return control_.rights().allows(self(), feed, date) &&
         control_.rights().allows(self(), feed, date + kLetGoBefore);
}

bool OwnRights::review(LocalTime now, const std::string& feed) {
  const UtcTime date = dates_.best(now, feed_id(feed));
  const bool has_right = may_play(feed, date);
  // Just after a match, only the latency shows whether its last frames are still to be played.
  const RightsIndex& rights = control_.rights();
  if (!has_right && rights.latency_of(feed) == 0s && !rights.allows(self(), feed, date) &&
      rights.with({{feed, kMaxLatency}}).allows(self(), feed, date)) {
    return false;
  }
  if (has_right ? lacking_.erase(feed) > 0 : lacking_.insert(feed).second) {
    events_.report({.name = has_right ? "right" : "no_right",
                    .message = has_right ? "this site now has a right to the feed"
                                         : "this site has no right to the feed now",
                    .fields = {{"feed", feed}}});
  }
  return has_right;
}

void OwnRights::ask_dates(LocalTime now, std::span<const FeedSettings> feeds, bool has_open_feed) {
  const auto needs_date = [&](const FeedSettings& feed) {
    return control_.rights().depends_on_date(self(), feed.name) &&
           !dates_.of(now, feed_id(feed.name), kAskEvery);
  };
  if (now < asked_at_ + kAskEvery || (has_open_feed && std::ranges::none_of(feeds, needs_date)))
    return;
  for (const Peer* peer : links_.peers()) {
    if (peer->role() == Role::kEdge) continue;
    asked_at_ = now;
    if (!has_open_feed) links_.dial(now, peer->address, Urgency::kBackground);
    links_.send(now, peer->id, encode_message(HostMessage::kAskDates));
  }
}

void OwnRights::hear_date(LocalTime now, const std::string& feed, UtcTime date) {
  // While any server says that the right holds, no other can say that it does not.
  if (may_play(feed, date) || !dates_.of(now, feed_id(feed), 3 * kAskEvery))
    dates_.note(now, feed_id(feed), date);
}

}  // namespace lockstep
