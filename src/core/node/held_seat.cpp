#include "core/node/held_seat.h"

#include "core/feed/ranking.h"

namespace lockstep {

HeldSeat::HeldSeat(const Links& links, std::string feed, LocalTime now)
    : links_(links),
      feed_(std::move(feed)),
      voter_(papers_, links.credentials().certificate.role, now) {}

bool HeldSeat::is_seated() const {
  return papers_.roll && papers_.roll->body.seats(seat_of(links_.credentials().certificate.id()));
}

bool HeldSeat::is_genuine(const Signed<LeaseRoll>& roll) const {
  // A roll outlasts its author's key, since it cannot be made again while the sources are apart.
  const Certificate& author = roll.body.author;
  return author.role == Role::kSource && author.feed == feed_ && !links_.is_revoked(author) &&
         author.is_signed_by(links_.credentials().authority) && roll.is_by(author.key);
}

void HeldSeat::take(const Briefing& briefing) {
  if (!briefing.roll || is_genuine(*briefing.roll)) voter_.take(briefing);
}

// A revoked author's roll stands, so that versions never go back. But no source can learn it, and a
// stolen key may have signed it, so it must not stand in a leader's way.
void HeldSeat::hear_version(std::uint32_t version) {
  if (version > 0 && version < papers_.version() && links_.is_revoked(papers_.roll->body.author))
    papers_ = {};
}

std::optional<LinkBallot> HeldSeat::answer(LocalTime now, NodeId source, const LinkCall& call) {
  const bool outranks_last = call.epoch > caller_.epoch ? !withstands(caller_.leave, call.leave)
                                                        : withstands(call.leave, caller_.leave);
  if (source != caller_.id && now < caller_.called_at + kLeaseTerm && !outranks_last)
    return std::nullopt;
  caller_ = {source, now, call.epoch, call.leave};
  hear_version(call.version);
  if (call.briefing) take(*call.briefing);
  return LinkBallot{
      voter_.vote(now, source, {call.epoch, call.time, call.roll, call.is_apart}, now),
      call.version < papers_.version() ? papers_.roll : std::nullopt};
}

std::optional<Bytes> HeldSeat::take_unsaved() {
  const Summary summary{papers_.version(),
                        papers_.roll ? papers_.roll->signature : Signature{},
                        papers_.is_briefed,
                        Pledges::in(papers_),
                        papers_.previous.has_value(),
                        papers_.is_fenced,
                        papers_.is_overridden};
  if (std::exchange(saved_, summary) == summary) return std::nullopt;
  return encode_body(papers_);
}

void HeldSeat::recall(ByteView stored) {
  std::optional<LeasePapers> papers = decode_body<LeasePapers>(stored);
  if (papers && papers->version() >= papers_.version()) papers_ = *std::move(papers);
}

}  // namespace lockstep
