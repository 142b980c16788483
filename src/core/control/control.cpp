#include "core/control/control.h"

#include <fmt/format.h>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Signing takes 50 us, and a source must keep to its frames.
constexpr size_t kRenewalsPerTick = 16;
/// Only a stolen key signs a later version. Leaving those out keeps room above every renewed one.
constexpr UtcTime kLatestRenewed{kForever + (kForever / 4)};

}  // namespace

Control::Control(Links& links, EventSink& events, std::function<void()> obey)
    : links_(links),
      events_(events),
      obey_(std::move(obey)),
      gossip_(links, records_,
              [this](LocalTime now, const ControlRecord& record) { offer(now, record); }) {}

void Control::restore(LocalTime now, ByteView saved) {
  for (const ControlRecord& record :
       decode<std::vector<ControlRecord>>(saved).value_or(std::vector<ControlRecord>{})) {
    if (records_.is_news(record)) offer(now, record);
  }
  unsaved_ = false;
}

std::optional<Bytes> Control::take_unsaved() {
  if (awaits_pages_ || !std::exchange(unsaved_, false)) return std::nullopt;
  Bytes saved = encode(static_cast<std::uint16_t>(records_.entries().size()));
  Writer writer(saved);
  for (const auto& [key, entry] : records_.entries()) writer.put(entry.record);
  return saved;
}

void Control::issue(LocalTime now, UtcTime date, const ControlRecord& record,
                    const std::string& feed) {
  if (!record.issuer && record.signature != Signature{}) return issue_signed(now, record);
  const Credentials& own = links_.credentials();
  if (own.certificate.role != Role::kSource) {
    throw std::runtime_error(
        fmt::format("only a source can sign a control, and {} is not one; run this beside a source",
                    own.certificate.name));
  }
  for (const std::string& name : feed.empty() ? own.published_feeds() : std::vector{feed}) {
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
  if (is_revocation && record.subject == own.name && own.issued <= record.version) {
    throw std::runtime_error("it revokes this very node; hand it to another");
  }
  if (records_.is_news(record)) {
    accept(now, record);
  } else if (record.issuer) {
    throw std::runtime_error("this source's key is revoked, or a stolen one has yet to be");
  } else if (!is_revocation && record.kind != RecordKind::kRights) {
    throw std::runtime_error("a control with a later date is in force; check this host's date");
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
  const bool genuine = record.is_genuine(links_.credentials());
  if (genuine && records_.has_room_for(record)) {
    accept(now, record);
  } else if (complaints_.allow(now)) {
    events_.report({Severity::kWarning, "control_refused",
                    genuine ? "there is no room for another revocation or control"
                            : "ignored a revocation or control whose signature is not valid"});
  }
}

void Control::accept(LocalTime now, const ControlRecord& record) {
  const ControlRecord* held = records_.find(record);
  const bool is_page = record.kind == RecordKind::kRights;
  if (!is_page && (held == nullptr || describe(*held) != describe(record)) &&
      log_lines_.allow(now)) {
    log(record);
  }
  for (const ControlRecord& fallen : records_.add(record)) {
    if (!fallen.in_force || !log_lines_.allow(now)) continue;
    events_.report({Severity::kWarning, "control_lapsed",
                    "a revoked key signed this, so it no longer holds: " + describe(fallen)});
  }
  unsaved_ = true;
  if (record.issuer && record.issuer->issued != links_.credentials().certificate.issued) {
    renewed_for_.reset();
  }
  if (record.kind == RecordKind::kRevocation) {
    links_.revoke(now, node_id(record.subject), record.version);
  }
  if (is_page) review_rights();
  obey_();
  gossip_.spread(now, record);
}

void Control::review_rights() {
  std::vector<ControlRecord> pages;
  for (const auto& [key, entry] : records_.entries()) {
    if (entry.record.kind == RecordKind::kRights) pages.push_back(entry.record);
  }
  const UtcTime newest = std::ranges::max(pages, {}, &ControlRecord::version).version;
  std::erase_if(pages, [&](const ControlRecord& page) { return page.version != newest; });
  if (pages == rights_pages_) return;
  const std::optional<Rights> table = Rights::from_pages(pages);
  awaits_pages_ = !table;
  if (!table) return;
  rights_ = RightsIndex(*table);
  membership_ = std::make_shared<Membership>(table->membership());
  rights_pages_ = std::move(pages);
  events_.report({.name = "rights",
                  .message = describe(rights_pages_.front()) + " are in force",
                  .fields = {{"signed_at", date_text(newest)}}});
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
              {{"signed_by", record.issuer ? record.issuer->name : "the admitting key"},
               {"signed_at", date_text(record.version)}}};
  if (record.issuer) event.fields.emplace_back("feed", record.feed());
  events_.report(std::move(event));
}

void Control::renew_own_controls(LocalTime now) {
  const Certificate& own = links_.credentials().certificate;
  if (own.role != Role::kSource || renewed_for_ == own.issued) return;
  std::vector<ControlRecord> outdated;
  for (const auto& [key, entry] : records_.entries()) {
    const ControlRecord& record = entry.record;
    if (record.issuer && record.issuer->name == own.name && record.issuer->issued < own.issued &&
        record.version < kLatestRenewed && links_.credentials().for_feed(record.feed()) &&
        outdated.size() < kRenewalsPerTick) {
      outdated.push_back(record);
    }
  }
  for (ControlRecord& record : outdated) {
    // It keeps its place among the controls for all feeds.
    record.version += 1ns;
    record.sign_as(*links_.credentials().for_feed(record.feed()));
    if (records_.is_news(record)) accept(now, record);
  }
  if (outdated.empty()) renewed_for_ = own.issued;
}

std::string Control::listing() const {
  std::string lines;
  for (const auto& [key, entry] : records_.entries()) {
    const ControlRecord& record = entry.record;
    if (!record.in_force || record.kind == RecordKind::kRights) continue;
    lines += describe(record);
    if (record.issuer) {
      const bool is_sets_own = record.feed() == links_.feed();
      lines += fmt::format(" ({}by {}, {})", is_sets_own ? "" : "in " + record.feed() + ", ",
                           record.issuer->name, date_text(record.version));
    }
    lines += '\n';
  }
  if (const std::optional<Rights> table = Rights::from_pages(rights_pages_))
    lines += table->listing();
  return lines;
}

void Control::handle_message(LocalTime now, const Peer& from, ByteView message) {
  gossip_.handle_message(now, from, message);
}

void Control::tick(LocalTime now) {
  is_revoked_ = links_.is_revoked(links_.credentials().certificate);
  renew_own_controls(now);
  gossip_.tick(now);
}

}  // namespace lockstep
