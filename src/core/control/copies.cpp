#include "core/control/copies.h"

#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr size_t kCopies = 3;
/// What an edge of 0.3.0 can give back.
constexpr size_t kLongestRest = 1'900'000;

/// It follows from the content, so no nonce is used for two.
SecretSeed key_of_copy(const SecretSeed& secret, const Digest& digest) {
  return keyed_digest(secret, encode(std::string("lockstep log copy"), digest));
}

SealedLog::Volume sealed(const SecretSeed& secret, Bytes box) {
  const Digest digest = digest_of(box);
  box.resize(box.size() + kTagBytes);
  Cipher(key_of_copy(secret, digest)).seal(0, box);
  return {digest, std::move(box)};
}

struct OpenedLog {
  std::vector<SignedEntry> entries;
  std::vector<KnownServer> holders;
};

std::optional<OpenedLog> opened(const SecretSeed& secret, SealedLog copy) {
  OpenedLog log;
  copy.volumes.push_back({copy.digest, std::move(copy.box)});
  for (auto& [digest, box] : copy.volumes) {
    if (box.size() < kTagBytes || !Cipher(key_of_copy(secret, digest)).open(0, box))
      return std::nullopt;
    LogUnpacker unpacker(ByteView(box).first(box.size() - kTagBytes));
    std::vector<SignedEntry> entries;
    unpacker.get(entries);
    if (!unpacker.ok()) return std::nullopt;
    std::ranges::move(entries, std::back_inserter(log.entries));
    unpacker.get(log.holders);
  }
  if (log.entries.empty() || log.entries.back().position() != copy.head) return std::nullopt;
  return log;
}

}  // namespace

std::optional<Position> Copies::position_of(const std::string& edge) const {
  const Peer* peer = around_.links.find(node_id(edge));
  const auto word = peer != nullptr ? around_.gossip.word_of(*peer) : std::nullopt;
  return word ? std::optional(word->position) : std::nullopt;
}

std::vector<Keeper> Copies::holders() const {
  std::vector<Keeper> edges;
  for (const KnownServer& edge : voter_.copy_holders()) {
    if (!around_.revocations.covers(edge.name, edge.issued)) edges.push_back({edge.name});
  }
  return edges;
}

std::vector<Keeper> Copies::unheard() const {
  std::vector<Keeper> edges = holders();
  std::erase_if(edges, [this](const Keeper& edge) { return heard_.contains(edge.name); });
  return edges;
}

std::vector<Keeper> Copies::awaited(const Position& entry) const {
  const std::vector<Keeper> edges = holders();
  // Its word is what stops a source with an old disk, until the copy has come back.
  const auto has_it = [&](const Keeper& edge) {
    const auto left = left_.find(edge.id());
    return left != left_.end() && left->second.received >= entry && position_of(edge.name) >= entry;
  };
  return std::ranges::any_of(edges, has_it) ? std::vector<Keeper>{} : edges;
}

void Copies::tick() {
  for (const Keeper& edge : unheard()) {
    const std::optional<Position> position = position_of(edge.name);
    if (position && !log_.lacks_changes_of(*position)) heard_.insert(edge.name);
  }
  for (auto& [edge, left] : left_) {
    if (around_.courier.has_failed(edge, Letter::kSealedLog)) {
      left = {.was_given_back = left.was_given_back};
    } else if (!around_.courier.is_sending(edge, Letter::kSealedLog)) {
      left.received = left.sent;
      left.received_digests = left.sent_digests;
    }
  }
}

void Copies::choose_holders(LocalTime now) {
  std::vector<KnownServer> chosen;
  const auto consider = [&](const Peer* peer) {
    if (chosen.size() == kCopies || peer == nullptr || peer->role() != Role::kEdge ||
        now > peer->last_heard + Neighbourhood::kSilence) {
      return;
    }
    // An edge that is ahead may have the only copy of a later log.
    const std::optional<Position> position = position_of(peer->name());
    if (position && log_.contains(*position) &&
        add_server(chosen, {Role::kEdge, peer->name(), peer->certificate.issued})) {
      heard_.insert(peer->name());
    }
  };
  for (const Keeper& edge : holders()) consider(around_.links.find(edge.id()));
  if (chosen.size() < kCopies) std::ranges::for_each(around_.links.peers(), consider);
  if (chosen.empty() || chosen == voter_.copy_holders()) return;
  voter_.note_copy_holders(std::move(chosen));
  // Each copy names the others.
  for (auto& [edge, left] : left_) left.sent = {};
}

