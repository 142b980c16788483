#include "os/net/local_lines.h"

#include <ifaddrs.h>
#include <linux/if_addr.h>
#include <net/if.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <memory>

#include "os/net/file_descriptor.h"
#include "os/net/socket_address.h"

namespace lockstep {
namespace {

bool is_link_local(const Address& address) {
  return address.is_v4() ? address.ip[12] == 169 && address.ip[13] == 254
                         : address.ip[0] == 0xfe && (address.ip[1] & 0xc0U) == 0x80;
}

bool is_loopback(const Address& address) {
  return address.is_v4() ? address.ip[12] == IN_LOOPBACKNET
                         : std::ranges::equal(address.ip, in6addr_loopback.s6_addr);
}

/// The IFA_F flags of each IPv6 address, which getifaddrs() leaves out.
std::map<Address, unsigned> ipv6_flags() {
  std::map<Address, unsigned> flags_of;
  std::ifstream table("/proc/thread-self/net/if_inet6");
  std::string digits;
  std::string other;
  for (unsigned flags = 0;
       table >> digits >> other >> other >> other >> std::hex >> flags >> other;) {
    Address address;
    for (size_t i = 0; i < address.ip.size(); ++i) {
      address.ip[i] = std::stoi(digits.substr(2 * i, 2), nullptr, 16);
    }
    flags_of[address] = flags;
  }
  return flags_of;
}

/// The address that the kernel would itself send from, by that interface. It has none where only a
/// rule for the line's addresses leads to a route.
std::optional<Address> kernels_choice(unsigned interface_index, const Address& to) {
  const SocketAddress name(to);
  const FileDescriptor trial(socket(name.family(), SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (setsockopt(trial.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface_index,
                 sizeof interface_index) != 0 ||
      connect(trial.get(), name.get(), name.size()) != 0) {
    return std::nullopt;
  }
  const Address chosen{local_address(trial.get()).ip};
  // Without a route, IPv4 takes every destination for a neighbour.
  return is_link_local(chosen) && !is_link_local(to) ? std::nullopt : std::optional(chosen);
}

std::vector<Origin> origins_on(const std::string& interface) {
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "cannot list the interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, freeifaddrs);
  std::map<Address, unsigned> flags = ipv6_flags();
  std::vector<Origin> origins;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* name = entry->ifa_addr;
    if (entry->ifa_name != interface || (entry->ifa_flags & IFF_UP) == 0 || name == nullptr ||
        (name->sa_family != AF_INET && name->sa_family != AF_INET6)) {
      continue;
    }
    const Address address = address_of(*name);
    if (!address.is_v4() && (is_link_local(address) || (flags[address] & IFA_F_TENTATIVE) != 0)) {
      continue;
    }
    origins.push_back({address, if_nametoindex(entry->ifa_name)});
  }
  std::ranges::stable_sort(origins, {}, [&](const Origin& origin) {
    const Address& address = origin.address;
    // A private IPv4 address may well reach the internet through a NAT, but an IPv6 one does not.
    return std::tuple(is_link_local(address), !address.is_v4(),
                      !address.is_v4() && address.is_private(),
                      (flags[address] & IFA_F_DEPRECATED) != 0);
  });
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
  const std::vector<Origin>& origins = origins_.at(line);
  const auto with_address = [&](const Address& address) {
    return std::ranges::find(origins, address.ip, [](const Origin& one) { return one.address.ip; });
  };
  const auto is_of_family = [&](const Origin& one) { return one.address.is_v4() == to.is_v4(); };
  const bool is_reply = asked_at != Address{};
  auto found = is_reply ? with_address(asked_at) : std::ranges::find_if(origins, is_of_family);
  if (found == origins.end()) return is_reply ? std::optional(Origin{asked_at}) : std::nullopt;
  if (!is_reply && std::ranges::count_if(origins, is_of_family) > 1) {
    const std::optional<Address> chosen = kernels_choice(found->interface_index, to);
    if (chosen && with_address(*chosen) != origins.end()) found = with_address(*chosen);
  }
  // Forced out of an interface, a datagram for this very host would never come back.
  return is_loopback(to) ? Origin{found->address} : *found;
}

}  // namespace lockstep
