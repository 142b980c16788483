#include "core/host/saved_clocks.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// Raise it with any change to the fields. An estimate is stale in seconds, so none is migrated.
constexpr std::uint8_t kFormat = 2;

struct Entry {
  std::string feed;
  SavedClock clock;

  static auto fields(auto& self) { return std::tie(self.feed, self.clock); }
};

UtcTime date_at_zero(LocalTime now, UtcTime date) { return date - now.time_since_epoch(); }

}  // namespace

Bytes SavedClocks::save(LocalTime now, UtcTime date, const std::vector<Node*>& feeds) {
  std::vector<Entry> entries;
  for (Node* node : feeds) {
    if (const auto clock = node->clock().save(now)) entries.push_back({node->feed(), *clock});
  }
  return encode(kFormat, date_at_zero(now, date), entries);
}

void SavedClocks::restore(LocalTime now, UtcTime date, ByteView saved) {
  Reader reader(saved);
  if (reader.take<std::uint8_t>() != kFormat) return;
  // A machine that was copied or moved keeps its boot's name, and its oscillator loses time.
  const auto then = reader.take<UtcTime>();
  if (then < date_at_zero(now, date) - kLockWithin || then > date_at_zero(now, date) + kLockWithin)
    return;
  const auto entries = decode<std::vector<Entry>>(reader.rest());
  for (const auto& [feed, clock] : entries.value_or(std::vector<Entry>{})) clocks_[feed] = clock;
}

void SavedClocks::keep(LocalTime now, Node& node) {
  if (const auto clock = node.clock().save(now)) clocks_[node.feed()] = *clock;
}

void SavedClocks::remind(Node& node) {
  if (auto entry = clocks_.extract(node.feed())) node.clock().recall(entry.mapped());
}

}  // namespace lockstep
