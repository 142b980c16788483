#include "core/feed/signed_epoch.h"

namespace lockstep {

bool is_former_source(const Certificate& certificate, const FeedLinks& links) {
  return links.is_revoked(certificate) || links.is_expired_source(certificate);
}

bool is_source_of_feed(const Certificate& certificate, const FeedLinks& links) {
  const Credentials& own = links.credentials();
  return certificate.role == Role::kSource && certificate.feed == links.feed() &&
         !is_former_source(certificate, links) && certificate.is_signed_by(own.authority);
}

bool SignedEpoch::is_genuine(const FeedLinks& links) const {
  const EpochStart& terms = epoch_start.body;
  return terms.epoch == beacon.body.epoch && terms.symbol_bytes > SymbolHeader::kBytes &&
         terms.symbol_bytes <= symbol_bytes_for(kMaxPacketBytes) &&
         is_source_of_feed(terms.source, links) && epoch_start.is_by(terms.source.key) &&
         beacon.is_by(terms.source.key);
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
