#include "core/egress/connections.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

/// Between looks that are further apart this host has stood still, and missed the moment of a
/// hang-up.
constexpr Duration kLongestLook = 60ms;

bool is_played(const FrameFate& fate) { return fate.taken && !fate.is_unknown; }

}  // namespace

void Connections::note(LocalTime now, std::span<const Connection> open) {
  const LocalTime last_seen = std::exchange(noted_at_, now);
  for (auto& [id, peer] : peers_) {
    peer.is_open = std::ranges::count(open, id, &Connection::id) > 0;
    if (peer.is_open) continue;
    if (now > last_seen + kLongestLook) peer.frames.doubt_due_between(last_seen, now);
    peer.frames.note_end(now, peer.can_hang_up);
  }
  for (const Connection& connection : open) {
    Peer& peer = peers_[connection.id];
    peer.played_at = connection.played_at;
    peer.can_hang_up = connection.can_hang_up;
    peer.frames.note_receiver(now, connection.heard_at);
    peer.frames.set_tells_of_loss(connection.tells_of_loss);
    for (const LocalTime sent_at : connection.given_up) peer.frames.note_given_up(sent_at);
  }
}

void Connections::add(LocalTime now, const FrameLabel& frame, Duration holds_for, Miss miss) {
  if (sent_.size() == kMaxUnreadDeliveries) return;
  const FrameLabel place{.number = first_ + sent_.size()};
  Sent& sent = sent_.emplace_back(Sent{{frame}});
  for (auto& [id, peer] : peers_) {
    if (peer.is_open && peer.frames.add(now, place, holds_for, peer.played_at)) ++sent.awaited;
  }
  sent.fate.miss = sent.awaited > 0 ? Miss::kByHangUp : miss;
}

void Connections::stop_listening() {
  for (auto& [id, peer] : peers_) peer.frames.stop_listening();
}

void Connections::take_fates(Peer& peer, LocalTime now, bool has_ended) {
  std::vector<FrameFate> fates;
  peer.frames.settle(peer.is_open && !has_ended ? noted_at_ : now, has_ended, fates);
  for (const FrameFate& fate : fates) {
    if (fate.frame.number < first_) continue;
    auto& [best, awaited] = sent_[fate.frame.number - first_];
    --awaited;
    best.is_unknown = !is_played(best) && !is_played(fate) && (best.is_unknown || fate.is_unknown);
    best.taken |= fate.taken;
  }
  const std::optional<std::uint64_t> answered = peer.frames.newest_answered();
  if (answered <= answered_place_ || answered < first_) return;
  answered_place_ = answered;
  newest_answered_ = sent_[answered.value() - first_].fate.frame.number;
}

void Connections::settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates) {
  for (auto& [id, peer] : peers_) take_fates(peer, now, has_ended);
  std::erase_if(peers_, [](const auto& one) {
    return !one.second.is_open && !one.second.frames.holds_any();
  });
  for (; !sent_.empty(); sent_.pop_front(), ++first_) {
    if (sent_.front().awaited > 0 && !is_played(sent_.front().fate)) return;
    fates.push_back(sent_.front().fate);
  }
}

}  // namespace lockstep
