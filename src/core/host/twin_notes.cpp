#include "core/host/twin_notes.h"

#include "core/host/messages.h"

namespace lockstep {
namespace {

constexpr size_t kMostTwins = 16;
/// No copy of a note comes so much later than the first. A sender's clock starts again at a boot.
constexpr Duration kLongestDetour = 2s;

}  // namespace

void TwinNotes::send(LocalTime now, SiteId site, Bytes bytes) {
  site_ = site;
  const Credentials& own = links_.credentials();
  const TwinNote note{site, own.certificate, now, std::move(bytes)};
  const Bytes message =
      encode_message(HostMessage::kTwinNote, Signed<TwinNote>::by(own.signing_key(), note));
  if (message.size() > kSafeMessageBytes) return;
  for (const Peer* peer : links_.peers()) links_.send(now, peer->id, message);
}

void TwinNotes::handle_message(LocalTime now, const Peer& from, ByteView message,
                               const Membership& membership) {
  const auto read = decode_body<Signed<TwinNote>>(message.subspan(1));
  if (!read || message.size() > kSafeMessageBytes) return;
  const TwinNote& note = read->body;
  if (note.sender.role != Role::kEdge || note.site == SiteId::kNone) return;
  if (links_.credentials().certificate.role == Role::kEdge) {
    if (from.role() != Role::kEdge) hear(now, *read);
    return;
  }
  if (key_name(from.name()) != note.sender.name || !membership.allows_site(from.name(), note.site))
    return;
  for (const Peer* peer : links_.peers()) {
    if (peer->role() == Role::kEdge && peer->id != from.id &&
        membership.allows_site(peer->name(), note.site))
      links_.send(now, peer->id, message);
  }
}

void TwinNotes::hear(LocalTime now, const Signed<TwinNote>& note) {
  const auto& [site, sender, sent, bytes] = note.body;
  std::erase_if(newest_, [&](const auto& one) { return one.second.heard + kLongestDetour < now; });
  const auto newest = newest_.find(sender.name);
  if (newest != newest_.end() ? sent <= newest->second.sent : newest_.size() >= kMostTwins) return;
  if (site != site_ || !sender.is_signed_by(links_.credentials().authority) ||
      !note.is_by(sender.key))
    return;
  newest_[sender.name] = {sent, now};
  unread_[sender.name] = bytes;
}

}  // namespace lockstep
