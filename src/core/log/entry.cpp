#include "core/log/entry.h"

#include <algorithm>

#include "core/base/host_name.h"

namespace lockstep {
namespace {

constexpr std::string_view kEntryPurpose = "lockstep entry";
constexpr std::string_view kVotePurpose = "lockstep vote";
constexpr std::string_view kCandidacyPurpose = "lockstep candidacy";

/// In a fixed layout, since it is put together again by whoever checks the vote.
Bytes signed_part(const Acceptance& accepted) {
  return encode(accepted.ballot.round, accepted.ballot.proposer, accepted.value);
}

bool has_majority(const SignedEntry& entry, std::span<const Keeper> keepers,
                  const PublicKey& authority) {
  if (entry.votes.size() > keepers.size()) return false;
  const Acceptance accepted{entry.ballot, entry.hash()};
  std::set<size_t> voters;
  for (const KeeperVote& vote : entry.votes) {
    if (vote.counts(keepers, accepted, authority)) voters.insert(vote.keeper);
  }
  return voters.size() >= majority_of(keepers.size());
}

}  // namespace

std::string names_of(std::span<const Keeper> keepers) {
  std::string names;
  for (const Keeper& keeper : keepers) names += (names.empty() ? "" : ", ") + keeper.name;
  return names;
}

Credentials signing_credentials(const Credentials& server) {
  Credentials key = server.certificate.can_sign() || server.feeds.empty()
                        ? server
                        : server.for_feed(server.feeds.front().feed).value_or(server);
  key.certificate.name = key_name(server.certificate.name);
  return key;
}

Candidacy Candidacy::of(const Credentials& server, const PublicKey& voting_key) {
  const Credentials key = signing_credentials(server);
  return {key.certificate, voting_key, key.signing_key().sign(kCandidacyPurpose, voting_key)};
}

bool Candidacy::is_genuine(const PublicKey& authority) const {
  return certificate.role != Role::kEdge && is_valid_name(certificate.name) &&
         certificate.is_signed_by(authority) &&
         verify(certificate.key, kCandidacyPurpose, voting_key, signature);
}

bool KeeperVote::counts(std::span<const Keeper> keepers, const Acceptance& accepted,
                        const PublicKey& authority) const {
  if (keeper >= keepers.size()) return false;
  const Keeper& named = keepers[keeper];
  if (named.has_key()) return is_vote_by(named.voting_key, accepted, signature);
  return candidacy && candidacy->certificate.name == named.name &&
         candidacy->is_genuine(authority) && is_vote_by(candidacy->voting_key, accepted, signature);
}

EntryHeader SignedEntry::read_header() const {
  return unpack<EntryHeader>(header).value_or(EntryHeader{});
}

Position SignedEntry::position() const {
  Position position = read_header().place;
  position.hash = hash();
  return position;
}

SignedEntry SignedEntry::as_proof() const {
  if (read_header().is_unvoted) return {.header = header, .author = author, .signature = signature};
  return {.header = header, .ballot = ballot, .votes = votes};
}

void SignedEntry::sign(const Signer& signer) {
  if (const Authority* authority = std::get_if<Authority>(&signer)) {
    author.reset();
    signature = SigningKey(authority->secret).sign(kEntryPurpose, header);
  } else {
    const Credentials key = signing_credentials(std::get<Credentials>(signer));
    author = key.certificate;
    signature = key.signing_key().sign(kEntryPurpose, header);
  }
}

bool SignedEntry::has_genuine_author(const PublicKey& authority) const {
  if (!author) return verify(authority, kEntryPurpose, header, signature);
  const bool may_write =
      is_operator(author->name) || (author->role != Role::kEdge && is_valid_name(author->name));
  return may_write && author->is_signed_by(authority) &&
         verify(author->key, kEntryPurpose, header, signature);
}

bool SignedEntry::is_certified(std::span<const Keeper> keepers, const Credentials& ours) const {
  const EntryHeader read = read_header();
  if (read.place.has_keepers == read.keepers.empty()) return false;
  if (!read.is_unvoted) return has_majority(*this, keepers, ours.authority);
  if (!has_genuine_author(ours.authority)) return false;
  if (!author) return read.place.index == 1;
  const bool is_by_source = author->role == Role::kSource;
  if (keepers.empty()) {
    return read.place.generation == 0 && !is_operator(author->name) &&
           (is_by_source || read.keepers.empty());
  }
  if (!is_by_source || read.revocations.size() > keepers.size()) return false;
  if (keepers.size() == 1 && keepers.front().name == author->name) return true;
  const auto is_genuine = [&](const ControlRecord& record) { return record.is_genuine(ours); };
  return are_mostly_revoked(keepers, read.revocations) &&
         std::ranges::all_of(read.revocations, is_genuine);
}

Signature sign_vote(const SigningKey& voting_key, const Acceptance& accepted) {
  return voting_key.sign(kVotePurpose, signed_part(accepted));
}

bool is_vote_by(const PublicKey& voting_key, const Acceptance& accepted,
                const Signature& signature) {
  return verify(voting_key, kVotePurpose, signed_part(accepted), signature);
}

bool are_mostly_revoked(std::span<const Keeper> keepers,
                        std::span<const ControlRecord> revocations) {
  const auto stands = [&](const Keeper& keeper) {
    return std::ranges::none_of(revocations, [&](const ControlRecord& record) {
      return record.kind == RecordKind::kRevocation && record.subject == keeper.name &&
             keeper.issued <= record.version;
    });
  };
  return static_cast<size_t>(std::ranges::count_if(keepers, stands)) < majority_of(keepers.size());
}

}  // namespace lockstep
