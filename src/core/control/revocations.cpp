#include "core/control/revocations.h"

#include "core/base/codec.h"

namespace lockstep {

const ControlRecord* RevocationSet::find(std::string_view name) const {
  const auto found = held_.find(name);
  return found == held_.end() ? nullptr : &found->second.record;
}

bool RevocationSet::is_news(const ControlRecord& record) const {
  return record.kind == RecordKind::kRevocation && !covers(record.subject, record.version);
}

void RevocationSet::add(const ControlRecord& record) {
  const auto toggle = [this](const Held& held) {
    sums_.at(held.bucket()) ^= static_cast<std::uint32_t>(held.fingerprint >> 32U);
  };
  Held& held = held_[record.subject];
  toggle(held);
  held = {record, Reader(digest_of(encode(record.subject, record.version))).take<Fingerprint>()};
  toggle(held);
}

}  // namespace lockstep
