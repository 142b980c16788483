#include "core/host/peer_feeds.h"

#include "core/base/codec.h"

namespace lockstep {

PeerFeeds::Known& PeerFeeds::known(NodeId peer) {
  if (last_known_ == nullptr || last_known_->first != peer) {
    const auto [entry, is_new] = peers_.try_emplace(peer);
    if (is_new) entry->second.sets_own.name = links_.feed();
    last_known_ = &*entry;
  }
  return last_known_->second;
}

bool PeerFeeds::learn(LocalTime now, const Peer& from, const Introduction& introduction) {
  if (!is_valid_name(introduction.feed)) return false;
  Known& peer = known(from.id);
  // Tags of closed feeds pile up. Those still in use are asked for again.
  if (peer.tags.size() >= 2 * kMaxFeeds) peer.tags.clear();
  peer.tags[introduction.tag] = {introduction.feed};

  const std::optional<Certificate>& proof = introduction.publisher;
  if (!proof || from.role() != Role::kSource || publishes(from, introduction.feed) ||
      proof->feed != introduction.feed || proof->name != from.name() ||
      proof->role != Role::kSource || !proof->can_sign() || links_.is_revoked(*proof) ||
      !peer.proofs.allow(now) || !proof->is_signed_by(links_.credentials().authority)) {
    return false;
  }
  publishers_[introduction.feed].insert(from.id);
  return true;
}

PeerFeeds::Meaning* PeerFeeds::meaning_of(LocalTime now, const Peer& peer, FeedTag tag) {
  const bool is_source = peer.role() == Role::kSource;
  if (tag == FeedTag::kSetsOwn) return is_source ? &known(peer.id).sets_own : &sets_own_;
  Known& theirs = known(peer.id);
  const auto found = theirs.tags.find(tag);
  if (found == theirs.tags.end()) {
    if (theirs.questions.allow(now))
      links_.send(now, peer.id, encode_message(HostMessage::kAskTag, tag));
    return nullptr;
  }
  Meaning& meaning = found->second;
  if (is_source && !meaning.is_published) meaning.is_published = publishes(peer, meaning.name);
  return &meaning;
}

void PeerFeeds::forget_open_feeds() {
  sets_own_.feed = nullptr;
  for (auto& [id, peer] : peers_) {
    peer.sets_own.feed = nullptr;
    for (auto& [tag, meaning] : peer.tags) meaning.feed = nullptr;
  }
}

bool PeerFeeds::learn_from_key(const Peer& peer) {
  return peer.role() == Role::kSource && peer.certificate.can_sign() &&
         !std::exchange(known(peer.id).sets_own.is_published, true) &&
         publishers_[links_.feed()].insert(peer.id).second;
}

void PeerFeeds::forget(NodeId peer) {
  last_known_ = nullptr;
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