SecretSeed Copies::secret() const {
  const Credentials& own = around_.links.credentials();
  return own.sources_secret.value_or(voter_.sources_secret().value_or(own.secret));
}

SealedLog::Volume Copies::seal_rest() {
  const auto seal = [this] {
    const auto rest = log_.entries_after(volumes_.empty() ? Position{} : volumes_.back().second);
    return sealed(sealed_with_, pack(std::vector(rest.begin(), rest.end()), voter_.copy_holders()));
  };
  SealedLog::Volume rest = seal();
  if (rest.box.size() <= kLongestRest) return rest;
  volumes_.emplace_back(std::move(rest), log_.position());
  return seal();
}

void Copies::send(LocalTime now, NodeId edge, const SealedLog::Volume& rest) {
  Left& left = left_[edge];
  SealedLog copy{log_.position(), rest.digest, rest.box};
  left.sent = copy.head;
  left.sent_digests.clear();
  for (const auto& [volume, last] : volumes_) {
    const bool has_it = std::ranges::count(left.received_digests, volume.digest) > 0;
    copy.volumes.push_back({volume.digest, has_it ? Bytes{} : volume.box});
    left.sent_digests.push_back(volume.digest);
  }
  around_.courier.send(now, edge, Letter::kSealedLog, copy);
}

void Copies::leave(LocalTime now) {
  if (around_.own().role != Role::kSource) return;
  choose_holders(now);
  if (std::exchange(sealed_with_, secret()) != secret()) {
    volumes_.clear();
    for (auto& [edge, left] : left_) left.sent = {};
  }
  std::erase_if(volumes_, [this](const auto& volume) { return !log_.contains(volume.second); });
  const auto is_due = [this](const Keeper& edge) {
    const std::optional<Position> position = position_of(edge.name);
    if (!position || !log_.contains(*position)) return false;
    const Left& left = left_[edge.id()];
    // A later letter would take the place of one with volumes, and begin them again.
    return left.sent != log_.position() && left.sent_digests == left.received_digests &&
           (volumes_.empty() || !around_.gossip.is_of_earlier_release(edge.id()));
  };
  const std::vector<Keeper> edges = holders();
  if (std::ranges::none_of(edges, is_due)) return;
  const SealedLog::Volume rest = seal_rest();
  for (const Keeper& edge : edges | std::views::filter(is_due)) send(now, edge.id(), rest);
}

std::vector<SignedEntry> Copies::open(NodeId edge, ByteView letter) {
  if (std::exchange(left_[edge].was_given_back, true)) return {};
  const std::optional<SealedLog> copy = decode_body<SealedLog>(letter);
  if (!copy || copy->head <= log_.position()) return {};
  // A key from before the sources shared a secret seals with its own.
  for (const SecretSeed& key : {secret(), around_.links.credentials().secret}) {
    std::optional<OpenedLog> log = opened(key, *copy);
    if (!log) continue;
    auto& [entries, edges] = *log;
    // That of three keepers is left only now and then, so it may be far older than a rights file.
    const auto is_head = [this](const SignedEntry& entry) {
      return entry.hash() == log_.position().hash;
    };
    if (entries.back().read_header().keepers.size() > 1 &&
        (log_.keepers().empty() || std::ranges::none_of(entries, is_head))) {
      return {};
    }
    // This edge may have been away when the others were left a later one.
    for (const KnownServer& known : voter_.copy_holders()) add_server(edges, known);
    voter_.note_copy_holders(std::move(edges));
    return std::move(entries);
  }
  return {};
}

}  // namespace lockstep
