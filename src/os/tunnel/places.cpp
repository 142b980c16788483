#include "os/tunnel/places.h"

#include <map>
#include <utility>

#include "core/base/host_address.h"

namespace lockstep::tunnel {

Places::Place* Places::take(const Address& from, std::function<void()> hang_up) {
  const Address host = host_address(from);
  const bool is_host_full =
      std::cmp_greater_equal(std::ranges::count(held_, host, &Place::host), most_for_host_);
  if (is_host_full || held_.size() >= most_) {
    // The host with most provisional places gives up its oldest. So however fast strangers call, a
    // site that is still in its handshake keeps its own.
    std::map<Address, size_t> provisional;
    auto yielding = held_.end();
    size_t most = 0;
    for (auto place = held_.end(); place != held_.begin();) {
      --place;
      if (place->has_link || (is_host_full && place->host != host)) continue;
      if (const size_t count = ++provisional[place->host]; count >= most) {
        most = count;
        yielding = place;
      }
    }
    if (yielding == held_.end()) return nullptr;
    dismissed_.splice(dismissed_.end(), held_, yielding);
    yielding->hang_up();
  }
  return &held_.emplace_back(Place{host, std::move(hang_up)});
}

void Places::leave(const Place& place) {
  for (List* list : {&held_, &dismissed_})
    list->remove_if([&](const Place& one) { return &one == &place; });
}

}  // namespace lockstep::tunnel
