// An edge's right ends with the match, and its feed closes with entries that no source has stored.
// It can no longer report through the feed's tree, so it sends them as parcels, which any relay
// passes to the feed's sources. Both ends sign, as the relay is trusted with nothing.
#pragma once

#include <list>

#include "core/host/host.h"
#include "core/telemetry/messages.h"

namespace lockstep {

/// A parcel's bytes from an edge.
struct LateEntries {
  static constexpr std::string_view kPurpose = "lockstep late entries";

  std::string feed;
  std::string node;
  std::string site;
  std::uint32_t boot = 0;
  /// It has the entries from `oldest` on, and these are numbered from `first`.
  std::uint64_t oldest = 0;
  std::uint64_t first = 0;
  std::vector<Entry> entries;

  static auto fields(auto& self) {
    return std::tie(self.feed, self.node, self.site, self.boot, self.oldest, self.first,
                    self.entries);
  }
};

/// From one boot's entries as the edge's record has them, in order and not none.
LateEntries late_entries_of(std::span<const NodeEntry> stored);

template <class Body>
Bytes sign_parcel(const Credentials& own, Body body) {
  return encode_body(own.certificate, Signed<Body>::by(own.signing_key(), std::move(body)));
}

/// Nothing unless a node of this role has signed it, with a key that `authority` issued.
template <class Body>
std::optional<std::pair<Certificate, Body>> open_parcel(ByteView bytes, Role role,
                                                        const PublicKey& authority) {
  auto read = decode_body<std::tuple<Certificate, Signed<Body>>>(bytes);
  if (!read) return {};
  auto& [signer, parcel] = *read;
  if (signer.role != role || !signer.is_signed_by(authority) || !parcel.is_by(signer.key))
    return {};
  return std::pair(signer, std::move(parcel.body));
}

/// Sends each closed feed's entries until a source has them on disk.
class Leftovers {
 public:
  Leftovers(Host& host, std::uint64_t seed) : host_(host), random_(seed) {}

  /// `held` has the entries from its `oldest` on.
  void add(LocalTime now, LateEntries held);
  /// Call it some times a second.
  void advance(LocalTime now);
  /// What no source is yet known to have on disk, as add() takes it.
  [[nodiscard]] std::vector<LateEntries> held() const;
  /// The same, without a copy.
  void for_each(const auto& visit) const {
    for (const Pending& pending : pending_) visit(pending.held);
  }
  /// Whether some entries of that feed have yet to reach a source.
  [[nodiscard]] bool has_unsent(const std::string& feed) const;

 private:
  struct Pending {
    /// Its `first` is the next to send.
    LateEntries held;
    /// Until then one source's receipt is not enough, as the others may have yet to copy from it.
    LocalTime kept_until{};
    LocalTime send_at{};
    Duration pause{};
    /// The server through which the last parcel got somewhere.
    std::optional<NodeId> via;

    [[nodiscard]] std::uint64_t end() const { return held.oldest + held.entries.size(); }
  };

  void take_receipt(LocalTime now, const Parcel& parcel);
  void send(LocalTime now, Pending& pending);

  Host& host_;
  Random random_;
  std::list<Pending> pending_;
};

}  // namespace lockstep
