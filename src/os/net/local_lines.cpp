#include "os/net/local_lines.h"

#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <memory>

#include "os/net/socket_address.h"

namespace lockstep {
namespace {

bool is_link_local(const Address& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0U) == 0x80;
}

bool is_loopback(const Address& address) {
  return address.is_v4() ? address.ip[12] == IN_LOOPBACKNET
                         : std::ranges::equal(address.ip, in6addr_loopback.s6_addr);
}

std::vector<Origin> origins_on(const std::string& interface) {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::vector<Origin> origins;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* name = entry->ifa_addr;
    if (entry->ifa_name != interface || (entry->ifa_flags & IFF_UP) == 0 || name == nullptr ||
        (name->sa_family != AF_INET && name->sa_family != AF_INET6)) {
      continue;
    }
    const Address address = address_of(*name);
    if (!is_link_local(address)) origins.push_back({address, if_nametoindex(entry->ifa_name)});
  }
  std::ranges::stable_partition(origins, &Address::is_v4, &Origin::address);
  return origins;
}

}  // namespace

LineOrigins find_origins(const std::vector<LinePlace>& places) {
  LineOrigins origins;
  for (const LinePlace& place : places) {
    const Address* address = std::get_if<Address>(&place);
    origins.push_back(address != nullptr ? std::vector<Origin>{{*address}}
                                         : origins_on(std::get<std::string>(place)));
  }
  return origins;
}

size_t LocalLines::line_of(const Address& local) const {
  const auto is_local = [&](const Origin& origin) { return origin.address.ip == local.ip; };
  for (size_t line = 1; line < origins_.size(); ++line) {
    if (std::ranges::any_of(origins_[line], is_local)) return line;
  }
  return 0;
}

std::optional<Origin> LocalLines::origin(size_t line, const Address& to,
                                         const Address& asked_at) const {
  if (origins_.empty()) return Origin{asked_at};
  const bool is_reply = asked_at != Address{};
  for (const Origin& origin : origins_.at(line)) {
    if (is_reply ? origin.address.ip == asked_at.ip : origin.address.is_v4() == to.is_v4()) {
      // Forced out of an interface, a datagram for this very host would never come back.
      return is_loopback(to) ? Origin{origin.address} : origin;
    }
  }
  return is_reply ? std::optional(Origin{asked_at}) : std::nullopt;
}

}  // namespace lockstep
