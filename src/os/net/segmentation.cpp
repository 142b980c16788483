#include "os/net/segmentation.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <memory>

#include "os/net/file_descriptor.h"

namespace lockstep {
namespace {

/// Far more than the kernel has.
constexpr std::uint32_t kMostFeatures = 1024;

constexpr std::string_view kSegmentsUdp = "tx-udp-segmentation";

/// A request for SIOCETHTOOL, which the kernel overwrites with its answer.
using Words = std::vector<std::uint32_t>;

bool ask(const FileDescriptor& socket, std::string_view card, unsigned long verb, ifreq& request) {
  card.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(socket.get(), verb, &request) == 0;
}

bool ask_driver(const FileDescriptor& socket, std::string_view card, Words& words) {
  ifreq request{};
  request.ifr_data = reinterpret_cast<char*>(words.data());
  return ask(socket, card, SIOCETHTOOL, request);
}

/// Features have fixed names, but no fixed places.
bool lacks_feature(const FileDescriptor& socket, std::string_view card, std::string_view feature) {
  Words names{ETHTOOL_GSTRINGS, ETH_SS_FEATURES, 0};
  Words states{ETHTOOL_GFEATURES, kMostFeatures / 32};
  names.resize(3 + (kMostFeatures * ETH_GSTRING_LEN / 4));
  states.resize(2 + (kMostFeatures / 32 * 4));
  if (!ask_driver(socket, card, names) || !ask_driver(socket, card, states)) return false;
  for (size_t place = 0; place < names[2]; ++place) {
    if (reinterpret_cast<const char*>(&names[3 + (place * ETH_GSTRING_LEN / 4)]) != feature)
      continue;
    const std::uint32_t active = states[2 + (place / 32 * 4) + 2];
    return ((active >> (place % 32)) & 1U) == 0;
  }
  return false;
}

}  // namespace

bool kernel_segments_for(int interface) {
  const FileDescriptor asker(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  std::array<char, IF_NAMESIZE> name{};
  return if_indextoname(interface, name.data()) != nullptr &&
         lacks_feature(asker, name.data(), kSegmentsUdp);
}

std::vector<std::string> cards_that_do_not_segment() {
  const FileDescriptor asker(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(if_nameindex(),
                                                                              if_freenameindex);
  std::vector<std::string> cards;
  for (const auto* card = all.get(); card != nullptr && card->if_name != nullptr; ++card) {
    ifreq flags{};
    const bool is_in_use = ask(asker, card->if_name, SIOCGIFFLAGS, flags) &&
                           (flags.ifr_flags & (IFF_RUNNING | IFF_LOOPBACK)) == IFF_RUNNING;
    if (is_in_use && lacks_feature(asker, card->if_name, kSegmentsUdp)) {
      cards.emplace_back(card->if_name);
    }
  }
  return cards;
}

}  // namespace lockstep
