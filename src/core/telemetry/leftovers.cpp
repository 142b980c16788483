#include "core/telemetry/leftovers.h"

namespace lockstep {
namespace {

/// All the sites of a match close together, so they wait for a part of this, which each draws.
constexpr Duration kFirstPause = 2s;
constexpr Duration kShortestPause = 200ms;
constexpr Duration kLongestPause = 8s;

}  // namespace

LateEntries late_entries_of(std::span<const NodeEntry> stored) {
  const NodeEntry& first = stored.front();
  LateEntries late{first.feed, first.node,   stored.back().site,
                   first.boot, first.number, first.number};
  // Receipts go by unbroken numbers, so one that the record lacks gets an entry that nobody keeps.
  const Entry unfit{.from = UtcTime{1ns}};
  for (const NodeEntry& named : stored) {
    late.entries.resize(named.number - first.number, unfit);
    late.entries.push_back(named.entry);
  }
  return late;
}

bool Leftovers::has_unsent(const std::string& feed) const {
  return std::ranges::any_of(pending_, [&](const Pending& one) {
    return one.held.feed == feed && one.held.first < one.end();
  });
}

void Leftovers::add(LocalTime now, LateEntries held) {
  if (held.entries.empty() || host_.links().credentials().certificate.role != Role::kEdge) return;
  // After an upgrade they come both from the old process and from its record.
  const auto has_them = [&](const Pending& one) {
    return one.held.boot == held.boot && one.held.feed == held.feed &&
           one.end() >= held.oldest + held.entries.size();
  };
  if (std::ranges::any_of(pending_, has_them)) return;
  if (pending_.size() == kMaxFeeds) pending_.pop_front();
  const Duration wait = from_seconds(to_seconds(kFirstPause) * random_.between(0.25, 1));
  pending_.push_back({std::move(held), now + kKeepAfterReceipt, now + wait, kFirstPause});
}

void Leftovers::advance(LocalTime now) {
  if (pending_.empty()) return;
  for (const Parcel& parcel : host_.take_parcels()) take_receipt(now, parcel);
  std::erase_if(pending_, [](const Pending& one) { return one.held.entries.empty(); });
  for (Pending& pending : pending_) {
    if (now >= pending.send_at) send(now, pending);
  }
}

std::vector<LateEntries> Leftovers::held() const {
  std::vector<LateEntries> all;
  for (const Pending& pending : pending_)
    all.emplace_back(pending.held).first = pending.held.oldest;
  return all;
}

void Leftovers::take_receipt(LocalTime now, const Parcel& parcel) {
  const auto opened =
      open_parcel<Receipt>(parcel.bytes, Role::kSource, host_.links().credentials().authority);
  if (!opened || opened->first.feed != parcel.feed || host_.links().is_revoked(opened->first))
    return;
  const Receipt& receipt = opened->second;
  for (Pending& pending : pending_) {
    LateEntries& held = pending.held;
    if (receipt.boot != held.boot || parcel.feed != held.feed) continue;
    const std::uint64_t stored = std::clamp(now < pending.kept_until ? 0 : receipt.first_unstored,
                                            held.oldest, pending.end());
    const auto count = static_cast<std::ptrdiff_t>(stored - std::exchange(held.oldest, stored));
    held.entries.erase(held.entries.begin(), held.entries.begin() + count);
    // One source may lack what another has, or what it had before a restart, so this can go back.
    const std::uint64_t next = std::clamp(receipt.next_entry, held.oldest, pending.end());
    const std::uint64_t before = std::exchange(held.first, next);
    if (before == next) continue;
    pending.via = parcel.via;
    pending.pause = kFirstPause;
    if (next < pending.end()) pending.send_at = now + (next < before ? kShortestPause : 0s);
  }
}

void Leftovers::send(LocalTime now, Pending& pending) {
  pending.send_at = now + from_seconds(to_seconds(pending.pause) * random_.between(0.5, 1));
  pending.pause = std::min(2 * pending.pause, kLongestPause);
  std::vector<const Peer*> servers = host_.links().peers();
  std::erase_if(servers, [](const Peer* peer) { return peer->role() == Role::kEdge; });
  if (servers.empty()) return;
  const NodeId via =
      std::exchange(pending.via, {}).value_or(servers[random_.below(servers.size())]->id);

  const LateEntries& held = pending.held;
  LateEntries late{held.feed, held.node, held.site, held.boot, held.oldest, held.first};
  const Credentials& own = host_.links().credentials();
  Parcel parcel{held.feed, own.certificate.id()};
  // The lengths of the structures around the entries grow with them.
  constexpr size_t kLengthsBytes = 32;
  size_t bytes =
      kLengthsBytes +
      encode_message(HostMessage::kParcel, parcel, own.certificate, late, Signature{}).size();
  for (const Entry& entry : std::span(held.entries).subspan(held.first - held.oldest)) {
    bytes += listed_bytes(entry);
    if (bytes > kSafeMessageBytes && !late.entries.empty()) break;
    late.entries.push_back(entry);
  }
  parcel.bytes = sign_parcel(own, std::move(late));
  host_.links().send(now, via, encode_message(HostMessage::kParcel, parcel));
}

}  // namespace lockstep
