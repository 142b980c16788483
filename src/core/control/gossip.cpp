#include "core/control/gossip.h"

#include <algorithm>
#include <bit>

#include "core/base/message.h"

namespace lockstep {
namespace {

/// 0.3.0 sends none, and 0.4.0 holds some changes back until each server has sent kCurrent.
enum class Release : std::uint8_t { kOutdated = 0, kCurrent = 2 };

/// Most buckets are empty, and each change makes every pair of neighbours compare, so only the sums
/// of the buckets whose bits are set are sent.
struct SumsMessage {
  std::uint64_t buckets = 0;
  std::vector<std::uint32_t> sums;
  bool is_established = false;
  Position position;
  bool is_unstored = false;
  bool has_open_vote = false;
  Release release = Release::kOutdated;
  std::uint64_t copy_serial = 0;

  static auto fields(auto& self) {
    return std::tie(self.buckets, self.sums, self.is_established, self.position, self.is_unstored,
                    self.has_open_vote, self.release, self.copy_serial);
  }
};

/// Every fingerprint that the sender holds in the buckets whose bits are set.
struct Inventory {
  std::uint64_t buckets = 0;
  std::vector<RevocationSet::Fingerprint> fingerprints;

  static auto fields(auto& self) { return std::tie(self.buckets, self.fingerprints); }
};
/// A number takes up to ten bytes.
constexpr size_t kInventoryRoom = (kSafeMessageBytes - 32) / 10;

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

}  // namespace

Gossip::Neighbour& Gossip::neighbour(LocalTime now, const Peer& peer) {
  const auto [place, is_new] = neighbours_.try_emplace(peer.id);
  if (is_new || place->second.boot != peer.boot)
    place->second = {.boot = peer.boot, .met_at = now, .stirred = now};
  return place->second;
}

bool Gossip::agrees(LocalTime now, const Peer& peer) {
  const Neighbour& known = neighbour(now, peer);
  // Edges pass no view on to each other.
  const bool has_log_in_common = role() != Role::kEdge || peer.role() != Role::kEdge;
  return known.sums == revocations_.sums() &&
         (!has_log_in_common || known.word.position == word_.position) &&
         (!is_between_servers(peer) ||
          (known.word.is_stored && !known.word.has_open_vote && !word_.has_open_vote));
}

void Gossip::spread(LocalTime now, const ControlRecord& revocation) {
  changed_ = look_at_ = learned_at_ = now;
  for (const Peer* peer : links_.peers()) {
    // Sending it unasked saves a round trip on every hop. Edges are the last hop, but it may be the
    // last chance to tell a revoked node, which then stops offering its feed.
    if (role() == Role::kEdge && peer->name() != revocation.subject) continue;
    send_record(now, *peer, revocation);
    // It may take this node's parent away, and the next one must know that the two agree.
    if (is_between_servers(*peer)) ask(now, *peer, kUrgentAsk);
  }
}

void Gossip::set_word(LocalTime now, const Word& word) {
  const Word before = std::exchange(word_, word);
  if (word == before) return;
  changed_ = look_at_ = now;
  if (!before.position.has_edition_of(word.position)) learned_at_ = now;
  for (const Peer* peer : links_.peers()) {
    if (word.position != before.position || is_between_servers(*peer)) ask(now, *peer, 0ns);
  }
  if (!may_lead_) review_awaited(now);
}

void Gossip::peer_up(LocalTime now, const Peer& peer) {
  first_link_at_ = std::min(first_link_at_, now);
  look_at_ = now;
  neighbours_.erase(peer.id);
  if (is_between_servers(peer) && !caught_up_with_.contains(peer.id))
    catching_up_with_.insert(peer.id);
  const bool is_awaited = role() == Role::kSource && now < first_link_at_ + kFirstLinks;
  if (is_awaited || !agrees(now, peer)) {
    ask(now, peer, 0ns);
  } else if (peer.role() == Role::kSource) {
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
  if (is_between_servers(peer)) {
    // What an empty bucket lacks needs no inventory, so an empty disk costs one round trip.
    for (const auto& [name, held] : revocations_.all()) {
      if (known.sums.at(held.bucket()) == 0) send_record(now, peer, held.record);
    }
  }
  send_sums(now, peer, false);
}

bool Gossip::may_feed(LocalTime now, const Peer& peer) {
  // An edge passes nothing on, and a new entry must not cost a running child a frame.
  if (peer.role() == Role::kEdge) return true;
  Neighbour& known = neighbour(now, peer);
  // What a source signs is not waited for, or one could hold up every feed.
  if ((known.sums == revocations_.sums() && known.word.position.has_edition_of(word_.position)) ||
      now < known.fed_at + kBreakInFeed) {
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
    if (known.has_told_sums && known.sums == revocations_.sums() &&
        known.word.position <= word_.position) {
      has_agreed_with_server_ |= is_server;
      if (is_server && known.is_established) ++established_servers_agreed_;
      return true;
    }
    // Entries that came in time are waited for, however long they take to check.
    if (std::min(now, learning_since_) >
        std::max(learned_at_, known.met_at) + kLongestWaitForProgress)
      return true;
    awaits_server |= is_server;
    ask(now, *peer, kQuickAsk / 2);
    return false;
  });
  // Waiting for the slowest peer costs frames. One server may be revoked or stale, but hardly two.
  may_lead_ = awaited_.empty() || (has_agreed_with_server_ && !awaits_server) ||
              established_servers_agreed_ >= 2;
}

void Gossip::review_catching_up() {
  std::erase_if(catching_up_with_, [this](NodeId id) {
    const Peer* peer = links_.find(id);
    const auto found = neighbours_.find(id);
    if (peer == nullptr || found == neighbours_.end()) return peer == nullptr;
    const Neighbour& known = found->second;
    // A server that holds anything says so from the first moment of a link, until it is answered.
    const bool is_known = known.has_told_sums || peer->last_heard > known.met_at + kFirstLinks;
    if (is_known && known.sums == revocations_.sums() && known.word.position <= word_.position &&
        !known.word.has_open_vote)
      caught_up_with_.insert(id);
    return caught_up_with_.contains(id);
  });
}

void Gossip::tick(LocalTime now, LocalTime learning_since) {
  learning_since_ = learning_since;
  review_awaited(now);
  review_catching_up();
  if (now < look_at_) return;
  look_at_ = now + kSlowAsk;
  std::erase_if(neighbours_, [this](const auto& known) { return !links_.find(known.first); });
  for (const Peer* peer : links_.peers()) {
    const Neighbour& known = neighbour(now, *peer);
    if (agrees(now, *peer)) continue;
    // A server may be about to ask for the feed, or to be asked.
    const Duration stuck_for = now - std::max(changed_, known.stirred);
    const Duration pause =
        std::clamp(stuck_for / 16, is_between_servers(*peer) ? kUrgentAsk : kQuickAsk, kSlowAsk);
    ask(now, *peer, pause);
    look_at_ = std::min(look_at_, known.asked_at + pause);
  }
}

std::optional<Gossip::Word> Gossip::word_of(const Peer& peer) const {
  const auto known = neighbours_.find(peer.id);
  if (known == neighbours_.end() || !known->second.has_told_sums) return std::nullopt;
  return known->second.word;
}

bool Gossip::differs_in_revocations(const Peer& peer) const {
  const auto known = neighbours_.find(peer.id);
  return (known == neighbours_.end() ? RevocationSet::Sums{} : known->second.sums) !=
         revocations_.sums();
}

void Gossip::handle_message(LocalTime now, const Peer& from, ByteView message) {
  const ControlMessage type{message[0]};
  const ByteView body = message.subspan(1);
  if (type == ControlMessage::kRevocation) {
    const std::optional<ControlRecord> record = decode_body<ControlRecord>(body);
    if (record && revocations_.is_news(*record) && neighbour(now, from).records_in.allow(now)) {
      offer_(now, *record);
    }
  } else if (neighbour(now, from).requests.allow(now)) {
    if (type == ControlMessage::kInventory) return handle_inventory(now, from, body);
    handle_sums(now, from, body, type == ControlMessage::kSumsInAnswer);
  }
}

void Gossip::handle_sums(LocalTime now, const Peer& from, ByteView body, bool is_answer) {
  const std::optional<SumsMessage> told = decode_body<SumsMessage>(body);
  if (!told || std::popcount(told->buckets) != std::ssize(told->sums)) return;
  RevocationSet::Sums sums{};
  for (size_t bucket = 0, next = 0; bucket < RevocationSet::kBuckets; ++bucket) {
    if (((told->buckets >> bucket) & 1U) != 0) sums.at(bucket) = told->sums[next++];
  }
  const Word word{told->position, !told->is_unstored, told->has_open_vote, told->copy_serial};
  Neighbour& known = neighbour(now, from);
  if (known.sums != sums || known.word != word) known.stirred = look_at_ = now;
  known.sums = sums;
  known.word = word;
  known.has_told_sums = true;
  if (from.role() != Role::kEdge) servers_word_at_ = now;
  known.is_established = told->is_established;
  known.is_outdated = told->release == Release::kOutdated;
  if (is_answer) {
    if (!may_lead_) review_awaited(now);
    return;
  }
  send_sums(now, from, true);
  send_inventory(now, from, sums);
}

void Gossip::send_sums(LocalTime now, const Peer& to, bool is_answer) {
  SumsMessage told{.is_established = now - kEstablishedAfter > first_link_at_,
                   .position = word_.position,
                   .is_unstored = !word_.is_stored,
                   .has_open_vote = word_.has_open_vote,
                   .release = Release::kCurrent,
                   .copy_serial = word_.copy_serial};
  for (size_t bucket = 0; const std::uint32_t sum : revocations_.sums()) {
    if (sum != 0) told.sums.push_back(sum);
    told.buckets |= std::uint64_t{sum != 0 ? 1U : 0U} << bucket++;
  }
  const auto type = is_answer ? ControlMessage::kSumsInAnswer : ControlMessage::kSums;
  links_.send(now, to.id, encode_message(type, told));
}

void Gossip::send_inventory(LocalTime now, const Peer& to, const RevocationSet::Sums& theirs) {
  const RevocationSet::Sums& ours = revocations_.sums();
  if (theirs == ours) return;
  std::array<std::vector<RevocationSet::Fingerprint>, RevocationSet::kBuckets> by_bucket;
  for (const auto& [name, held] : revocations_.all())
    by_bucket.at(held.bucket()).push_back(held.fingerprint);
  // One packet a round. Where it starts varies, so that no stubborn bucket hides the others.
  const size_t first = mix(now.time_since_epoch().count());
  Inventory inventory;
  for (size_t step = 0; step < RevocationSet::kBuckets; ++step) {
    const size_t bucket = (first + step) % RevocationSet::kBuckets;
    if (theirs.at(bucket) == ours.at(bucket)) continue;
    std::vector<RevocationSet::Fingerprint>& fingerprints = by_bucket.at(bucket);
    fingerprints.resize(std::min(fingerprints.size(), kInventoryRoom));
    if (inventory.fingerprints.size() + fingerprints.size() > kInventoryRoom) break;
    inventory.buckets |= std::uint64_t{1} << bucket;
    std::ranges::copy(fingerprints, std::back_inserter(inventory.fingerprints));
  }
  links_.send(now, to.id, encode_message(ControlMessage::kInventory, inventory));
}

void Gossip::handle_inventory(LocalTime now, const Peer& from, ByteView body) {
  std::optional<Inventory> inventory = decode_body<Inventory>(body);
  if (!inventory) return;
  std::ranges::sort(inventory->fingerprints);
  std::vector<const ControlRecord*> lacking;
  for (const auto& [name, held] : revocations_.all()) {
    if (((inventory->buckets >> held.bucket()) & 1U) != 0 &&
        !std::ranges::binary_search(inventory->fingerprints, held.fingerprint)) {
      lacking.push_back(&held.record);
    }
  }
  // The peer has asked others too. If all started with the same record, most would be sent twice.
  const size_t first = mix(now.time_since_epoch().count() ^
                           static_cast<size_t>(links_.credentials().certificate.id()));
  for (size_t step = 0; step < lacking.size(); ++step) {
    send_record(now, from, *lacking[(first + step) % lacking.size()]);
  }
}

void Gossip::send_record(LocalTime now, const Peer& to, const ControlRecord& record) {
  Neighbour& known = neighbour(now, to);
  const bool has_share = role() == Role::kRelay && to.role() == Role::kEdge;
  if (known.records_out.allow(now) &&
      ((has_share && known.own_share.allow(now)) || records_out_.allow(now))) {
    links_.send(now, to.id, encode_message(ControlMessage::kRevocation, record));
  }
}

}  // namespace lockstep
