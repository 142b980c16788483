#include "os/net/reply_addresses.h"

#include <utility>

namespace lockstep {
namespace {

constexpr size_t kGenerationSize = 8192;
constexpr Duration kQuiet = 1s;

}  // namespace

void ReplyAddresses::note(LocalTime now, const Address& peer, const Address& local) {
  keep(peer, {.local = local, .heard = now});
}

Address ReplyAddresses::source_for(LocalTime now, const Address& peer) {
  Entry entry{.heard = kLongAgo};
  if (const auto young = young_.find(peer); young != young_.end()) {
    entry = young->second;
  } else if (const auto old = old_.find(peer); old != old_.end()) {
    entry = old->second;
    keep(peer, entry);
  }
  return now - entry.heard < kQuiet ? entry.local : Address{};
}

void ReplyAddresses::keep(const Address& peer, Entry entry) {
  if (young_.size() >= kGenerationSize) old_ = std::exchange(young_, {});
  young_.insert_or_assign(peer, entry);
}

}  // namespace lockstep
