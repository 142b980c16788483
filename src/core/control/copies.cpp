#include "core/control/copies.h"

#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr size_t kCopies = 3;
constexpr size_t kLongestCopy = 1'900'000;

/// It follows from the content, so no nonce is used for two.
SecretSeed key_of_copy(const SecretSeed& secret, const Digest& digest) {
  return keyed_digest(secret, encode(std::string("lockstep log copy"), digest));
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
    if (position && *position <= log_.position()) heard_.insert(edge.name);
  }
  for (auto& [edge, left] : left_) {
    if (!around_.courier.is_sending(edge, Letter::kSealedLog)) left.received = left.sent;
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

std::optional<SealedLog> Copies::sealed() const {
  SealedLog copy{.head = log_.position(), .box = pack(log_.entries(), voter_.copy_holders())};
  if (copy.box.size() > kLongestCopy) return std::nullopt;
  copy.digest = digest_of(copy.box);
  copy.box.resize(copy.box.size() + kTagBytes);
  const Credentials& own = around_.links.credentials();
  Cipher(key_of_copy(own.sources_secret.value_or(own.secret), copy.digest)).seal(0, copy.box);
  return copy;
}

void Copies::leave(LocalTime now) {
  if (around_.own().role != Role::kSource) return;
  choose_holders(now);
  std::vector<Keeper> lacking = holders();
  std::erase_if(lacking, [this](const Keeper& edge) {
    const std::optional<Position> position = position_of(edge.name);
    return !position || !log_.contains(*position) || left_[edge.id()].sent == log_.position();
  });
  if (lacking.empty()) return;
  const std::optional<SealedLog> copy = sealed();
  for (const Keeper& edge : lacking) {
    left_[edge.id()].sent = log_.position();
    if (copy) around_.courier.send(now, edge.id(), Letter::kSealedLog, *copy);
  }
}

std::vector<SignedEntry> Copies::open(NodeId edge, ByteView letter) {
  if (std::exchange(left_[edge].was_given_back, true)) return {};
  const std::optional<SealedLog> copy = decode_body<SealedLog>(letter);
  if (!copy || copy->head <= log_.position() || copy->box.size() < kTagBytes) return {};
  const Credentials& own = around_.links.credentials();
  // A key from before the sources shared a secret seals with its own.
  for (const SecretSeed& secret : {own.sources_secret.value_or(own.secret), own.secret}) {
    Bytes box = copy->box;
    if (!Cipher(key_of_copy(secret, copy->digest)).open(0, box)) continue;
    box.resize(box.size() - kTagBytes);
    LogUnpacker unpacker(box);
    std::vector<SignedEntry> entries;
    std::vector<KnownServer> edges;
    unpacker.get(entries);
    if (!unpacker.ok() || entries.empty() || entries.back().position() != copy->head) return {};
    // That of three keepers is left only now and then, so it may be far older than a rights file.
    const auto is_head = [this](const SignedEntry& entry) {
      return entry.hash() == log_.position().hash;
    };
    if (entries.back().read_header().keepers.size() > 1 &&
        (log_.keepers().empty() || std::ranges::none_of(entries, is_head))) {
      return {};
    }
    // This edge may have been away when the others were left a later one.
    unpacker.get(edges);
    for (const KnownServer& known : voter_.copy_holders()) add_server(edges, known);
    voter_.note_copy_holders(std::move(edges));
    return entries;
  }
  return {};
}

}  // namespace lockstep
