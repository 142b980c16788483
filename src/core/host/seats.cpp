#include "core/host/seats.h"

#include "core/base/host_name.h"
#include "core/node/voting.h"

namespace lockstep {
namespace {

/// Far longer than any vote. Its papers stay in the memory.
constexpr Duration kKeptUncalled = 60s;
constexpr Duration kWakeEvery = 500ms;
/// A relay that joins a set gets every feed's roll, and checks them in its host's own thread.
constexpr int kRollsInATick = 8;

/// The tag is the source's, in both directions.
template <class Body>
struct OfFeed {
  FeedTag tag{};
  Body body;

  static auto fields(auto& self) { return std::tie(self.tag, self.body); }
};

template <class Item>
void send_list(LocalTime now, Links& links, NodeId to, HostMessage type,
               const std::vector<Item>& items) {
  for (const Bytes& message : encode_lists(type, items, kSafeMessageBytes))
    links.send(now, to, message);
}

template <class Item>
std::vector<Item> read_list(ByteView body) {
  return decode_body<std::vector<Item>>(body).value_or(std::vector<Item>{});
}

}  // namespace

Seats::Held& Seats::hold(LocalTime now, const std::string& feed) {
  const auto [entry, is_new] = held_.try_emplace(feed, links_, feed, now);
  Held& held = entry->second;
  if (const Bytes* stored = is_new ? memory_.papers_of(feed) : nullptr) held.seat.recall(*stored);
  held.used_at = now;
  return held;
}

void Seats::recall() {
  for (auto& [feed, held] : held_) {
    if (const Bytes* stored = memory_.papers_of(feed)) held.seat.recall(*stored);
  }
}

void Seats::store() {
  for (auto& [feed, held] : held_) {
    if (std::optional<Bytes> papers = held.seat.take_unsaved()) {
      const std::uint64_t content = memory_.keep_papers(feed, *std::move(papers));
      const Pledges pledges = Pledges::in(held.seat.papers());
      if (pledges != held.storing.first) held.storing = {pledges, content};
    }
    if (memory_.has_stored(held.storing.second)) held.seat.voter().note_stored(held.storing.first);
  }
  memory_.bound_papers([this](const std::string& feed) { return held_.contains(feed); });
}

void Seats::feed_closing(LocalTime now, Node& node) {
  Held& held = hold(now, node.feed());
  if (links_.credentials().certificate.role != Role::kEdge) return;
  held.sources.clear();
  for (const Router::Server& server : node.router().servers()) {
    if (server.role == Role::kSource) held.sources.push_back(server.address);
  }
}

void Seats::tick(LocalTime now, bool may_seat_idle) {
  if (links_.credentials().certificate.role == Role::kSource) {
    tell_fates(now);
    call_rolls(now, may_seat_idle);
  }
  store();
  std::erase_if(held_, [&](const auto& entry) {
    return now > entry.second.used_at + kKeptUncalled && !feeds_.contains(entry.first);
  });
  for (auto& [feed, held] : held_) {
    if (held.sources.empty() || feeds_.contains(feed) || !held.seat.is_seated()) continue;
    for (const Address& source : held.sources) links_.dial(now, source, Urgency::kBackground);
  }
}

void Seats::tell_fates(LocalTime now) {
  const auto is_revoked = [this](const LeaseRoll::Source& source) {
    const ControlRecord* revocation = control_.revocation_of(key_name(source.name));
    return links_.is_revoked({.name = source.name, .issued = source.issued}) &&
           (revocation == nullptr || !revocation->is_rotation());
  };
  const auto& facts = control_.decisions()->facts();
  std::map<std::string, std::optional<HostFact>> planned;
  const auto has_left = [&](const std::string& feed, const LeaseRoll::Source& source) {
    const auto [host, is_new] = planned.try_emplace(source.name);
    if (is_new) host->second = facts.get<HostFact>(fact::key(fact::kHost, key_name(source.name)));
    if (!host->second || !host->second->feeds ||
        std::ranges::binary_search(*host->second->feeds, feed))
      return false;
    // A later key is of a later plan than this source knows.
    const PlanFact plan = facts.get<PlanFact>(fact::kPlan).value_or(PlanFact{});
    return source.issued < std::max(plan.planned_at, plan.applied_at);
  };
  for (const auto& [name, feed] : feeds_)
    feed->node.voting().heed(now, {is_revoked, std::bind_front(has_left, std::cref(name))});
}

void Seats::call_rolls(LocalTime now, bool may_seat_idle) {
  RollCall::Linked linked;
  for (const Peer* peer : links_.peers()) {
    if (peer->role() != Role::kSource)
      (peer->role() == Role::kRelay ? linked.relays : linked.edges).push_back(peer->id);
  }
  std::ranges::sort(linked.relays, {}, seat_of);
  std::ranges::sort(linked.edges, {}, seat_of);

  const bool may_wake = now >= next_waking_;
  if (may_wake) next_waking_ = now + kWakeEvery;
  std::map<NodeId, std::vector<OfFeed<LinkCall>>> calls;
  std::map<NodeId, int> rolls;
  std::map<NodeId, std::vector<FeedTag>> wakings;
  for (const auto& [name, feed] : feeds_) {
    Voting& voting = feed->node.voting();
    const FeedTag tag = feed->view.tag();
    voting.call_by_link(
        now,
        {.linked = linked,
         .may_seat_idle = may_seat_idle,
         .may_know = [&](NodeId edge) { return control_.rights().allows(edge, name, {}); },
         .take_room_for_roll = [&](NodeId to) { return ++rolls[to] <= kRollsInATick; },
         .send = [&](NodeId to, LinkCall call) { calls[to].push_back({tag, std::move(call)}); }});
    for (const NodeId relay : linked.relays) {
      if (may_wake && voting.is_to_wake(now, relay)) wakings[relay].push_back(tag);
    }
  }
  for (const auto& [to, list] : calls) send_list(now, links_, to, HostMessage::kCalls, list);
  for (const auto& [to, list] : wakings) send_list(now, links_, to, HostMessage::kWake, list);
}

const std::string* Seats::feed_of(LocalTime now, const Peer& source, FeedTag tag) {
  const PeerFeeds::Meaning* meaning = peer_feeds_.meaning_of(now, source, tag);
  return meaning != nullptr && meaning->is_published ? &meaning->name : nullptr;
}

void Seats::handle_message(LocalTime now, const Peer& from, ByteView message) {
  const HostMessage type{message[0]};
  const ByteView body = message.subspan(1);
  const bool is_source = links_.credentials().certificate.role == Role::kSource;
  if (is_source == (from.role() == Role::kSource) || is_source != (type == HostMessage::kBallots))
    return;
  if (is_source) return count_ballots(now, from, body);
  if (type == HostMessage::kCalls) return answer_calls(now, from, body);
  for (const FeedTag tag : read_list<FeedTag>(body)) {
    if (const std::string* feed = feed_of(now, from, tag)) wake_(now, std::string(*feed));
  }
}

void Seats::answer_calls(LocalTime now, const Peer& source, ByteView body) {
  std::vector<OfFeed<LinkBallot>> ballots;
  for (const auto& [tag, call] : read_list<OfFeed<LinkCall>>(body)) {
    const std::string* feed = feed_of(now, source, tag);
    if (feed == nullptr) continue;
    const auto open = feeds_.find(*feed);
    if (open != feeds_.end() && open->second->node.voting().follows_other_than(now, source.id))
      continue;
    if (std::optional<LinkBallot> ballot = of(now, *feed).answer(now, source.id, call))
      ballots.push_back({tag, *std::move(ballot)});
  }
  send_list(now, links_, source.id, HostMessage::kBallots, ballots);
}

void Seats::count_ballots(LocalTime now, const Peer& voter, ByteView body) {
  // They come in the order in which they were called.
  auto feed = feeds_.begin();
  for (const auto& [tag, ballot] : read_list<OfFeed<LinkBallot>>(body)) {
    const auto has_tag = [tag](const auto& entry) { return entry.second->view.tag() == tag; };
    const auto found = std::find_if(feed, feeds_.end(), has_tag);
    if (found == feeds_.end()) continue;
    feed = found;
    feed->second->node.voting().handle_link_ballot(now, voter, ballot);
  }
}

}  // namespace lockstep
