#include "core/host/feed_view.h"

#include "core/base/codec.h"
#include "core/base/ensure.h"

namespace lockstep {

FeedView::FeedView(Links& links, Outbox& outbox, const PeerFeeds& peer_feeds, RightCheck has_right,
                   std::string feed, FeedTag tag)
    : links_(links),
      outbox_(outbox),
      peer_feeds_(peer_feeds),
      has_right_(std::move(has_right)),
      feed_(std::move(feed)),
      tag_(tag) {
  renew_credentials();
}

void FeedView::renew_credentials() {
  if (auto fresh = links_.credentials().for_feed(feed_)) credentials_ = *std::move(fresh);
}

bool FeedView::is_member(const Peer& peer) const {
  return peer.role() != Role::kSource || peer_feeds_.publishes(peer, feed_);
}

std::vector<const Peer*> FeedView::peers() const {
  std::vector<const Peer*> all = links_.peers();
  std::erase_if(all, [this](const Peer* peer) { return !is_member(*peer); });
  return all;
}

void FeedView::dial(LocalTime now, const Address& address, Urgency urgency) {
  if (is_holding_) {
    held_dials_.emplace_back(address, urgency);
    return;
  }
  links_.dial(now, address, urgency);
  if (tag_ == FeedTag::kSetsOwn) return;
  // A source that publishes the feed answers with its proof.
  const Peer* peer = links_.find(address);
  if (peer != nullptr && !is_member(*peer) && inquiries_.allow(now)) introduce(now, peer->id);
}

void FeedView::introduce(LocalTime now, NodeId to) {
  if (tag_ == FeedTag::kSetsOwn) return;
  Introduction introduction{tag_, feed_};
  if (credentials_.certificate.role == Role::kSource) {
    introduction.publisher = credentials_.certificate;
  }
  post(now, {to, /*goes_alone=*/true}, encode_message(HostMessage::kIntroduction, introduction));
}

bool FeedView::post(LocalTime now, const Sending& sending, ByteView head, ByteView body) {
  if (!is_holding_) {
    return sending.goes_alone ? outbox_.send_alone(now, sending.to, head, body)
                              : outbox_.send(now, sending.to, head, body);
  }
  const Path* path = std::get_if<Path>(&sending.to);
  if (path != nullptr && !links_.address_of(*path)) return false;
  held_.push(sending, head, body);
  return true;
}

void FeedView::release(LocalTime now) {
  is_holding_ = false;
  for (const auto& [address, urgency] : held_dials_) dial(now, address, urgency);
  held_dials_.clear();
  held_.drain([&](const Sending& sending, ByteView message) { post(now, sending, message); });
}

bool FeedView::is_full(Path path) const {
  ensure(!is_holding_, "only the host's part of a turn asks after its sockets");
  return links_.is_full(path);
}

bool FeedView::prepare_to_send(LocalTime now, NodeId to) {
  if (last_cleared_ == std::pair(now, to)) return true;
  auto contact = contacts_.find(to);
  if (contact == contacts_.end()) {
    const Peer* peer = links_.find(to);
    if (peer == nullptr) return false;
    // Edges send each other only clock probes.
    const bool needs_right =
        peer->role() == Role::kEdge && credentials_.certificate.role != Role::kEdge;
    if (needs_right ? !has_right_(now, to) : !is_member(*peer)) return false;
    contact = contacts_.try_emplace(to, Contact{.needs_right = needs_right}).first;
    introduce(now, to);
  } else if (contact->second.needs_right && !has_right_(now, to)) {
    return false;
  }
  contact->second.sent_at = now;
  last_cleared_ = {now, to};
  return true;
}

ByteView FeedView::tagged(ByteView head) {
  if (tag_ == FeedTag::kSetsOwn) return head;
  const auto prefix = prefix_of(tag_);
  scratch_.assign(prefix.begin(), prefix.end());
  Writer(scratch_).raw(head);
  return scratch_;
}

bool FeedView::count_sent(bool was_sent, size_t message_bytes, size_t count) {
  if (was_sent) wire_bytes_sent_ += count * (message_bytes + kSealBytes + kIpUdpBytes);
  return was_sent;
}

bool FeedView::send(LocalTime now, NodeId to, ByteView head, ByteView body) {
  if (!prepare_to_send(now, to)) return false;
  head = tagged(head);
  return count_sent(post(now, {to}, head, body), head.size() + body.size());
}

bool FeedView::send(LocalTime now, Path path, ByteView head, ByteView body) {
  if (!prepare_to_send(now, path.peer)) return false;
  // The gaps between the feed's own packets measure lines, so each has a datagram to itself.
  const bool is_symbol = channel_of(head[0]) == Channel::kFeed &&
                         static_cast<FeedMessage>(head[0]) != FeedMessage::kOrder;
  head = tagged(head);
  return count_sent(post(now, {path, is_symbol}, head, body), head.size() + body.size());
}

bool FeedView::send_run(LocalTime now, Path path, const MessageRun& run) {
  ensure(!is_holding_, "symbols leave only in the host's part of a turn");
  if (!prepare_to_send(now, path.peer)) return false;
  outbox_.flush(now, path);
  const MessageRun whole{tagged({}), run.heads, run.bodies};
  return count_sent(links_.send_run(now, path, whole), whole.message_bytes(), run.bodies.size());
}

LocalTime FeedView::sent_at(NodeId peer) const {
  const auto contact = contacts_.find(peer);
  return contact == contacts_.end() ? kLongAgo : contact->second.sent_at;
}

}  // namespace lockstep
