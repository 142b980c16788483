#include "core/control/gossip.h"

#include <algorithm>
#include <bit>

#include "core/base/codec.h"
#include "core/link/message_type.h"

namespace lockstep {
namespace {

enum class Type : std::uint8_t {
  kSums = static_cast<std::uint8_t>(Channel::kControl),
  kSumsInAnswer,
  kInventory,
  kRecord,
};

/// Most buckets are empty, and each new record makes every pair of neighbours compare, so only the
/// sums of the buckets whose bits are set are sent.
struct SumsMessage {
  std::uint64_t buckets = 0;
  std::vector<std::uint32_t> sums;
  std::uint64_t binding_sum = 0;
  bool is_established = false;

  static auto fields(auto& self) {
    return std::tie(self.buckets, self.sums, self.binding_sum, self.is_established);
  }
};

/// Every fingerprint that the sender holds in the buckets whose bits are set.
struct Inventory {
  std::uint64_t buckets = 0;
  std::vector<RecordSet::Fingerprint> fingerprints;

  static auto fields(auto& self) { return std::tie(self.buckets, self.fingerprints); }
};
constexpr size_t kInventoryRoom = (kSafeMessageBytes - 16) / sizeof(RecordSet::Fingerprint);

/// While the feed waits for the answer.
constexpr Duration kUrgentAsk = 50ms;
constexpr Duration kQuickAsk = 200ms;
constexpr Duration kSlowAsk = 5s;
/// A child asks for the feed every 40 ms or sooner.
constexpr Duration kBreakInFeed = 500ms;
/// Such a peer cannot take some record, as when its set is full, and must not go without the feed.
constexpr int kHopelessAnswers = 100;
/// For a handshake with the far side of the world.
constexpr Duration kFirstLinks = 1s;
constexpr Duration kEstablishedAfter = 10s;
constexpr Duration kLongestWaitForProgress = 1500ms;

}  // namespace

Gossip::Neighbour& Gossip::neighbour(LocalTime now, const Peer& peer) {
  const auto [place, is_new] = neighbours_.try_emplace(peer.id);
  if (is_new || place->second.boot != peer.boot)
    place->second = {.boot = peer.boot, .met_at = now, .stirred = now};
  return place->second;
}

void Gossip::spread(LocalTime now, const ControlRecord& record) {
  changed_ = look_at_ = now;
  if (!record.issuer) {
    for (auto& [id, known] : neighbours_) known.fruitless_answers = 0;
  }
  if (!record.issuer || links_.credentials().for_feed(record.feed())) learned_at_ = now;
  for (const Peer* peer : links_.peers()) {
    // Sending it unasked saves a round trip on every hop. Edges are the last hop, but it may be the
    // last chance to tell a revoked node, which then stops offering its feed.
    if (role() == Role::kEdge && peer->name() != record.subject) continue;
    send_record(now, *peer, record);
    // The record may take this node's parent away, and the next one must know that the two agree.
    if (role() != Role::kEdge && peer->role() != Role::kEdge) ask(now, *peer, kUrgentAsk);
  }
}

void Gossip::peer_up(LocalTime now, const Peer& peer) {
  first_link_at_ = std::min(first_link_at_, now);
  look_at_ = now;
  neighbours_.erase(peer.id);
  const bool is_awaited = role() == Role::kSource && now < first_link_at_ + kFirstLinks;
  if (is_awaited || !agrees(neighbour(now, peer))) {
    ask(now, peer, 0ns);
  } else if (peer.role() == Role::kSource) {
    // It may be waiting for these, and would need a round trip to ask.
    send_sums(now, peer.id, true);
  }
  if (!is_awaited) return;
  awaited_.push_back(peer.id);
  review_awaited(now);
}

void Gossip::ask(LocalTime now, const Peer& peer, Duration pause) {
  Neighbour& known = neighbour(now, peer);
  if (now < known.asked_at + pause) return;
  known.asked_at = now;
  if (role() != Role::kEdge && peer.role() != Role::kEdge) {
    // What an empty bucket lacks needs no inventory, so an empty disk costs one round trip.
    for (const auto& [key, entry] : records_.entries()) {
      if (known.sums[entry.bucket()] == 0) send_record(now, peer, entry.record);
    }
  }
  send_sums(now, peer.id, false);
}

bool Gossip::may_feed(LocalTime now, const Peer& peer) {
  // An edge passes nothing on, and a new record must not cost a running child a frame.
  if (peer.role() == Role::kEdge) return true;
  Neighbour& known = neighbour(now, peer);
  if (known.binding_sum == records_.binding_sum() || now < known.fed_at + kBreakInFeed ||
      known.fruitless_answers >= kHopelessAnswers) {
    known.fed_at = now;
    return true;
  }
  known.stirred = look_at_ = now;
  ask(now, peer, kUrgentAsk);
  return false;
}

void Gossip::review_awaited(LocalTime now) {
  bool awaits_server = false;
  std::erase_if(awaited_, [&](NodeId id) {
    const Peer* peer = links_.find(id);
    if (peer == nullptr) return true;
    const Neighbour& known = neighbour(now, *peer);
    const bool is_server = peer->role() != Role::kEdge;
    if (known.has_told_sums && agrees(known)) {
      has_agreed_with_server_ |= is_server;
      if (is_server && known.is_established) ++established_servers_agreed_;
      return true;
    }
    if (now > std::max(learned_at_, known.met_at) + kLongestWaitForProgress) return true;
    awaits_server |= is_server;
    ask(now, *peer, kQuickAsk / 2);
    return false;
  });
  // Waiting for the slowest peer costs frames. One server may be revoked or stale, but hardly two.
  may_lead_ = awaited_.empty() || (has_agreed_with_server_ && !awaits_server) ||
              established_servers_agreed_ >= 2;
}

void Gossip::tick(LocalTime now) {
  review_awaited(now);
  if (now < look_at_) return;
  look_at_ = now + kSlowAsk;
  std::erase_if(neighbours_, [this](const auto& known) { return !links_.find(known.first); });
  for (const Peer* peer : links_.peers()) {
    const Neighbour& known = neighbour(now, *peer);
    if (agrees(known)) continue;
    // A server may be about to ask for the feed, or to be asked.
    const bool between_servers = role() != Role::kEdge && peer->role() != Role::kEdge;
    const Duration stuck_for = now - std::max(changed_, known.stirred);
    const Duration pause =
        std::clamp(stuck_for / 16, between_servers ? kUrgentAsk : kQuickAsk, kSlowAsk);
    ask(now, *peer, pause);
    look_at_ = std::min(look_at_, known.asked_at + pause);
  }
}

size_t Gossip::peers_behind() const {
  return std::ranges::count_if(links_.peers(), [this](const Peer* peer) {
    const auto known = neighbours_.find(peer->id);
    return (known == neighbours_.end() ? RecordSet::Sums{} : known->second.sums) != records_.sums();
  });
}

void Gossip::handle_message(LocalTime now, const Peer& from, ByteView message) {
  Reader reader(message);
  const auto type = reader.take<Type>();
  if (type == Type::kRecord) {
    const std::optional<ControlRecord> record = decode<ControlRecord>(reader.rest());
    if (record && records_.is_news(*record) && neighbour(now, from).records_in.allow(now)) {
      offer_(now, *record);
    }
  } else if (neighbour(now, from).requests.allow(now)) {
    if (type == Type::kInventory) handle_inventory(now, from, reader.rest());
    if (type == Type::kSums || type == Type::kSumsInAnswer) {
      handle_sums(now, from, reader.rest(), type == Type::kSumsInAnswer);
    }
  }
}

void Gossip::handle_sums(LocalTime now, const Peer& from, ByteView body, bool is_answer) {
  const std::optional<SumsMessage> told = decode<SumsMessage>(body);
  if (!told || std::popcount(told->buckets) != std::ssize(told->sums)) return;
  RecordSet::Sums sums{};
  for (size_t bucket = 0, next = 0; bucket < RecordSet::kBuckets; ++bucket) {
    if (((told->buckets >> bucket) & 1U) != 0) sums[bucket] = told->sums[next++];
  }
  const std::uint64_t binding_sum = told->binding_sum;
  Neighbour& known = neighbour(now, from);
  known.has_told_sums = true;
  known.is_established = told->is_established;
  if (std::exchange(known.sums, sums) != sums) known.stirred = look_at_ = now;
  if (std::exchange(known.binding_sum, binding_sum) != binding_sum) known.fruitless_answers = 0;
  if (is_answer) {
    if (binding_sum != records_.binding_sum() && known.fruitless_answers < kHopelessAnswers)
      ++known.fruitless_answers;
    if (!may_lead_) review_awaited(now);
    return;
  }
  send_sums(now, from.id, true);
  send_inventory(now, from.id, sums);
}

void Gossip::send_sums(LocalTime now, NodeId to, bool is_answer) {
  SumsMessage told{.binding_sum = records_.binding_sum(),
                   .is_established = now - kEstablishedAfter > first_link_at_};
  for (size_t bucket = 0; bucket < RecordSet::kBuckets; ++bucket) {
    if (records_.sums()[bucket] == 0) continue;
    told.buckets |= std::uint64_t{1} << bucket;
    told.sums.push_back(records_.sums()[bucket]);
  }
  links_.send(now, to, encode(is_answer ? Type::kSumsInAnswer : Type::kSums, told));
}

void Gossip::send_inventory(LocalTime now, NodeId to, const RecordSet::Sums& theirs) {
  if (theirs == records_.sums()) return;
  std::array<std::vector<RecordSet::Fingerprint>, RecordSet::kBuckets> held;
  for (const auto& [key, entry] : records_.entries()) {
    held[entry.bucket()].push_back(entry.fingerprint);
  }
  // One packet a round. Where it starts varies, so that no stubborn bucket hides the others.
  const size_t first = mix(now.time_since_epoch().count());
  Inventory inventory;
  for (size_t step = 0; step < RecordSet::kBuckets; ++step) {
    const size_t bucket = (first + step) % RecordSet::kBuckets;
    if (theirs[bucket] == records_.sums()[bucket]) continue;
    std::vector<RecordSet::Fingerprint>& fingerprints = held[bucket];
    fingerprints.resize(std::min(fingerprints.size(), kInventoryRoom));
    if (inventory.fingerprints.size() + fingerprints.size() > kInventoryRoom) break;
    inventory.buckets |= std::uint64_t{1} << bucket;
    std::ranges::copy(fingerprints, std::back_inserter(inventory.fingerprints));
  }
  links_.send(now, to, encode(Type::kInventory, inventory));
}

void Gossip::handle_inventory(LocalTime now, const Peer& from, ByteView body) {
  std::optional<Inventory> inventory = decode<Inventory>(body);
  if (!inventory) return;
  std::ranges::sort(inventory->fingerprints);
  for (const auto& [key, entry] : records_.entries()) {
    if (((inventory->buckets >> entry.bucket()) & 1U) != 0 &&
        !std::ranges::binary_search(inventory->fingerprints, entry.fingerprint)) {
      send_record(now, from, entry.record);
    }
  }
}

void Gossip::send_record(LocalTime now, const Peer& to, const ControlRecord& record) {
  if (neighbour(now, to).records_out.allow(now) && records_out_.allow(now)) {
    links_.send(now, to.id, encode(Type::kRecord, record));
  }
}

}  // namespace lockstep
