#include "core/control/gossip.h"

#include <algorithm>
#include <bit>

#include "core/base/codec.h"
#include "core/base/host_name.h"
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
constexpr size_t kInventoryRoom = (kSafeMessageBytes - 32) / sizeof(RecordSet::Fingerprint);

/// While the feed waits for the answer.
constexpr Duration kUrgentAsk = 50ms;
constexpr Duration kQuickAsk = 200ms;
constexpr Duration kSlowAsk = 5s;
/// A child asks for the feed every 40 ms or sooner.
constexpr Duration kBreakInFeed = 500ms;
/// For a handshake with the far side of the world.
constexpr Duration kFirstLinks = 1s;
constexpr Duration kEstablishedAfter = 10s;
constexpr Duration kLongestWaitForProgress = 1500ms;
/// Less than a command waits for a linked peer, so one that has never been silent for so long has
/// missed nothing that was confirmed.
constexpr Duration kSilence = 2s;
/// So many are not lost in a row by chance. The peer is of a release that ignores them, or is too
/// busy to check them, and the feed waits until it has the control.
constexpr int kMostEscorts = 10;

std::string_view host_of(const ControlRecord& page) {
  return std::string_view(page.subject).substr(0, page.subject.find('/'));
}

}  // namespace

Gossip::Neighbour& Gossip::neighbour(LocalTime now, const Peer& peer) {
  const auto [place, is_new] = neighbours_.try_emplace(peer.id);
  Neighbour& known = place->second;
  if (!is_new && known.boot == peer.boot) return known;
  known = {.boot = peer.boot, .met_at = now, .stirred = now};
  if (lot_ == Lot::kParts && role() != Role::kEdge && peer.role() != Role::kEdge) {
    // A plan has a record or two for each of up to 1,000 hosts.
    known.records_in = RateLimit(800us, 160);
    known.records_out = RateLimit(1ms, 128);
  }
  return known;
}

std::vector<std::string_view> Gossip::scope_of(const Peer& peer) const {
  if (lot_ == Lot::kControls || (role() != Role::kEdge && peer.role() != Role::kEdge)) return {""};
  std::vector<std::string_view> hosts;
  for (const Certificate* host : {&links_.credentials().certificate, &peer.certificate}) {
    if (host->role != Role::kRelay) hosts.push_back(key_name(host->name));
  }
  return hosts;
}

RecordSet::Sums Gossip::sums_for(const Peer& peer) const {
  if (lot_ == Lot::kControls) return records_.sums(lot_);
  RecordSet::Sums sums{};
  for (const std::string_view host : scope_of(peer)) {
    std::ranges::transform(sums, records_.sums(lot_, host), sums.begin(), std::bit_xor{});
  }
  return sums;
}

std::vector<const RecordSet::Entry*> Gossip::entries_for(const Peer& peer) const {
  std::vector<const RecordSet::Entry*> entries;
  for (const std::string_view host : scope_of(peer)) {
    for (const auto& [key, entry] : records_.entries(lot_, host)) entries.push_back(&entry);
  }
  return entries;
}

bool Gossip::is_to_be_kept(const ControlRecord& page) const {
  const std::string_view host = host_of(page);
  if (role() != Role::kEdge || host == key_name(links_.credentials().certificate.name)) return true;
  return std::ranges::any_of(links_.peers(), [&](const Peer* peer) {
    return peer->role() == Role::kSource && key_name(peer->name()) == host;
  });
}

void Gossip::send(LocalTime now, const Peer& to, auto type, const auto& body) {
  const int number = static_cast<int>(type) + (kTypes * static_cast<int>(lot_));
  links_.send(now, to.id, encode_message(static_cast<Type>(number), body));
}

void Gossip::spread(LocalTime now, const ControlRecord& record) {
  note_change(now);
  if (lot_ == Lot::kParts) {
    // Servers hear of so many at once that most of what they sent each other unasked would be
    // known.
    const Peer* host = links_.find(node_id(host_of(record)));
    if (host != nullptr) send_record(now, *host, record);
    return;
  }
  if (record.feed().empty() || links_.credentials().for_feed(record.feed())) learned_at_ = now;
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
  const bool is_awaited =
      lot_ == Lot::kControls && role() == Role::kSource && now < first_link_at_ + kFirstLinks;
  if (is_awaited || !agrees(now, peer)) {
    ask(now, peer, 0ns);
  } else if (lot_ == Lot::kControls && peer.role() == Role::kSource) {
    // It may be waiting for these, and would need a round trip to ask.
    send_sums(now, peer, true);
  }
  if (!is_awaited) return;
  awaited_.push_back(peer.id);
  review_awaited(now);
}

