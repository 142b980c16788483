#include "core/feed/feed.h"

namespace lockstep {
namespace {

constexpr size_t kMaxStreams = 3;

}  // namespace

Feed::Verdict Feed::offer(LocalTime now, const SignedEpoch& offered) {
  const SignedEpoch* own = has_epoch() ? &signed_epoch() : nullptr;
  if (own != nullptr && offered.epoch() == own->epoch()) return offer(now, offered.beacon);
  // A node with an empty disk may have met a revoked source first. No other will move above that.
  const bool is_bound = own != nullptr && (!is_former(own->epoch_start.body.source) ||
                                           (offered.timeline() == own->timeline() &&
                                            offered.beacon.body.time <= own->beacon.body.time));
  if (is_bound && own->supersedes(offered)) return Verdict::kStale;
  if (!offered.is_genuine(links_)) return Verdict::kForged;
  if (is_bound && !offered.supersedes(*own)) return Verdict::kConflict;
  open(now, offered);
  return Verdict::kNewEpoch;
}

Feed::Verdict Feed::offer(LocalTime now, const Signed<Beacon>& offered) {
  if (!has_epoch() || offered.body.epoch != beacon().epoch || offered.body.time <= beacon().time) {
    return Verdict::kStale;
  }
  if (!offered.is_by(signed_epoch().epoch_start.body.source.key)) return Verdict::kForged;
  streams_.back().follow(now, offered);
  beacon_rose_at_ = now;
  return Verdict::kFresher;
}

void Feed::open(LocalTime now, const SignedEpoch& opened) {
  std::erase_if(streams_, [&](const Stream& stream) {
    return stream.signed_epoch().timeline() != opened.timeline() ||
           stream.epoch() > opened.epoch() || stream.tag() == tag_of(opened.epoch());
  });
  if (streams_.size() == kMaxStreams) streams_.pop_front();
  streams_.emplace_back(opened, listener_);
  claimed_capture_ = FeedTime{-kForever};
  opened_at_ = beacon_rose_at_ = now;
}

void Feed::retire(LocalTime now) {
  while (streams_.size() > 1 &&
         now > opened_at_ + streams_.front().signed_epoch().beacon.body.latency + 200ms) {
    streams_.pop_front();
  }
}

Frontier Feed::frontier() const {
  if (streams_.empty()) return {};
  return {beacon().epoch, beacon().time,
          std::max(streams_.back().newest_capture(), claimed_capture_)};
}

Stream* Feed::find(StreamTag tag) {
  const auto stream = std::ranges::find(streams_, tag, &Stream::tag);
  return stream == streams_.end() ? nullptr : &*stream;
}

}  // namespace lockstep
