// The part of a Control that takes revocations, and that speaks to and for a refused node.

#include <fmt/format.h>

#include "core/control/control.h"
#include "core/control/known_operators.h"

namespace lockstep {
namespace {

/// Once a revocation is safe, the command waits this long for the other neighbours.
constexpr Duration kWaitForNeighbours = 2s;
/// A line may have been cut too recently for the feed to have stopped.
constexpr Duration kCutShows = 1s;

}  // namespace

void Control::revoke(LocalTime now, std::span<const ControlRecord> revocations, bool may_be_own) {
  const Certificate& own = around_.own();
  const auto is_operator_alone = [this](const std::string& name) {
    const bool is_host =
        around_.links.find(node_id(name)) != nullptr || revoked_.find(name) != nullptr ||
        (table() && std::ranges::count(table()->hosts, name, &Rights::Host::name) > 0);
    return !is_host && log() != nullptr &&
           known_operators(*log(), around_.links.credentials().authority, revoked_)
               .contains(kOperatorMark + name);
  };
  for (const ControlRecord& record : revocations) {
    if (record.kind != RecordKind::kRevocation || !record.is_genuine(around_.links.credentials()))
      throw std::runtime_error("it was not signed with the admitting key of the set " + own.feed);
    if (!revoked_.has_room_for(record)) {
      throw std::runtime_error(
          fmt::format("a set holds at most {} revocations", RevocationSet::kCapacity));
    }
    if (!may_be_own && record.subject == key_name(own.name) && own.issued <= record.version)
      throw std::runtime_error("it revokes this very node; hand it to another");
    if (!may_be_own && is_operator_alone(record.subject)) {
      throw std::runtime_error(fmt::format(
          "it is for a host, and {0} is an operator; run `lockstep keys revoke` for {1}{0}",
          record.subject, kOperatorMark));
    }
  }
  for (const ControlRecord& record : revocations) {
    if (revoked_.is_news(record)) accept(now, record);
  }
}

void Control::offer(LocalTime now, const ControlRecord& revocation) {
  const bool is_genuine = revocation.is_genuine(around_.links.credentials());
  if (is_genuine && revoked_.can_learn(revocation)) {
    accept(now, revocation);
  } else if (complaints_.allow(now)) {
    around_.events.report({Severity::kWarning, "control_refused",
                           is_genuine ? "there is no room for another revocation"
                                      : "ignored a revocation whose signature is not valid"});
  }
}

void Control::accept(LocalTime now, const ControlRecord& revocation) {
  std::string message = describe(revocation);
  if (const Peer* peer = around_.links.find(node_id(revocation.subject));
      peer != nullptr && peer->certificate.issued > revocation.version) {
    message +=
        fmt::format("; its present key, issued {}, is not", date_text(peer->certificate.issued));
  }
  if (log_lines_.allow(now)) {
    around_.events.report(
        {Severity::kInfo,
         "revocation",
         std::move(message),
         {{"signed_by", revocation.signed_by()}, {"signed_at", date_text(revocation.version)}}});
  }
  revoked_.add(revocation);
  revocations_.reset();
  revocations_saving_.note_change();
  around_.links.revoke(now, node_id(revocation.subject), revocation.version);
  hooks_.obey();
  gossip_.spread(now, revocation);
}

const std::shared_ptr<const Control::Revocations>& Control::revocations() const {
  if (revocations_) return revocations_;
  Revocations all;
  for (const auto& [name, held] : revoked_.all()) all[node_id(name)] = held.record.version;
  return revocations_ = std::make_shared<Revocations>(std::move(all));
}

bool Control::have_revocations_reached_source(LocalTime now, LocalTime since) const {
  const Certificate& own = around_.own();
  const std::vector<const Peer*> peers = around_.links.peers();
  if (own.role == Role::kSource && peers.empty()) {
    const auto is_own = [&](const Keeper& server) { return server.name == key_name(own.name); };
    return !replica_->census().may_be_cut_off() &&
           replica_->voter_set().awaited(now, is_own).empty();
  }
  const auto has_them = [this](const Peer* peer) { return !gossip_.differs_in_revocations(*peer); };
  // A revoked source confirms nothing, and it is enough that all others turn it away.
  if (!peers.empty() && hooks_.has_revoked_source() && std::ranges::all_of(peers, has_them))
    return true;
  // Revocations go wherever the feed comes from.
  const bool hears_source = now > since + kCutShows && hooks_.hears_source(now);
  return std::ranges::any_of(peers, [&](const Peer* peer) {
    return has_them(peer) && (own.role == Role::kSource || peer->role() == Role::kSource ||
                              (peer->role() == Role::kRelay && hears_source));
  });
}

std::string Control::shortfall_of(LocalTime now, const Revoking& revoking) const {
  if (!revocations_saving_.is_stored())
    return "it is not on this node's disk, so a restart may lose it";
  if (!have_revocations_reached_source(now, revoking.began)) {
    if (around_.own().role == Role::kSource)
      return "no other node has confirmed it. It is passed on once one can be reached";
    return "no source has confirmed it, so sites may go on as before. It is passed on once one can "
           "be reached; to be sure, run this again beside a source";
  }
  if (!revoking.is_of_operator || !replica_) return {};
  const auto lacks_it = [&](const Keeper& keeper) {
    around_.reach(now, keeper.id(), keeper.address);
    const Peer* peer = around_.links.find(keeper.id());
    return keeper.name != key_name(around_.own().name) &&
           (peer == nullptr ? !revoked_.covers(keeper.name, keeper.issued)
                            : gossip_.differs_in_revocations(*peer));
  };
  if (replica_->voter_set().awaited(now, std::not_fn(lacks_it)).empty()) return {};
  return "most of the log's keepers have not confirmed it, so the key may still make changes";
}

void Control::answer_revokers(LocalTime now) {
  for (Revoking& revoking : std::exchange(revokers_, {})) {
    std::string shortfall = shortfall_of(now, revoking);
    if (shortfall.empty()) revoking.is_safe_since = std::min(revoking.is_safe_since, now);
    const bool have_all = std::ranges::none_of(around_.links.peers(), [this](const Peer* peer) {
      return gossip_.differs_in_revocations(*peer);
    });
    const bool is_safe = revoking.is_safe_since != kNever;
    if (is_safe && (have_all || now > revoking.is_safe_since + kWaitForNeighbours)) {
      revoking.reply(now, {.outcome = {Outcome::Kind::kDone}});
    } else if (!is_safe && now >= revoking.deadline) {
      revoking.reply(
          now, {.outcome = {Outcome::Kind::kUnknown, "this node obeys it, but " + shortfall}});
    } else {
      revokers_.push_back(std::move(revoking));
    }
  }
}

std::vector<Bytes> Control::notices_for(const Certificate& refused) const {
  const std::string name(key_name(refused.name));
  std::vector<Bytes> notices;
  // A key that an enrolled host began with is refused without one, and its part has the next.
  if (!revoked_.covers(name, refused.issued)) {
    for (const ControlRecord& page : decisions_->part_pages(name, false))
      notices.push_back(encode(page));
  } else if (const ControlRecord* revocation = revoked_.find(name)) {
    notices.push_back(encode(*revocation));
  }
  return notices;
}

void Control::handle_notice(LocalTime now, ByteView notice) {
  const std::optional<ControlRecord> record = decode<ControlRecord>(notice);
  const std::string own(key_name(around_.own().name));
  if (!record || record->issuer) return;
  if (record->subject == own && revoked_.is_news(*record)) offer(now, *record);
  const UtcTime held = noticed_.empty() ? UtcTime{} : noticed_.begin()->second.version;
  if (record->kind != RecordKind::kPart || !record->subject.starts_with(own + '/') ||
      record->version < held || !record->is_genuine(around_.links.credentials())) {
    return;
  }
  if (record->version > held) noticed_.clear();
  noticed_[record->subject] = *record;
  parts_.reset();
}

}  // namespace lockstep
