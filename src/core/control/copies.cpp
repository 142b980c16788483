#include "core/control/copies.h"

#include "core/crypto/cipher.h"

namespace lockstep {
namespace {

constexpr size_t kCopies = 3;
constexpr Duration kAskAgain = 2s;
/// Each change sends the open volume again, so it is closed at this size.
constexpr size_t kVolumeBytes = 1'900'000;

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
  std::uint64_t serial = 0;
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
    unpacker.get(log.serial);
  }
  if (copy.head != (log.entries.empty() ? Position{} : log.entries.back().position()))
    return std::nullopt;
  return log;
}

}  // namespace

std::optional<Gossip::Word> Copies::word_of(const std::string& edge) const {
  const Peer* peer = around_.links.find(node_id(edge));
  return peer != nullptr ? around_.gossip.word_of(*peer) : std::nullopt;
}

std::optional<Position> Copies::position_of(const std::string& edge) const {
  const std::optional<Gossip::Word> word = word_of(edge);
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

std::vector<Keeper> Copies::untold() const {
  std::vector<Keeper> edges = holders();
  std::erase_if(edges, [this](const Keeper& edge) { return !untold_.contains(edge.id()); });
  return edges;
}

std::vector<Keeper> Copies::awaited(const Position& entry) const {
  if (std::vector<Keeper> edges = untold(); !edges.empty()) return edges;
  const std::vector<Keeper> edges = holders();
  // Its word is what stops a source with an old disk, until the copy has come back.
  const auto has_it = [&](const Keeper& edge) {
    const auto left = left_.find(edge.id());
    return left != left_.end() && left->second.received >= entry && position_of(edge.name) >= entry;
  };
  return std::ranges::any_of(edges, has_it) ? std::vector<Keeper>{} : edges;
}

void Copies::tick(LocalTime now) {
  for (const Keeper& edge : unheard()) {
    const std::optional<Gossip::Word> word = word_of(edge.name);
    if (!word || log_.lacks_changes_of(word->position)) continue;
    if (!is_news(word->copy_serial) || read_.contains(edge.id())) {
      heard_.insert(edge.name);
      untold_.insert(edge.id());
    } else if (Left& left = left_[edge.id()];
               !left.was_given_back && now >= left.asked_at + kAskAgain) {
      left.asked_at = now;
      around_.courier.send(now, edge.id(), Letter::kAskSealedLog);
    }
  }
  for (auto& [edge, left] : left_) {
    if (around_.courier.has_failed(edge, Letter::kSealedLog)) {
      left = {.was_given_back = left.was_given_back};
    } else if (!around_.courier.is_sending(edge, Letter::kSealedLog)) {
      left.received = left.sent;
      left.received_serial = left.sent_serial;
      left.received_digests = left.sent_digests;
      if (!left.sent_names.empty()) untold_.erase(edge);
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
  if (chosen.empty()) chosen = voter_.copy_holders();
  if (serial_ <= voter_.copy_serial()) {
    chosen_ = voter_.copy_holders();
    serial_ = voter_.copy_serial();
  }
  // Each run has a serial of its own, so that a disk which missed that run reads the copies.
  if (chosen == chosen_ && (chosen.empty() || has_chosen_)) return;
  has_chosen_ = true;
  chosen_ = std::move(chosen);
  // The edges' copies may be from a disk that this source has lost.
  for (const KnownServer& edge : chosen_)
    serial_ = std::max(serial_, word_of(edge.name).value_or(Gossip::Word{}).copy_serial);
  ++serial_;
}

bool Copies::may_change_holders() const {
  if (!untold().empty()) return false;
  const std::vector<Keeper> edges = holders();
  return edges.empty() || std::ranges::any_of(edges, [this](const Keeper& edge) {
           return left_.contains(edge.id()) && left_.at(edge.id()).received_serial == serial_;
         });
}

std::vector<KnownServer> Copies::named() const {
  std::vector<KnownServer> edges = chosen_;
  for (const KnownServer& edge : voter_.copy_holders()) add_server(edges, edge);
  return edges;
}

bool Copies::is_other_branch(std::span<const SignedEntry> copy) const {
  const Position& head = log_.position();
  if (copy.empty() || !head.has_keepers || copy.back().position().generation != head.generation ||
      std::ranges::count(copy, head, &SignedEntry::position) > 0) {
    return false;
  }
  return std::ranges::any_of(copy, [this](const SignedEntry& entry) {
    return entry.position().has_keepers && !log_.contains(entry.position()) &&
           unpack<Change>(entry.change).value_or(Change{}).candidacies.empty();
  });
}

SecretSeed Copies::secret() const {
  const Credentials& own = around_.links.credentials();
  return own.sources_secret.value_or(voter_.sources_secret().value_or(own.secret));
}

std::optional<SealedLog::Volume> Copies::seal_rest() {
  const auto seal = [this](std::span<const SignedEntry> entries) {
    return sealed(sealed_with_,
                  pack(std::vector(entries.begin(), entries.end()), named(), serial_));
  };
  const auto rest = log_.entries_after(volumes_.empty() ? Position{} : volumes_.back().second);
  const auto page = first_entries(rest, 2 * kVolumeBytes);
  SealedLog::Volume volume = seal(page);
  const bool is_all = page.size() == rest.size();
  if (is_all && volume.box.size() <= kVolumeBytes) return volume;
  volumes_.emplace_back(std::move(volume), page.back().position());
  return is_all ? std::optional(seal({})) : std::nullopt;
}

void Copies::send(LocalTime now, NodeId edge, const SealedLog::Volume& rest) {
  Left& left = left_[edge];
  SealedLog copy{log_.position(), rest.digest, rest.box};
  left.sent_names = named();
  left.sent_serial = copy.serial = serial_;
  left.sent = copy.head;
  left.sent_digests.clear();
  for (const auto& [volume, last] : volumes_) {
    const bool has_it = std::ranges::count(left.received_digests, volume.digest) > 0;
    copy.volumes.push_back({volume.digest, has_it ? Bytes{} : volume.box});
    left.sent_digests.push_back(volume.digest);
  }
  around_.courier.send(now, edge, Letter::kSealedLog, copy);
}

void Copies::leave(LocalTime now, bool is_only_server) {
  if (around_.own().role != Role::kSource) return;
  choose_holders(now);
  if (!is_only_server || may_change_holders()) voter_.note_copy_holders(chosen_, serial_);
  if (std::exchange(sealed_with_, secret()) != secret()) {
    volumes_.clear();
    for (auto& [edge, left] : left_) left.sent = {};
  }
  std::erase_if(volumes_, [this](const auto& volume) { return !log_.contains(volume.second); });
  const std::vector<KnownServer> edges = named();
  const auto is_due = [&](const KnownServer& edge) {
    const std::optional<Position> position = position_of(edge.name);
    if (!position || !log_.contains(*position)) return false;
    const Left& left = left_[node_id(edge.name)];
    const bool has_news =
        left.sent != log_.position() || left.sent_serial != serial_ || left.sent_names != edges;
    // A later letter would take the place of one with volumes, and begin them again.
    return has_news && left.sent_digests == left.received_digests;
  };
  if (std::ranges::none_of(edges, is_due)) return;
  const std::optional<SealedLog::Volume> rest = seal_rest();
  if (!rest) return;
  for (const KnownServer& edge : edges | std::views::filter(is_due))
    send(now, node_id(edge.name), *rest);
}

std::vector<SignedEntry> Copies::open(NodeId edge, ByteView letter) {
  if (std::exchange(left_[edge].was_given_back, true)) return {};
  const std::optional<SealedLog> copy = decode_body<SealedLog>(letter);
  const bool is_ahead = copy && copy->head > log_.position();
  const bool is_awaited = std::ranges::count(unheard(), edge, &Keeper::id) > 0;
  if (!copy || !(is_ahead || (is_awaited && is_news(copy->serial)))) return {};
  std::optional<OpenedLog> log = opened(secret(), *copy);
  // A key from before the sources shared a secret seals with its own.
  if (!log) log = opened(around_.links.credentials().secret, *copy);
  if (!log) return {};
  auto& [entries, edges, serial] = *log;
  // A branch that only a holder has may be confirmed, so this source must take it or wait. Any
  // other edge's is not, and must not replace one that is.
  const bool may_take_branch = is_ahead && (is_awaited || holders().empty());
  if (is_other_branch(entries) && !may_take_branch) return {};
  // That of three keepers is left only now and then, so it may be far older than a rights file.
  const auto is_head = [this](const SignedEntry& entry) {
    return entry.hash() == log_.position().hash;
  };
  if (!is_ahead || (entries.back().read_header().keepers.size() > 1 &&
                    (log_.keepers().empty() || std::ranges::none_of(entries, is_head)))) {
    entries.clear();
  }
  read_.insert(edge);
  if (entries.empty() && !is_news(serial)) return {};
  if (!serial_of_disk_) serial_of_disk_ = voter_.copy_serial();
  // This edge may have been away when the others were left a later one. The later list comes
  // first, since holders are chosen in that order.
  std::vector<KnownServer> others = voter_.copy_holders();
  if (serial < voter_.copy_serial()) edges.swap(others);
  for (const KnownServer& known : others) add_server(edges, known);
  voter_.note_copy_holders(std::move(edges), std::max(serial, voter_.copy_serial()));
  return std::move(entries);
}

}  // namespace lockstep
