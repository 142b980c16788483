#include "core/control/undoings.h"

#include <algorithm>

#include "core/base/codec.h"

namespace lockstep {
namespace {

constexpr size_t kMostKept = 1024;
/// Time to compare records with a peer.
constexpr Duration kHeededFor = 10s;

/// Whether it would, in some feed.
bool undoes(const ControlRecord& undoing, const ControlRecord& control) {
  return control.is_control() && control.in_force && !undoing.in_force &&
         undoing.kind == control.kind && undoing.subject == control.subject &&
         undoing.version > control.version &&
         (undoing.feed().empty() || control.feed().empty() || undoing.feed() == control.feed());
}

}  // namespace

void Undoings::keep(const ControlRecord& record) {
  if (!record.is_control() || record.in_force || is_spent(record)) return;
  const auto rival = std::ranges::find_if(kept_, [&](const ControlRecord& held) {
    return held.kind == record.kind && held.subject == record.subject &&
           held.feed() == record.feed();
  });
  if (rival == kept_.end()) {
    if (kept_.size() == kMostKept) kept_.erase(kept_.begin());
    kept_.push_back(record);
  } else if (rival->version < record.version || is_spent(*rival)) {
    *rival = record;
  }
}

bool Undoings::is_spent(const ControlRecord& undoing) const {
  // One that is dated after its revocation could undo what has been ordered since.
  if (records_.has_revoked_issuer(undoing) &&
      undoing.version > records_.find(RecordKind::kRevocation, undoing.issuer->name)->version) {
    return true;
  }
  const ControlRecord* held = records_.control_for(undoing.kind, undoing.subject, undoing.feed());
  return held != nullptr && held->version >= undoing.version && (!held->in_force || !held->issuer);
}

bool Undoings::is_missed(const ControlRecord& undoing) const {
  const ControlRecord* held = records_.control_for(undoing.kind, undoing.subject, undoing.feed());
  return (held == nullptr || held->version < undoing.version) && !is_spent(undoing);
}

std::vector<ControlRecord> Undoings::take_own() {
  std::vector<ControlRecord> own;
  const Credentials& key = links_.credentials();
  if (key.certificate.role != Role::kSource) return own;
  std::erase_if(kept_, [&](const ControlRecord& undoing) {
    const bool is_own =
        is_missed(undoing) && (undoing.feed().empty() || key.for_feed(undoing.feed()));
    if (is_own) own.push_back(undoing);
    return is_own;
  });
  return own;
}

std::vector<Bytes> Undoings::escorts_of(const ControlRecord& record) const {
  std::vector<const ControlRecord*> undoings;
  for (const ControlRecord& undoing : kept_) {
    if (undoes(undoing, record) && is_missed(undoing)) undoings.push_back(&undoing);
  }
  const auto count = static_cast<std::uint16_t>(undoings.size());
  std::vector<Bytes> messages;
  messages.reserve(count);
  for (const ControlRecord* undoing : undoings) {
    messages.push_back(encode_message(kEscortMessage, Escort{record, *undoing, count}));
  }
  return messages;
}

void Undoings::escort(LocalTime now, const Peer& to, const ControlRecord& record) {
  const std::vector<Bytes> messages = escorts_of(record);
  RateLimit& limit = telling_[to.role()].limit;
  if (messages.empty() || !limit.allow(now)) return;
  limit.charge(static_cast<int>(messages.size()) - 1);
  for (const Bytes& message : messages) links_.send(now, to.id, message);
}

bool Undoings::admit(LocalTime now, const Escort& escort) {
  const auto come = arriving_.find(escort.control.signature);
  // A peer that holds fewer than another must be able to complete it too.
  const bool is_repeated = come != arriving_.end() && come->second.size() < escort.count &&
                           come->second.contains(escort.undoing.feed());
  if (is_repeated || !undoes(escort.undoing, escort.control) || !signatures_checked_.allow(now) ||
      !escort.control.is_genuine(links_.credentials()) ||
      !escort.undoing.is_genuine(links_.credentials())) {
    return false;
  }
  if (come == arriving_.end() && arriving_.size() == RecordSet::kCapacity) arriving_.clear();
  arriving_[escort.control.signature].insert(escort.undoing.feed());
  return true;
}

bool Undoings::is_harmless(LocalTime now, const Escort& escort) const {
  // Until the date of a fast desk's revocation has come, the control may have been ordered since.
  if (const std::optional<UtcTime> date = links_.agreed_date(now);
      date && records_.has_revoked_issuer(escort.undoing) &&
      *date < records_.find(RecordKind::kRevocation, escort.undoing.issuer->name)->version) {
    return false;
  }
  return std::ranges::none_of(records_.alike(escort.control), [&](const ControlRecord* held) {
    return held->feed() != escort.control.feed() && undoes(escort.undoing, *held);
  });
}

bool Undoings::completes(const Escort& escort) {
  return arriving_.at(escort.control.signature).size() >= escort.count &&
         arriving_.erase(escort.control.signature) > 0;
}

void Undoings::tell(LocalTime now, const Peer& peer) {
  auto& [next, limit] = telling_[peer.role()];
  std::set<const ControlRecord*> escorted;
  // In turn, so that those of feeds which have no source hide no others.
  for (size_t left = kept_.size(); left > 0; --left, ++next) {
    const ControlRecord& undoing = kept_[next % kept_.size()];
    if (!is_missed(undoing)) continue;
    if (!limit.allow(now)) return;
    for (const ControlRecord* control : records_.alike(undoing)) {
      if (undoes(undoing, *control) && escorted.insert(control).second) escort(now, peer, *control);
    }
    links_.send(now, peer.id, encode_message(kMessage, undoing));
  }
}

void Undoings::note_revocation(const std::string& name) {
  fresh_.insert(name);
  heeded_until_.clear();
}

bool Undoings::may_check(LocalTime now, const ControlRecord& told) {
  return told.is_control() && !told.in_force && is_missed(told) &&
         std::ranges::count(kept_, told) == 0 && signatures_checked_.allow(now);
}

bool Undoings::hear(LocalTime now, const Peer& from, const ControlRecord& told) {
  const auto until = heeded_until_.find(from.id);
  const bool is_believed = told.issuer && fresh_.contains(told.issuer->name) &&
                           (until == heeded_until_.end() || now < until->second) &&
                           told.is_genuine(links_.credentials());
  if (is_believed) keep(told);
  return is_believed;
}

bool Undoings::tick(LocalTime now, const std::function<bool()>& is_linked_to_every_server) {
  std::erase_if(kept_, [this](const ControlRecord& undoing) { return is_spent(undoing); });
  if (fresh_.empty()) return false;
  const auto is_running = [now](const auto& entry) { return now < entry.second; };
  std::erase_if(heeded_until_, [&](const auto& entry) {
    return is_running(entry) && links_.find(entry.first) == nullptr;
  });
  for (const Peer* peer : links_.peers()) heeded_until_.try_emplace(peer->id, now + kHeededFor);
  if (heeded_until_.empty() || std::ranges::any_of(heeded_until_, is_running) ||
      !is_linked_to_every_server()) {
    return false;
  }
  fresh_.clear();
  return true;
}

}  // namespace lockstep
