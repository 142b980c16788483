#include "core/host/peer_feeds.h"

#include "core/base/codec.h"

namespace lockstep {

bool PeerFeeds::learn(LocalTime now, const Peer& from, const Introduction& introduction) {
  if (!is_valid_name(introduction.feed)) return false;
  Known& known = peers_[from.id];
  // Tags of closed feeds pile up. Those still in use are asked for again.
  if (known.names.size() >= 2 * kMaxFeeds) known.names.clear();
  known.names[introduction.tag] = introduction.feed;

  const std::optional<Certificate>& proof = introduction.publisher;
  if (!proof || from.role() != Role::kSource || publishes(from, introduction.feed) ||
      proof->feed != introduction.feed || proof->name != from.name() ||
      proof->role != Role::kSource || !proof->can_sign() || links_.is_revoked(*proof) ||
      !known.proofs.allow(now) || !proof->is_signed_by(links_.credentials().authority)) {
    return false;
  }
  publishers_[introduction.feed].insert(from.id);
  return true;
}

const std::string* PeerFeeds::name_of(LocalTime now, NodeId peer, FeedTag tag) {
  if (tag == FeedTag::kSetsOwn) return &links_.feed();
  Known& known = peers_[peer];
  if (const auto found = known.names.find(tag); found != known.names.end()) return &found->second;
  if (known.questions.allow(now)) links_.send(now, peer, encode_message(HostMessage::kAskTag, tag));
  return nullptr;
}

bool PeerFeeds::learn_from_key(const Peer& peer) {
  return peer.role() == Role::kSource && peer.certificate.can_sign() &&
         publishers_[links_.feed()].insert(peer.id).second;
}

void PeerFeeds::forget(NodeId peer) {
  peers_.erase(peer);
  for (auto& [feed, sources] : publishers_) sources.erase(peer);
  std::erase_if(publishers_, [](const auto& entry) { return entry.second.empty(); });
}

bool PeerFeeds::publishes(const Peer& peer, const std::string& feed) const {
  const auto sources = publishers_.find(feed);
  return sources != publishers_.end() && sources->second.contains(peer.id);
}

bool PeerFeeds::has_publisher(const std::string& feed) const { return publishers_.contains(feed); }

std::vector<std::string> PeerFeeds::published() const {
  std::vector<std::string> feeds;
  for (const auto& [feed, sources] : publishers_) feeds.push_back(feed);
  return feeds;
}

bool PeerFeeds::share_a_feed(const Peer& one, const Peer& other) const {
  return std::ranges::any_of(publishers_, [&](const auto& entry) {
    return entry.second.contains(one.id) && entry.second.contains(other.id);
  });
}

}  // namespace lockstep
