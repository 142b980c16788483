#include "core/feed/signed_epoch.h"

namespace lockstep {
namespace {

bool is_signed_by_its_source(const SignedEpoch& signed_epoch) {
  const auto& [start, beacon] = signed_epoch;
  const EpochStart& terms = start.body;
  return terms.epoch == beacon.body.epoch && terms.symbol_bytes > SymbolHeader::kBytes &&
         terms.symbol_bytes <= symbol_bytes_for(kMaxPacketBytes) && start.is_by(terms.source.key) &&
         beacon.is_by(terms.source.key);
}

}  // namespace

bool was_admitted_as_source(const Certificate& certificate, const FeedLinks& links) {
  return certificate.role == Role::kSource && certificate.feed == links.feed() &&
         certificate.is_signed_by(links.credentials().authority);
}

bool is_former_source(const Certificate& certificate, const FeedLinks& links) {
  return links.is_revoked(certificate) || links.is_expired_source(certificate);
}

bool is_source_of_feed(const Certificate& certificate, const FeedLinks& links) {
  return !is_former_source(certificate, links) && was_admitted_as_source(certificate, links);
}

bool SignedEpoch::is_genuine(const FeedLinks& links) const {
  return is_source_of_feed(epoch_start.body.source, links) && is_signed_by_its_source(*this);
}

bool SignedEpoch::is_of_former_source(const FeedLinks& links) const {
  const Certificate& source = epoch_start.body.source;
  return is_former_source(source, links) && was_admitted_as_source(source, links) &&
         is_signed_by_its_source(*this);
}

bool SignedEpoch::supersedes(const SignedEpoch& other) const {
  if (epoch() <= other.epoch()) return false;
  return timeline() == other.timeline() || (beacon.body.time > other.beacon.body.time &&
                                            beacon.body.next_frame >= other.beacon.body.next_frame);
}

bool SignedEpoch::numbers_ahead_of(const SignedEpoch& other) const {
  const Beacon& own = beacon.body;
  const Beacon& theirs = other.beacon.body;
  const Duration head_start = std::max(own.time - theirs.time, Duration{}) + 100ms;
  return own.next_frame > theirs.next_frame + frames_in(head_start, own.frames_per_second);
}

Epoch epoch_after(Epoch floor, Random& random) {
  Epoch epoch = 0;
  do {
    epoch = ((floor / kGeneration + 1) * kGeneration) + random.below(kGeneration);
  } while (tag_of(epoch) == tag_of(floor));
  return epoch;
}

}  // namespace lockstep
