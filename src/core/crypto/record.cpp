#include "core/crypto/record.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "core/base/host_name.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep record";

Bytes signed_part(const std::string& feed, ControlRecord record) {
  record.signature = {};
  return encode(feed, record);
}

}  // namespace

ControlRecord ControlRecord::revocation(const Authority& authority, std::string name,
                                        UtcTime issued_up_to) {
  ControlRecord record{.subject = std::move(name), .version = issued_up_to};
  record.sign_as(authority);
  return record;
}

ControlRecord ControlRecord::rotation(const Authority& authority, const Certificate& kept) {
  ControlRecord record{.subject = kept.name, .version = kept.issued - 1ns};
  // Earlier releases check the signature over this field, and pass it on unread.
  if (kept.role != Role::kEdge) record.argument = "rotated";
  record.sign_as(authority);
  return record;
}

void ControlRecord::sign_as(const Credentials& source) {
  issuer = source.certificate;
  // A control outlives its host, and falls with its key.
  issuer->name = key_name(source.certificate.name);
  signature = source.signing_key().sign(kPurpose, signed_part(source.certificate.feed, *this));
}

void ControlRecord::sign_as(const Authority& authority) {
  issuer.reset();
  signature = SigningKey(authority.secret).sign(kPurpose, signed_part(authority.feed, *this));
}

void ControlRecord::sign_as(const Signer& signer) {
  std::visit([this](const auto& key) { sign_as(key); }, signer);
}

bool ControlRecord::is_genuine(const Credentials& ours) const {
  const size_t page_number_bytes = kind == RecordKind::kPart ? 3 : 0;
  if (subject.size() > kMaxNameBytes + page_number_bytes ||
      argument.size() > (is_page() ? kMaxPageBytes : kMaxNameBytes)) {
    return false;
  }
  if (!issuer) {
    return verify(ours.authority, kPurpose, signed_part(ours.certificate.feed, *this), signature);
  }
  // A part's version is only a serial number, and the log's keepers judge its signer's key.
  const bool is_entitled =
      is_operator(issuer->name)
          ? kind == RecordKind::kPart || version <= issuer->expires
          : !is_page() && issuer->role == Role::kSource && is_valid_name(issuer->name);
  return kind != RecordKind::kRevocation && is_entitled && issuer->is_signed_by(ours.authority) &&
         verify(issuer->key, kPurpose, signed_part(issuer->feed, *this), signature);
}

size_t page_room(const Signer& signer) {
  const Credentials* key = std::get_if<Credentials>(&signer);
  return key == nullptr ? kMaxPageBytes : kMaxPageBytes - encode(key->certificate).size();
}

std::string describe(const ControlRecord& record) {
  const bool on = record.in_force;
  switch (record.kind) {
    case RecordKind::kRevocation:
      return fmt::format("the keys of {} issued up to {} are revoked", record.subject,
                         date_text(record.version));
    case RecordKind::kPin:
      return on ? fmt::format("{} is pinned to {}", record.subject, record.argument)
                : record.subject + " chooses its own relay";
    case RecordKind::kBan:
      return record.subject + (on ? " is banned" : " is no longer banned");
    case RecordKind::kLatency:
      return on ? fmt::format("the latency is {} ms", to_ms(record.latency))
                : "the latency is that of the source's file";
    case RecordKind::kOffAir:
      return on ? "the feed is off air" : "the feed is on air";
    case RecordKind::kSlateOn:
      return on ? "the slate is on" : "the slate is off, unless the input fails";
    case RecordKind::kRights:
    case RecordKind::kOverruling:
      return "the rights signed " + date_text(record.version) +
             (record.issuer ? " by " + record.issuer->name : "");
    case RecordKind::kPart:
      return "a host's part of the plan signed " + date_text(record.version);
  }
  return "a control of a later release";
}

}  // namespace lockstep
