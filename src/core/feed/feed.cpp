#include "core/feed/feed.h"

namespace lockstep {
namespace {

constexpr size_t kMaxEpochs = 3;
/// By then every server that a new node asks has answered.
constexpr Duration kJoining = 1s;
/// Longer than a stream of spares goes without a beacon.
constexpr Duration kSparesStopped = 1200ms;
/// Two sources' times for one picture differ by less, and the fastest feed's pictures by more.
constexpr Duration kSamePicture = 4ms;

/// The last symbol of the frame that was captured then, or null. The search moves `seq` on.
const Stream::Slot* find_end(const Stream& stream, Seq& seq, FeedTime capture) {
  for (; seq < stream.end_seq(); ++seq) {
    const Stream::Slot* slot = stream.find(seq);
    if (slot != nullptr && slot->last && slot->capture > capture - kSamePicture)
      return slot->capture < capture + kSamePicture ? slot : nullptr;
  }
  return nullptr;
}

}  // namespace

Feed::Verdict Feed::offer(LocalTime now, const SignedEpoch& offered) {
  if (is_lacking(now, offered) && offered.is_genuine(links_)) {
    streams_.emplace(first_stream_from(offered.epoch_start.body.epoch_of_frames()), offered,
                     listener_);
    return Verdict::kFresher;
  }
  if (offered.is_of_spares()) return offer_spares(now, offered);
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

bool Feed::is_joining(LocalTime now) const {
  return links_.credentials().certificate.role != Role::kSource && now - kJoining <= joined_at_;
}

std::list<Stream>::const_iterator Feed::first_stream_from(Epoch epoch) const {
  return std::ranges::lower_bound(streams_, epoch, {}, &Stream::epoch_of_frames);
}

bool Feed::is_lacking(LocalTime now, const SignedEpoch& offered) const {
  if (!has_epoch() || !is_joining(now) || offered.timeline() != signed_epoch().timeline() ||
      offered.beacon.body.time < beacon().time - beacon().latency ||
      std::ranges::count(streams_, tag_of(offered.epoch()), &Stream::tag) > 0) {
    return false;
  }
  const Epoch epoch = offered.epoch_start.body.epoch_of_frames();
  if (epoch >= beacon().epoch) return false;
  return offered.is_of_spares() ? first_stream_from(epoch)->epoch() == epoch
                                : count_epochs() < kMaxEpochs;
}

Feed::Verdict Feed::offer(LocalTime now, const Signed<Beacon>& offered,
                          std::optional<NodeId> from) {
  if (!has_epoch() || offered.body.epoch != beacon().epoch || offered.body.time <= beacon().time) {
    return Verdict::kStale;
  }
  const Certificate& source = signed_epoch().epoch_start.body.source;
  // A source that has been revoked still needs its own beacons to free its symbols.
  const bool is_own = source.key == links_.credentials().certificate.key;
  if (is_former(source) && !is_own) return Verdict::kForged;
  const bool is_proved = listener_.role() != Role::kEdge && from == streams_.back().signer();
  if (!is_proved && !streams_.back().is_by_signer(offered)) return Verdict::kForged;
  streams_.back().follow(now, offered);
  beacon_rose_at_ = now;
  return Verdict::kFresher;
}

Feed::Verdict Feed::offer_spares(LocalTime now, const SignedEpoch& offered) {
  const EpochStart& start = offered.epoch_start.body;
  if (!has_epoch() || start.stands_in_for != beacon().epoch || start.epoch >= beacon().epoch ||
      start.timeline != signed_epoch().timeline() || tag_of(start.epoch) == streams_.back().tag())
    return Verdict::kStale;
  if (const Stream* held = spares(); held != nullptr && !held->is_void()) {
    const Certificate& source = held->signed_epoch().epoch_start.body.source;
    // A source that has restarted may not know the epoch of its earlier spares.
    const Duration newer_by = offered.beacon.body.time - held->signed_epoch().beacon.body.time;
    if (start.epoch <= held->epoch() &&
        newer_by <= (start.epoch == held->epoch() ? 0ms : kSparesStopped)) {
      return Verdict::kStale;
    }
    if (start.epoch > held->epoch() && newer_by < -kSparesStopped / 2) return Verdict::kStale;
    if (offered.beacon.body.epoch == held->epoch()) {
      if (is_former(source) || !offered.beacon.is_by(source.key)) return Verdict::kForged;
      std::prev(streams_.end(), 2)->follow(now, offered.beacon);
      return Verdict::kFresher;
    }
  }
  if (!offered.is_genuine(links_)) return Verdict::kForged;
  open_spares(offered);
  return Verdict::kFresher;
}

Stream& Feed::open_spares(const SignedEpoch& opened) {
  if (spares() != nullptr) streams_.erase(std::prev(streams_.end(), 2));
  return *streams_.emplace(std::prev(streams_.end()), opened, listener_);
}

Epoch Feed::unused_epoch_above(Epoch epoch, Random& random) const {
  do {
    epoch += 1 + random.below(1U << 16U);
  } while (std::ranges::count(streams_, tag_of(epoch), &Stream::tag) > 0);
  return epoch;
}

const Stream* Feed::spares() const {
  if (streams_.size() < 2) return nullptr;
  const Stream& stream = *std::prev(streams_.end(), 2);
  return stream.epoch_of_frames() == streams_.back().epoch() ? &stream : nullptr;
}

void Feed::open(LocalTime now, const SignedEpoch& opened) {
  std::erase_if(streams_, [&](const Stream& stream) {
    return stream.signed_epoch().timeline() != opened.timeline() ||
           stream.epoch_of_frames() > opened.epoch() || stream.tag() == tag_of(opened.epoch()) ||
           tag_of(stream.epoch_of_frames()) == tag_of(opened.epoch());
  });
  if (count_epochs() == kMaxEpochs) drop_oldest_epoch();
  streams_.emplace_back(opened, listener_);
  claimed_capture_ = FeedTime{-kForever};
  opened_at_ = beacon_rose_at_ = now;
  joined_at_ = std::min(joined_at_, now);
}

void Feed::retire(LocalTime now) {
  for (Stream& stream : streams_) {
    if (is_former(stream.signed_epoch().epoch_start.body.source)) stream.wind_up(now);
  }
  while (count_epochs() > 1 &&
         now > opened_at_ + streams_.front().signed_epoch().beacon.body.latency + 200ms) {
    drop_oldest_epoch();
  }
}

size_t Feed::count_epochs() const {
  return std::ranges::count(streams_, false, &Stream::is_of_spares);
}

void Feed::drop_oldest_epoch() {
  const Epoch oldest = streams_.front().epoch_of_frames();
  std::erase_if(streams_, [&](const Stream& stream) { return stream.epoch_of_frames() == oldest; });
}

FeedTime Feed::expire(FeedTime now) {
  FeedTime whole{kForever};
  for (Stream& stream : streams_) {
    stream.expire(now);
    if (!stream.is_of_spares()) whole = std::min(whole, stream.whole_until());
  }
  return whole;
}

void Feed::drop_needless_spares(FeedTime now) {
  if (spares() == nullptr) return;
  Stream& held = *std::prev(streams_.end(), 2);
  const Stream& leaders = streams_.back();
  Seq theirs = leaders.begin_seq();
  for (Seq seq = held.begin_seq(); seq < held.end_seq(); ++seq) {
    const Stream::Slot* spare = held.find(seq);
    if (spare == nullptr || !spare->last) continue;
    if (spare->deadline() >= now) {
      // A spare of which nothing has come may be one that the leader's input lost.
      if (seq - spare->index > held.begin_seq()) return;
      const Stream::Slot* end = find_end(leaders, theirs, spare->capture);
      // A copy of another size was damaged by such a loss.
      if (end == nullptr || end->deadline() > leaders.whole_until() || end->index != spare->index)
        return;
    }
    held.drop_before(seq + 1);
  }
}

Frontier Feed::frontier() const {
  if (streams_.empty()) return {};
  const Stream& stream = streams_.back();
  if (claimed_capture_ > stream.newest_capture())
    return {beacon().epoch, beacon().time, claimed_capture_};
  return {beacon().epoch, beacon().time, stream.newest_capture(), to_millis16(stream.holes()),
          spares() != nullptr ? spares()->newest_capture() : FeedTime{}};
}

Stream* Feed::find(StreamTag tag) {
  const auto stream = std::ranges::find(streams_, tag, &Stream::tag);
  return stream == streams_.end() || stream->is_void() ? nullptr : &*stream;
}

}  // namespace lockstep