void Gossip::ask(LocalTime now, const Peer& peer, Duration pause) {
  Neighbour& known = neighbour(now, peer);
  if (now < known.asked_at + pause) return;
  known.asked_at = now;
  if (lot_ == Lot::kControls && role() != Role::kEdge && peer.role() != Role::kEdge) {
    // What an empty bucket lacks needs no inventory, so an empty disk costs one round trip.
    for (const RecordSet::Entry* entry : entries_for(peer)) {
      if (known.sums[entry->bucket()] == 0) send_record(now, peer, entry->record);
    }
  }
  send_sums(now, peer, false);
}

bool Gossip::may_feed(LocalTime now, const Peer& peer) {
  // An edge passes nothing on, and a new record must not cost a running child a frame.
  if (peer.role() == Role::kEdge) return true;
  Neighbour& known = neighbour(now, peer);
  if (known.binding_sum == records_.binding_sum() || now < known.fed_at + kBreakInFeed) {
    known.fed_at = now;
    return true;
  }
  known.stirred = look_at_ = now;
  ask(now, peer, kUrgentAsk);
  return false;
}

bool Gossip::has_caught_up(LocalTime now) {
  // The first peer may have lost its disk too.
  const bool has_waited = records_.table_version() || now - kFirstLinks >= first_link_at_;
  return std::ranges::any_of(links_.peers(), [&](const Peer* peer) {
    if (neighbour(now, *peer).has_told_sums) return has_waited && agrees(now, *peer);
    ask(now, *peer, kQuickAsk);
    return false;
  });
}

