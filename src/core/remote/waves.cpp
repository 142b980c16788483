#include "core/remote/waves.h"

#include <algorithm>
#include <list>

namespace lockstep {

std::vector<Wave> waves_of(std::vector<Rights::Host> hosts, size_t largest) {
  std::ranges::sort(hosts, {}, [](const Rights::Host& host) {
    return std::tuple(host.role == Role::kEdge, host.role == Role::kSource, host.region, host.name);
  });
  std::list<Rights::Host> left(hosts.begin(), hosts.end());
  std::vector<Wave> waves;
  for (size_t room = 1; !left.empty();) {
    Wave& wave = waves.emplace_back(Wave{left.front()});
    left.pop_front();
    if (wave.front().role != Role::kEdge) continue;
    for (auto next = left.begin();
         next != left.end() && next->region == wave.front().region && wave.size() < room;) {
      if (!next->site.empty() && std::ranges::count(wave, next->site, &Rights::Host::site) > 0) {
        ++next;
      } else {
        wave.push_back(*next);
        next = left.erase(next);
      }
    }
    room = std::min(2 * room, largest);
  }
  return waves;
}

}  // namespace lockstep
