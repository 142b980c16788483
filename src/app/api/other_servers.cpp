#include "app/api/other_servers.h"

#include "app/console/visit.h"

namespace lockstep {

OtherServers::Claim OtherServers::highest(size_t own, const Position& have) {
  servers_.ask([this, own, have](size_t server) {
    if (server == own) return true;
    const DeskAnswer answer =
        DeskVisit(settings_.load_key(), std::span(settings_.servers).subspan(server, 1))
            .ask({.kind = DeskRequest::Kind::kRead, .have = have});
    const Position head = answer.head.value_or(Position{});
    const std::lock_guard lock(mutex_);
    if (head > highest_.head) highest_ = {head, server};
    return true;
  });
  const std::lock_guard lock(mutex_);
  return std::exchange(highest_, {});
}

}  // namespace lockstep
