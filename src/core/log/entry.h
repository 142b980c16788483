#pragma once

// An entry of the log is a header and a change. The header is what is signed, hashed and voted on.
// It says nothing of the change, so an edge may be shown headers as proof.

#include "core/base/address.h"
#include "core/base/log_rank.h"
#include "core/crypto/record.h"
#include "core/log/facts.h"
#include "core/log/vote.h"

namespace lockstep {

/// Where a log has come to. Each entry raises it. Two logs that have forked are compared by it too,
/// in the order of these fields, and the higher wins.
struct Position {
  /// Raised only by the admitting key, which begins a new log with each.
  std::uint32_t generation = 0;
  /// Until a log has keepers, it holds only signed files, and has confirmed nothing.
  bool has_keepers = false;
  /// Rises with what the admitting key or an operator has signed, so no server can raise it alone.
  std::uint64_t edition = 0;
  /// The entries that did more than change the keepers.
  std::uint64_t decisions = 0;
  /// Zero for an empty log.
  std::uint64_t index = 0;
  Digest hash{};

  [[nodiscard]] LogRank rank() const { return {generation, has_keepers, edition, decisions}; }
  /// Whether it lacks nothing of `other` but what servers have signed.
  [[nodiscard]] bool has_edition_of(const Position& other) const {
    return std::tie(generation, edition) >= std::tie(other.generation, other.edition) &&
           (has_keepers || !other.has_keepers || generation > other.generation);
  }
  auto operator<=>(const Position&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.generation, self.has_keepers, self.edition, self.decisions, self.index,
                    self.hash);
  }
};

/// A server whose vote counts.
struct Keeper {
  std::string name;
  /// Made by the server itself, and stored with its votes. Empty if it was away when the log named
  /// it.
  PublicKey voting_key{};
  /// The date of the node's key when the log named it.
  UtcTime issued{};
  /// Where it was last reached. It is only a hint.
  Address address;

  [[nodiscard]] NodeId id() const { return node_id(name); }
  [[nodiscard]] bool has_key() const { return voting_key != PublicKey{}; }
  bool operator==(const Keeper&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.name, self.voting_key, self.issued, self.address);
  }
};

/// With commas between.
std::string names_of(std::span<const Keeper> keepers);

/// A server's own word that a voting key is its own. Without it, one server could cast every vote.
struct Candidacy {
  Certificate certificate;
  PublicKey voting_key{};
  Signature signature{};
  /// Drawn at each start, so that the server can tell whether it has run since it gave this.
  std::uint64_t run = 0;

  static Candidacy of(const Credentials& server, const PublicKey& voting_key);
  [[nodiscard]] bool is_genuine(const PublicKey& authority) const;
  [[nodiscard]] Keeper keeper(const Address& address = {}) const {
    return {certificate.name, voting_key, certificate.issued, address};
  }
  static auto fields(auto& self) {
    return std::tie(self.certificate, self.voting_key, self.signature, self.run);
  }
};

struct EntryHeader {
  /// Its `hash` is that of the parent.
  Position place;
  Digest change{};
  /// The root of the hash tree of what each edge may know after this entry.
  Digest views{};
  /// Those who vote on the next entry: none, one or three.
  std::vector<Keeper> keepers;
  /// It has no votes, since the keepers before it cannot give any. See is_certified().
  bool is_unvoted = false;
  /// If that is because they are revoked, the proof.
  std::vector<ControlRecord> revocations;

  static auto fields(auto& self) {
    return std::tie(self.place, self.change, self.views, self.keepers, self.is_unvoted,
                    self.revocations);
  }
};

struct Change {
  /// In plain words, for the nodes' logs and the history.
  std::string summary;
  /// Only a label.
  UtcTime date{};
  /// Random, so that the header's hash of the change confirms no guess.
  std::uint64_t nonce = 0;
  std::vector<Edit> edits;
  /// From a source: its certificates for the feeds that the edits are about.
  std::vector<Certificate> feeds;
  /// One for each keeper that is new.
  std::vector<Candidacy> candidacies;
  /// Something that was signed beforehand, such as a rights file. The LogRules turn it into edits.
  Bytes document;
  /// What its author has asked for, even if that held already. It has no effect but to outlast the
  /// undoing of another's work. A list holds only the items that were asked for.
  std::vector<Edit> stated;
  /// If it begins a generation: the head that it was made from. What followed that is lost.
  std::optional<Position> renews;
  /// Those of hosts that enrol, which the LogRules turn into edits that no view holds. So 0.4.0,
  /// which sees an empty change, can still vote on it.
  Bytes claims;

  static auto fields(auto& self) {
    return std::tie(self.summary, self.date, self.nonce, self.edits, self.feeds, self.candidacies,
                    self.document, self.stated, self.renews, self.claims);
  }
};

struct KeeperVote {
  /// Its place among the keepers.
  std::uint8_t keeper = 0;
  Signature signature{};
  /// The keeper's candidacy, if the log names it with no key.
  std::optional<Candidacy> candidacy;

  [[nodiscard]] bool counts(std::span<const Keeper> keepers, const Acceptance& accepted,
                            const PublicKey& authority) const;
  static auto fields(auto& self) { return std::tie(self.keeper, self.signature, self.candidacy); }
};

struct SignedEntry {
  /// An EntryHeader and a Change, as they were signed.
  Bytes header;
  Bytes change;
  /// Nothing for the admitting key.
  std::optional<Certificate> author;
  Signature signature{};
  Ballot ballot;
  std::vector<KeeperVote> votes;

  [[nodiscard]] Digest hash() const { return digest_of(header); }
  [[nodiscard]] std::string signed_by() const {
    return author ? author->name : "the admitting key";
  }
  /// An empty one if it cannot be read.
  [[nodiscard]] EntryHeader read_header() const;
  [[nodiscard]] Position position() const;
  /// What an edge is shown of it.
  [[nodiscard]] SignedEntry as_proof() const;

  void sign(const Signer& signer);
  [[nodiscard]] bool has_genuine_author(const PublicKey& authority) const;
  /// Whether it may follow an entry that names `keepers`, as far as headers can show. That takes a
  /// majority's votes, except in these cases:
  ///  - the admitting key begins a generation;
  ///  - there are no keepers yet;
  ///  - a source is the only keeper, and has lost its voting key;
  ///  - a source shows that most keepers are revoked.
  [[nodiscard]] bool is_certified(std::span<const Keeper> keepers, const Credentials& ours) const;

  static auto fields(auto& self) {
    return std::tie(self.header, self.change, self.author, self.signature, self.ballot, self.votes);
  }
};

Signature sign_vote(const SigningKey& voting_key, const Acceptance& accepted);
[[nodiscard]] bool is_vote_by(const PublicKey& voting_key, const Acceptance& accepted,
                              const Signature& signature);

/// Whether the revocations leave fewer than a majority. It checks no signature.
[[nodiscard]] bool are_mostly_revoked(std::span<const Keeper> keepers,
                                      std::span<const ControlRecord> revocations);

/// The key with which a server signs. A source's own certificate may have none, and then that of
/// its first feed serves.
Credentials signing_credentials(const Credentials& server);

}  // namespace lockstep