void Gossip::review_awaited(LocalTime now) {
  bool awaits_server = false;
  std::erase_if(awaited_, [&](NodeId id) {
    const Peer* peer = links_.find(id);
    if (peer == nullptr) return true;
    const Neighbour& known = neighbour(now, *peer);
    const bool is_server = peer->role() != Role::kEdge;
    if (known.has_told_sums && agrees(now, *peer)) {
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
  if (lot_ == Lot::kControls) {
    for (const Peer* peer : links_.peers()) {
      if (now > peer->last_heard + kSilence) neighbour(now, *peer).silent_at = now;
    }
  }
  if (now < look_at_) return;
  look_at_ = now + kSlowAsk;
  std::erase_if(neighbours_, [this](const auto& known) { return !links_.find(known.first); });
  for (const Peer* peer : links_.peers()) {
    const Neighbour& known = neighbour(now, *peer);
    if (agrees(now, *peer)) continue;
    // A server may be about to ask for the feed, or to be asked.
    const bool between_servers = role() != Role::kEdge && peer->role() != Role::kEdge;
    const Duration stuck_for = now - std::max(changed_, known.stirred);
    const Duration pause =
        std::clamp(stuck_for / 16, between_servers ? kUrgentAsk : kQuickAsk, kSlowAsk);
    ask(now, *peer, pause);
    look_at_ = std::min(look_at_, known.asked_at + pause);
  }
}

bool Gossip::is_behind(const Peer& peer) const {
  const auto known = neighbours_.find(peer.id);
  return (known == neighbours_.end() ? RecordSet::Sums{} : known->second.sums) != sums_for(peer);
}

bool Gossip::has_current_word(LocalTime now, const Peer& peer) {
  // A peer that had news would have asked by then.
  const Neighbour& known = neighbour(now, peer);
  if (known.has_told_sums && now <= peer.last_heard + kSilence &&
      now > known.silent_at + (2 * kSlowAsk)) {
    return true;
  }
  ask(now, peer, kQuickAsk);
  return false;
}

void Gossip::doubt_peers(LocalTime now) {
  for (const Peer* peer : links_.peers()) neighbour(now, *peer).silent_at = now;
}

size_t Gossip::peers_behind() const {
  return std::ranges::count_if(links_.peers(),
                               [this](const Peer* peer) { return is_behind(*peer); });
}

void Gossip::handle_message(LocalTime now, const Peer& from, ByteView message) {
  Reader reader(message);
  const auto type =
      static_cast<Type>(reader.take<std::uint8_t>() - (kTypes * static_cast<int>(lot_)));
  if (type == Type::kRecord) {
    const std::optional<ControlRecord> record = decode_body<ControlRecord>(reader.rest());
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
  const std::optional<SumsMessage> told = decode_body<SumsMessage>(body);
  if (!told || std::popcount(told->buckets) != std::ssize(told->sums)) return;
  RecordSet::Sums sums{};
  for (size_t bucket = 0, next = 0; bucket < RecordSet::kBuckets; ++bucket) {
    if (((told->buckets >> bucket) & 1U) != 0) sums[bucket] = told->sums[next++];
  }
  Neighbour& known = neighbour(now, from);
  known.has_told_sums = true;
  known.silent_at = kLongAgo;
  known.is_established = told->is_established;
  if (std::exchange(known.sums, sums) != sums) known.stirred = look_at_ = now;
  known.binding_sum = told->binding_sum;
  if (!known.escorts_asked.empty() && agrees(now, from)) known.escorts_asked.clear();
  if (is_answer) {
    if (!may_lead_) review_awaited(now);
    return;
  }
  send_sums(now, from, true);
  send_inventory(now, from, sums);
}

void Gossip::send_sums(LocalTime now, const Peer& to, bool is_answer) {
  const RecordSet::Sums ours = sums_for(to);
  SumsMessage told{.binding_sum = records_.binding_sum(),
                   .is_established = now - kEstablishedAfter > first_link_at_};
  for (size_t bucket = 0; bucket < RecordSet::kBuckets; ++bucket) {
    if (ours[bucket] == 0) continue;
    told.buckets |= std::uint64_t{1} << bucket;
    told.sums.push_back(ours[bucket]);
  }
  send(now, to, is_answer ? Type::kSumsInAnswer : Type::kSums, told);
}

void Gossip::send_inventory(LocalTime now, const Peer& to, const RecordSet::Sums& theirs) {
  const RecordSet::Sums ours = sums_for(to);
  if (theirs == ours) return;
  std::array<std::vector<RecordSet::Fingerprint>, RecordSet::kBuckets> held;
  for (const RecordSet::Entry* entry : entries_for(to)) {
    held[entry->bucket()].push_back(entry->fingerprint);
  }
  // One packet a round. Where it starts varies, so that no stubborn bucket hides the others.
  const size_t first = mix(now.time_since_epoch().count());
  Inventory inventory;
  for (size_t step = 0; step < RecordSet::kBuckets; ++step) {
    const size_t bucket = (first + step) % RecordSet::kBuckets;
    if (theirs[bucket] == ours[bucket]) continue;
    std::vector<RecordSet::Fingerprint>& fingerprints = held[bucket];
    fingerprints.resize(std::min(fingerprints.size(), kInventoryRoom));
    if (inventory.fingerprints.size() + fingerprints.size() > kInventoryRoom) break;
    inventory.buckets |= std::uint64_t{1} << bucket;
    std::ranges::copy(fingerprints, std::back_inserter(inventory.fingerprints));
  }
  send(now, to, Type::kInventory, inventory);
}

void Gossip::handle_inventory(LocalTime now, const Peer& from, ByteView body) {
  std::optional<Inventory> inventory = decode_body<Inventory>(body);
  if (!inventory) return;
  std::ranges::sort(inventory->fingerprints);
  std::vector<const ControlRecord*> lacking;
  for (const RecordSet::Entry* entry : entries_for(from)) {
    if (((inventory->buckets >> entry->bucket()) & 1U) != 0 &&
        !std::ranges::binary_search(inventory->fingerprints, entry->fingerprint)) {
      lacking.push_back(&entry->record);
    }
  }
  // The peer has asked others too. If all started with the same record, most would be sent twice.
  const size_t first = mix(now.time_since_epoch().count() ^
                           static_cast<size_t>(links_.credentials().certificate.id()));
  for (size_t step = 0; step < lacking.size(); ++step) {
    send_record(now, from, *lacking[(first + step) % lacking.size()], true);
  }
}

void Gossip::send_record(LocalTime now, const Peer& to, const ControlRecord& record,
                         bool was_asked) {
  Neighbour& known = neighbour(now, to);
  const bool has_share = role() == Role::kRelay && to.role() == Role::kEdge;
  if (!known.records_out.allow(now) ||
      !((has_share && known.own_share.allow(now)) || records_out_.allow(now))) {
    return;
  }
  if (const std::vector<Bytes> escorts = undoings_.escorts_of(record); !escorts.empty()) {
    known.records_out.charge(static_cast<int>(escorts.size()) - 1);
    for (const Bytes& escort : escorts) links_.send(now, to.id, escort);
    if (known.escorts_asked.size() > RecordSet::kCapacity) known.escorts_asked.clear();
    if (!was_asked) return;
    int& asked = known.escorts_asked[record.signature];
    if (asked < kMostEscorts) {
      ++asked;
      return;
    }
  }
  send(now, to, Type::kRecord, record);
}

}  // namespace lockstep
