#include "core/control/control.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/base/ensure.h"
#include "core/base/host_name.h"

namespace lockstep {
namespace {

/// Signing takes 50 us, and a source must keep to its frames.
constexpr size_t kRenewalsPerTick = 16;
/// Only a stolen key signs a later version. Leaving those out keeps room above every renewed one.
constexpr UtcTime kLatestRenewed{kForever + (kForever / 4)};
/// A peer's date is late by its handshake's time on the way.
constexpr Duration kSameDate = 2s;
/// More than a right outlasts its match by.
constexpr Duration kLongestTail = 15s;

}  // namespace

Control::Control(Links& links, EventSink& events, std::function<void()> obey)
    : links_(links),
      events_(events),
      obey_(std::move(obey)),
      gossip_(links, records_, undoings_, Lot::kControls, std::bind_front(&Control::offer, this)),
      parts_(links, records_, undoings_, Lot::kParts, std::bind_front(&Control::offer, this)),
      desk_(links, records_, std::bind_front(&Control::offer, this)) {}

void Control::restore(LocalTime now, ByteView saved) {
  // A disk may be mended after the node has learned what is not on it.
  const bool had_records = !records_.entries().empty();
  std::set<std::string> revoked;
  for (const ControlRecord& record :
       decode<std::vector<ControlRecord>>(saved).value_or(std::vector<ControlRecord>{})) {
    if (records_.is_news(record)) {
      offer(now, record);
    } else if (record.is_control() && record.is_genuine(links_.credentials())) {
      undoings_.keep(record);
    }
    const ControlRecord* held = records_.find(record);
    if (record.kind != RecordKind::kRevocation || held == nullptr || *held != record) continue;
    if (revoked.insert(record.subject).second) {
      undoings_.take_as_old(record.subject);
    } else {
      undoings_.note_revocation(record.subject);
    }
  }
  unsaved_ = had_records;
}

std::optional<Bytes> Control::take_unsaved() {
  if (!std::exchange(unsaved_, false)) return std::nullopt;
  // Earlier releases ignore what follows the set. A revocation is there again while it is fresh.
  std::vector<ControlRecord> rest = undoings_.kept();
  for (const std::string& name : undoings_.fresh()) {
    if (const ControlRecord* held = records_.find(RecordKind::kRevocation, name))
      rest.push_back(*held);
  }
  Bytes saved = encode(static_cast<std::uint16_t>(records_.entries().size() + rest.size()));
  Writer writer(saved);
  for (const auto& [key, entry] : records_.entries()) writer.put(entry.record);
  for (const ControlRecord& record : rest) writer.put(record);
  return saved;
}

void Control::issue(LocalTime now, UtcTime date, const ControlRecord& record,
                    const std::string& feed) {
  if (record.feed().empty() && record.signature != Signature{}) return issue_signed(now, record);
  const Credentials& own = links_.credentials();
  if (own.certificate.role != Role::kSource) {
    throw std::runtime_error(
        fmt::format("only a source can sign a control, and {} is not one; run this beside a source",
                    own.certificate.name));
  }
  for (const std::string& name : feeds_meant(feed)) {
    const std::optional<Credentials> signer = own.for_feed(name);
    if (!signer) {
      throw std::runtime_error(
          fmt::format("{} is no source of the feed {}", own.certificate.name, name));
    }
    ControlRecord control = record;
    sign(date, control, *signer);
    issue_signed(now, control);
  }
}

std::vector<std::string> Control::feeds_meant(const std::string& feed) const {
  return feed.empty() ? links_.credentials().published_feeds() : std::vector{feed};
}

UtcTime Control::date_for_controls(LocalTime now, std::optional<UtcTime> signed_date,
                                   UtcTime own) const {
  std::vector<UtcTime> dates = links_.peer_dates(now);
  if (links_.peers().empty() && !agrees_with_source(false)) {
    throw std::runtime_error(
        "nothing was changed, since this node is linked to no other, and cannot tell which "
        "controls "
        "its own would replace; run this beside a source that is");
  }
  if (signed_date) return *signed_date;
  // Of two, the earlier: a control that is dated ahead would undo later ones.
  dates.push_back(own);
  std::ranges::sort(dates);
  const UtcTime of_most = dates[(dates.size() - 1) / 2];
  return abs(own - of_most) < kSameDate ? own : of_most;
}

UtcTime Control::version_for(const ControlRecord& control, UtcTime date) const {
  UtcTime version = std::clamp(date, UtcTime{}, UtcTime{kForever});
  for (const ControlRecord* held : records_.alike(control)) {
    version = std::max(version, held->version + 1ns);
  }
  // A later source will sign these again.
  for (const ControlRecord& undoing : undoings_.kept()) {
    if (undoing.kind == control.kind && undoing.subject == control.subject)
      version = std::max(version, undoing.version + 1ns);
  }
  return version;
}

bool Control::holds(const ControlRecord& record, const std::string& feed) const {
  const auto is_made_from_it = [&](const auto& table) {
    return table.first == record.version || table.second.lineage.lists(record.version);
  };
  const auto says_the_same = [&](const ControlRecord* held) {
    return held != nullptr && describe(*held) == describe(record);
  };
  if (record.kind == RecordKind::kRights) {
    return std::ranges::any_of(records_.tables(), is_made_from_it);
  }
  if (record.kind == RecordKind::kOverruling) {
    return std::ranges::all_of(records_.tables(), is_made_from_it);
  }
  const ControlRecord* held = records_.find(record);
  if (!record.is_control()) return held != nullptr && held->version >= record.version;
  const auto holds_in = [&](const std::string& name) {
    return says_the_same(records_.control_for(record.kind, record.subject, name));
  };
  if (record.signature == Signature{}) return std::ranges::all_of(feeds_meant(feed), holds_in);
  return says_the_same(held) &&
         std::ranges::all_of(records_.alike(record), holds_in, &ControlRecord::feed);
}

void Control::issue_signed(LocalTime now, const ControlRecord& record) {
  const Certificate& own = links_.credentials().certificate;
  const bool is_revocation = record.kind == RecordKind::kRevocation;
  if (!record.is_genuine(links_.credentials())) {
    throw std::runtime_error("it was not signed with the admitting key of the set " + own.feed);
  }
  if (!records_.has_room_for(record)) {
    throw std::runtime_error(fmt::format("a feed holds at most {} {}", RecordSet::kCapacity,
                                         is_revocation ? "revocations" : "controls"));
  }
  if (is_revocation && record.subject == key_name(own.name) && own.issued <= record.version) {
    throw std::runtime_error("it revokes this very node; hand it to another");
  }
  // A reload may bring a new key together with the revocation of the old one.
  for (bool has_more = is_revocation && record.subject == key_name(own.name); has_more;) {
    has_more = renew_own_controls(now);
  }
  if (const ControlRecord* held = records_.find(record);
      record.kind == RecordKind::kRights && held != nullptr && held->argument != record.argument) {
    throw std::runtime_error("other rights were signed at the same instant; try again");
  }
  if (record.is_control() && record.feed().empty() &&
      record.version < version_for(record, UtcTime{})) {
    throw std::runtime_error("nothing was changed, since a later control has overtaken it");
  }
  if (records_.is_news(record)) {
    accept(now, record);
  } else if (!record.feed().empty()) {
    throw std::runtime_error("this source's key is revoked, or a stolen one has yet to be");
  } else if (record.is_control()) {
    throw std::runtime_error("the key that signed it is revoked");
  }
}

void Control::sign(UtcTime date, ControlRecord& control, const Credentials& source) const {
  // Versions travel as times, whose range is bounded; a host's date may be anything.
  control.version = std::clamp(date, UtcTime{}, UtcTime{kForever});
  for (const std::string& feed : {source.certificate.feed, std::string()}) {
    if (const ControlRecord* held = records_.find(control.kind, control.subject, feed)) {
      control.version = std::max(control.version, held->version + 1ns);
    }
  }
  control.sign_as(source);
}

void Control::offer(LocalTime now, const ControlRecord& record) {
  if (record.kind == RecordKind::kPart && !parts_.is_to_be_kept(record)) return;
  const bool genuine = record.is_genuine(links_.credentials());
  if (genuine && records_.can_learn(record)) {
    accept(now, record);
  } else if (complaints_.allow(now)) {
    events_.report({Severity::kWarning, "control_refused",
                    genuine ? "there is no room for another revocation or control"
                            : "ignored a revocation or control whose signature is not valid"});
  }
}

void Control::accept(LocalTime now, const ControlRecord& record) {
  unsaved_ = true;
  if (record.kind == RecordKind::kPart) {
    records_.add(record);
    return parts_.spread(now, record);
  }
  const ControlRecord* held = records_.find(record);
  const bool is_page = record.is_page();
  if (!is_page && (held == nullptr || describe(*held) != describe(record)) &&
      log_lines_.allow(now)) {
    log(record);
  }
  const std::optional<ControlRecord> replaced =
      held != nullptr && record.is_control() ? std::optional(*held) : std::nullopt;
  for (const ControlRecord& fallen : records_.add(record)) {
    undoings_.keep(fallen);
    if (fallen.is_control() && links_.credentials().certificate.role == Role::kSource) {
      fallen_.push_back(fallen);
    }
    if (!fallen.in_force || fallen.is_page() || !log_lines_.allow(now)) continue;
    events_.report({Severity::kWarning, "control_lapsed",
                    "a revoked key signed this, so it no longer holds: " + describe(fallen)});
  }
  if (replaced) undoings_.keep(*replaced);
  if (record.issuer && record.issuer->issued != links_.credentials().certificate.issued) {
    renewed_for_.reset();
  }
  if (record.kind == RecordKind::kRevocation) {
    links_.revoke(now, node_id(record.subject), record.version);
    revocations_.reset();
    undoings_.note_revocation(record.subject);
    take_up_undoings();
  }
  // An operator's table falls with their key, and a node that starts later must not take that for
  // a set with no rights.
  if (is_page || (record.kind == RecordKind::kRevocation && is_operator(record.subject))) {
    review_rights(now);
    parts_.note_change(now);
  }
  obey_();
  gossip_.spread(now, record);
}

void Control::review_rights(LocalTime now) {
  // What the rest forbids is unknown. An edge gives nobody a feed, and may go on asking for its
  // own.
  if (!std::exchange(knows_of_table_, true) &&
      links_.credentials().certificate.role != Role::kEdge) {
    rights_ = std::make_shared<RightsIndex>(Rights{});
  }
  const std::optional<UtcTime> version = records_.table_version();
  if (!presumed_.empty() && version < table_version_) return;
  const auto is_in_force = [&](const auto& table) {
    return tables_described_.contains(table.first);
  };
  if (version && (records_.tables().size() != tables_described_.size() ||
                  !std::ranges::all_of(records_.tables(), is_in_force))) {
    put_into_force(now, records_.table_pages());
  }
}

bool Control::presume(LocalTime now, const std::vector<ControlRecord>& pages,
                      std::function<void(LocalTime)> decide) {
  const bool is_alone = !presumed_.empty() || links_.peers().empty();
  if (!is_alone || pages.empty() || !records_.is_news(pages.front())) return false;
  presumed_ = pages;
  decide_ = std::move(decide);
  knows_of_table_ = true;
  put_into_force(now, pages);
  obey_();
  return true;
}

bool Control::agrees_with_source(bool hears_source) const {
  return has_witness(hears_source, [](const Peer& /*peer*/) { return true; });
}

bool Control::is_heard_by_source(LocalTime now, bool hears_source) {
  return has_witness(hears_source,
                     [&](const Peer& peer) { return gossip_.has_current_word(now, peer); });
}

bool Control::is_up_to_date(LocalTime now, bool hears_source) {
  // Any source can confirm a command by itself and then lose its disk, which leaves the table with
  // whichever relays had it.
  return is_heard_by_source(now, hears_source) && has_every_server([&](const Peer& peer) {
           return !is_behind(peer) && gossip_.has_current_word(now, peer);
         });
}

bool Control::has_every_server(const std::function<bool(const Peer&)>& counts) const {
  if (!table_) return true;
  const Certificate& own = links_.credentials().certificate;
  return std::ranges::all_of(table_->hosts, [&](const Rights::Host& host) {
    if (host.role == Role::kEdge || host.name == key_name(own.name)) return true;
    const Peer* peer = links_.find(node_id(host.name));
    if (peer != nullptr) return counts(*peer);
    // A host whose planned key is revoked can never answer.
    const auto revoked = revocations()->find(node_id(host.name));
    return revoked != revocations()->end() && revoked->second >= table_->key_date_of(host.name);
  });
}

bool Control::has_witness(bool hears_source, const std::function<bool(const Peer&)>& counts) const {
  const Certificate& own = links_.credentials().certificate;
  const std::vector<const Peer*> peers = links_.peers();
  if (own.role == Role::kSource && peers.empty()) {
    return !table_ || std::ranges::none_of(table_->hosts, [&](const Rights::Host& other) {
      return other.role == Role::kSource && other.name != key_name(own.name);
    });
  }
  return std::ranges::any_of(peers, [&](const Peer* peer) {
    return !is_behind(*peer) &&
           (own.role == Role::kSource || peer->role() == Role::kSource ||
            (peer->role() == Role::kRelay && hears_source)) &&
           counts(*peer);
  });
}

void Control::review_presumed(LocalTime now) {
  if (presumed_.empty()) return;
  // Otherwise the others have this table already, or a later one.
  if (records_.is_news(presumed_.front()) && !gossip_.has_caught_up(now)) return;
  presumed_.clear();
  std::exchange(decide_, {})(now);
  review_rights(now);
  obey_();
}

void Control::put_into_force(LocalTime now, const std::vector<ControlRecord>& pages) {
  ensure(!pages.empty(), "a table that comes into force has its pages");
  const UtcTime version = pages.front().version;
  SignedRights table = SignedRights::together(pages).value_or(SignedRights{});
  note_crossing(now, table, pages.front());
  table_ = std::make_shared<Rights>(std::move(table.rights));
  table_version_ = version;
  tables_described_.clear();
  for (const ControlRecord& page : pages) {
    if (page.kind != RecordKind::kRights || tables_described_.contains(page.version)) continue;
    tables_described_[page.version] =
        fmt::format("{} at {}", page.signed_by(), date_text(page.version));
  }
  rights_ = std::make_shared<RightsIndex>(*table_, latencies_);
  membership_ = std::make_shared<Membership>(table_->membership());
  events_.report(
      {.name = "rights",
       .message = describe(pages.front()) + " are in force" +
                  (tables_described_.size() > 1 ? ", with the changes that crossed with them" : ""),
       .fields = {{"signed_by", pages.front().signed_by()}, {"signed_at", date_text(version)}}});
}

void Control::note_crossing(LocalTime now, const SignedRights& winner, const ControlRecord& page) {
  const std::vector<UtcTime>& known = winner.lineage.replaces;
  for (const auto& [version, described] : tables_described_) {
    // A table that is older than all that the winner lists may be an ancestor that it has
    // forgotten.
    if (known.empty() || version < known.front() || winner.is_or_lists(version)) continue;
    lost_change_ = fmt::format("the change by {} was undone: it crossed with that by {} at {}",
                               described, page.signed_by(), date_text(page.version));
    change_lost_at_ = now;
    events_.report({Severity::kWarning, "change_lost", lost_change_});
  }
}

Policy Control::policy_for(const std::string& feed, UtcTime date) const {
  Policy policy = records_.policy_for(links_.credentials().certificate.name, feed);
  policy.membership = membership_;
  if (is_undone_by_fallen(RecordKind::kLatency, feed)) policy.latency.reset();
  if (is_undone_by_fallen(RecordKind::kOffAir, feed)) policy.off_air = false;
  if (!table_) return policy;
  const std::optional<UtcTime> turned_at = last_turn(feed, date);
  const auto overrules = [&](const std::string& scope) {
    const ControlRecord* control = records_.find(RecordKind::kOffAir, {}, scope);
    return control != nullptr && control->version > turned_at;
  };
  if (turned_at && !overrules(feed) && !overrules({})) policy.off_air = !is_in_match(feed, date);
  return policy;
}

bool Control::is_in_match(const std::string& feed, UtcTime date) const {
  return table_ && std::ranges::any_of(table_->matches, [&](const Rights::Match& match) {
           return match.period.contains(date) && std::ranges::count(match.feeds, feed) > 0;
         });
}

bool Control::is_between_matches(const std::string& feed, UtcTime date) const {
  const std::optional<UtcTime> ended = last_turn(feed, date);
  if (!ended || is_in_match(feed, date) || !policy_for(feed, date).off_air) return false;
  const std::optional<UtcTime> began = last_turn(feed, *ended - 1ns);
  const ControlRecord* control = records_.control_for(RecordKind::kOffAir, {}, feed);
  return !began || control == nullptr || control->in_force || control->version <= *began;
}

std::optional<UtcTime> Control::last_turn(const std::string& feed, UtcTime date) const {
  std::optional<UtcTime> turned_at;
  if (!table_) return turned_at;
  for (const Rights::Match& match : table_->matches) {
    if (std::ranges::count(match.feeds, feed) == 0) continue;
    for (const UtcTime turn : {UtcTime{}, match.period.from, match.period.until}) {
      if (turn <= date && turn >= turned_at) turned_at = turn;
    }
  }
  return turned_at;
}

void Control::note_latency(const std::string& feed, Duration latency) {
  if (std::exchange(latencies_[feed], latency) != latency && has_matches(feed)) {
    rights_ = std::make_shared<RightsIndex>(*table_, latencies_);
  }
}

bool Control::would_void_rights(const ControlRecord& revocation) const {
  return is_operator(revocation.subject) &&
         std::ranges::any_of(records_.table_pages(), [&](const ControlRecord& page) {
           return page.kind == RecordKind::kRights && page.signed_by() == revocation.subject &&
                  page.issuer->issued <= revocation.version;
         });
}

bool Control::has_pages_of_part() const {
  const auto pages = records_.entries(Lot::kParts, key_name(links_.credentials().certificate.name));
  return std::ranges::any_of(
      pages, [&](const auto& page) { return !records_.applied().covers(page.second.record); });
}

bool Control::has_matches(const std::string& feed) const {
  return table_ && std::ranges::any_of(table_->matches, [&](const Rights::Match& match) {
           return std::ranges::count(match.feeds, feed) > 0;
         });
}

bool Control::has_seen_match_out(const std::string& feed, UtcTime date) const {
  const NodeId self = links_.credentials().certificate.id();
  return table_ && rights_->allows(self, feed, date - 1s) &&
         std::ranges::any_of(table_->matches, [&](const Rights::Match& match) {
           const UtcTime end = match.period.until;
           return std::ranges::count(match.feeds, feed) > 0 && end <= date + 1s &&
                  date < end + kLongestTail && rights_->allows(self, feed, end - 1ns);
         });
}

std::optional<std::string> Control::lost_change(LocalTime now) const {
  return now < change_lost_at_ + 10min ? std::optional(lost_change_) : std::nullopt;
}

std::optional<SealedPart> Control::own_part() const {
  RecordSet::Applied applied = records_.applied();
  applied.by_owner = std::max(applied.by_owner, noticed_part_);
  return SealedPart::from_pages(
      records_.entries(Lot::kParts, key_name(links_.credentials().certificate.name)), applied);
}

const std::shared_ptr<const Control::Revocations>& Control::revocations() const {
  if (revocations_) return revocations_;
  Revocations all;
  for (const auto& [key, entry] : records_.entries()) {
    if (entry.record.kind != RecordKind::kRevocation) break;
    all[node_id(entry.record.subject)] = entry.record.version;
  }
  return revocations_ = std::make_shared<Revocations>(std::move(all));
}

std::vector<ControlRecord> Control::rights_pages() const {
  if (!presumed_.empty() && presumed_.front().version == table_version_) return presumed_;
  if (knows_of_table_ && !has_whole_table()) {
    throw std::runtime_error(
        "this node has only part of the rights; try again, or hand it a whole file with `lockstep "
        "rights --force`");
  }
  return records_.table_pages();
}

void Control::log(const ControlRecord& record) {
  const bool is_revocation = record.kind == RecordKind::kRevocation;
  std::string message = describe(record);
  const Peer* peer = is_revocation ? links_.find(node_id(record.subject)) : nullptr;
  if (peer != nullptr && peer->certificate.issued > record.version) {
    message +=
        fmt::format("; its present key, issued {}, is not", date_text(peer->certificate.issued));
  }
  Event event{Severity::kInfo,
              is_revocation ? "revocation" : "control",
              std::move(message),
              {{"signed_by", record.signed_by()}, {"signed_at", date_text(record.version)}}};
  if (!record.feed().empty()) event.fields.emplace_back("feed", record.feed());
  events_.report(std::move(event));
}

bool Control::renew_own_controls(LocalTime now) {
  const Certificate& own = links_.credentials().certificate;
  if (own.role != Role::kSource || renewed_for_ == own.issued) return false;
  std::vector<ControlRecord> outdated;
  for (const auto& [key, entry] : records_.entries()) {
    const ControlRecord& record = entry.record;
    if (record.issuer && key_name(record.issuer->name) == key_name(own.name) &&
        record.issuer->issued < own.issued && record.version < kLatestRenewed &&
        links_.credentials().for_feed(record.feed()) && outdated.size() < kRenewalsPerTick) {
      outdated.push_back(record);
    }
  }
  bool has_renewed = false;
  for (ControlRecord& record : outdated) {
    // It keeps its place among the controls for all feeds.
    record.version += 1ns;
    record.sign_as(*links_.credentials().for_feed(record.feed()));
    if (!records_.is_news(record)) continue;
    accept(now, record);
    has_renewed = true;
  }
  if (outdated.empty()) renewed_for_ = own.issued;
  return has_renewed;
}

void Control::fill_places_of_fallen(LocalTime now) {
  const Credentials& own = links_.credentials();
  for (size_t signed_now = 0; !fallen_.empty() && signed_now < kRenewalsPerTick;) {
    const ControlRecord& fallen = fallen_.back();
    // A stolen key may have signed any date.
    const UtcTime latest = fallen.issuer ? fallen.issuer->expires : fallen.version;
    const UtcTime date = links_.agreed_date(now).value_or(latest);
    for (const std::string& feed : feeds_meant(fallen.feed())) {
      const ControlRecord* held = records_.control_for(fallen.kind, fallen.subject, feed);
      const std::optional<Credentials> signer = own.for_feed(feed);
      // This host's date may be slow, and an undoing must still follow what it undid.
      const bool undoes_held = !fallen.in_force && held != nullptr && held->in_force;
      const UtcTime version =
          std::min(fallen.version, undoes_held ? std::max(date, held->version + 1ns) : date);
      if (!signer || (held != nullptr && held->version >= version)) continue;
      ControlRecord record =
          held != nullptr && fallen.in_force
              ? *held
              : ControlRecord{.kind = fallen.kind, .subject = fallen.subject, .in_force = false};
      record.version = version;
      record.sign_as(*signer);
      ++signed_now;
      if (records_.is_news(record) && records_.has_room_for(record)) accept(now, record);
    }
    fallen_.pop_back();
  }
}

void Control::take_up_undoings() {
  // They are signed first, since what holds in place of a fallen control depends on them.
  std::ranges::move(undoings_.take_own(), std::back_inserter(fallen_));
}

void Control::handle_undoing(LocalTime now, const Peer& from, const ControlRecord& undoing) {
  if (!undoings_.may_check(now, undoing)) return;
  if (records_.is_news(undoing)) return offer(now, undoing);
  if (!undoings_.hear(now, from, undoing)) return;
  unsaved_ = true;
  take_up_undoings();
  obey_();
}

void Control::handle_escort(LocalTime now, const Peer& from, const Undoings::Escort& escort) {
  if (!records_.is_news(escort.control)) return handle_undoing(now, from, escort.undoing);
  if (!undoings_.admit(now, escort)) return;
  if (!records_.is_news(escort.undoing) && undoings_.is_harmless(now, escort)) {
    undoings_.keep(escort.undoing);
    take_up_undoings();
  } else {
    handle_undoing(now, from, escort.undoing);
  }
  // Believed or not, since the feed waits until the two agree on the control.
  if (undoings_.completes(escort) && records_.is_news(escort.control)) offer(now, escort.control);
}

bool Control::is_undone_by_fallen(RecordKind kind, const std::string& feed) const {
  const ControlRecord* held = records_.control_for(kind, {}, feed);
  return held != nullptr && std::ranges::any_of(fallen_, [&](const ControlRecord& fallen) {
           return fallen.kind == kind && !fallen.in_force && fallen.version > held->version &&
                  (fallen.feed().empty() || fallen.feed() == feed);
         });
}

std::string Control::line_for(const ControlRecord& record, const DateOfFeed& date_of) const {
  std::string line = describe(record);
  if (record.is_control()) {
    const auto holds_in = [&](const std::string& feed) {
      const bool has_ended = record.kind == RecordKind::kOffAir && date_of &&
                             record.version <= last_turn(feed, date_of(feed));
      return !has_ended && records_.control_for(record.kind, record.subject, feed) == &record;
    };
    if (!holds_in(record.feed())) return {};
    std::set<std::string> others;
    if (record.feed().empty()) {
      for (const ControlRecord* other : records_.alike(record)) others.insert(other->feed());
      if (table_) others.insert(table_->feeds.begin(), table_->feeds.end());
      std::erase_if(others, holds_in);
    }
    if (table_ && !table_->feeds.empty() && !others.empty() &&
        std::ranges::none_of(table_->feeds, holds_in)) {
      return {};
    }
    if (!others.empty()) line += fmt::format(" in all feeds but {}", fmt::join(others, ", "));
  }
  if (record.issuer) {
    const bool is_sets_own = record.feed().empty() || record.feed() == links_.feed();
    line += fmt::format(" ({}by {}, {})", is_sets_own ? "" : "in " + record.feed() + ", ",
                        record.issuer->name, date_text(record.version));
  }
  return line + '\n';
}

std::string Control::listing(const DateOfFeed& date_of) const {
  std::string lines;
  for (const auto& [key, entry] : records_.entries()) {
    if (entry.record.in_force && !entry.record.is_page()) lines += line_for(entry.record, date_of);
  }
  if (table_) {
    lines += table_->listing();
  } else if (knows_of_table_) {
    lines += "only part of the rights has come, so no edge is given a feed\n";
  }
  return lines;
}

void Control::handle_message(LocalTime now, const Peer& from, ByteView message) {
  if (message[0] == Undoings::kMessage) {
    if (const auto undoing = decode_body<ControlRecord>(message.subspan(1)))
      handle_undoing(now, from, *undoing);
    return;
  }
  if (message[0] == Undoings::kEscortMessage) {
    if (const auto escort = decode_body<Undoings::Escort>(message.subspan(1)))
      handle_escort(now, from, *escort);
    return;
  }
  switch ((message[0] - static_cast<int>(Channel::kControl)) / Gossip::kTypes) {
    case static_cast<int>(Lot::kControls):
      undoings_.tell(now, from);
      gossip_.handle_message(now, from, message);
      return review_presumed(now);
    case static_cast<int>(Lot::kParts):
      return parts_.handle_message(now, from, message);
    default:
      return desk_.handle_message(now, from, message);
  }
}

std::vector<Bytes> Control::notices_for(const Certificate& refused) const {
  const std::string name(key_name(refused.name));
  if (links_.is_revoked(refused)) {
    const ControlRecord* revocation = records_.find(RecordKind::kRevocation, name);
    if (revocation == nullptr) return {};
    return {encode(*revocation)};
  }
  std::vector<Bytes> pages;
  if (name.empty()) return pages;
  for (const auto& [key, entry] : records_.entries(Lot::kParts, name)) {
    const ControlRecord& page = entry.record;
    if (!page.issuer && records_.applied().covers(page)) pages.push_back(encode(page));
  }
  return pages;
}

void Control::handle_notice(LocalTime now, ByteView notice) {
  const std::optional<ControlRecord> record = decode<ControlRecord>(notice);
  const std::string own(key_name(links_.credentials().certificate.name));
  if (!record || record->issuer) return;
  const bool is_part = record->kind == RecordKind::kPart && record->subject.starts_with(own + '/');
  if (!is_part && (record->kind != RecordKind::kRevocation || record->subject != own)) return;
  if (records_.is_news(*record)) offer(now, *record);
  if (const ControlRecord* held = records_.find(*record);
      is_part && held != nullptr && *held == *record) {
    noticed_part_ = std::max(noticed_part_, record->version);
  }
}

void Control::peer_up(LocalTime now, const Peer& peer) {
  undoings_.tell(now, peer);
  gossip_.peer_up(now, peer);
  parts_.peer_up(now, peer);
}

void Control::tick(LocalTime now) {
  is_revoked_ = links_.is_revoked(links_.credentials().certificate);
  renew_own_controls(now);
  unsaved_ |= undoings_.tick(now, [this] {
    // Only a source is meant to be linked to them all.
    return links_.credentials().certificate.role != Role::kSource ||
           has_every_server([](const Peer& /*peer*/) { return true; });
  });
  take_up_undoings();
  fill_places_of_fallen(now);
  review_presumed(now);
  if (with_source_ && is_up_to_date(now)) std::exchange(with_source_, {})(now);
  gossip_.tick(now);
  parts_.tick(now);
  desk_.tick(now);
}

}  // namespace lockstep
