#include "bench/cost/card.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <cstring>

#include "bench/cost/bed.h"

namespace lockstep::lab {
namespace {

constexpr std::uint16_t kPort = 7000;
/// TUN_F_USO4 and TUN_F_USO6, which Debian 12's headers lack.
constexpr unsigned kUdpSegmentation = 0x20 | 0x40;

/// What the device puts before a payload.
struct Headers {
  /// A virtio_net_hdr, made longer to align the rest. Its third word is the size of a segment.
  std::array<std::uint16_t, 6> offload{};
  iphdr ip{};
  udphdr udp{};
};

std::uint16_t checksum_of(const iphdr& header) {
  std::uint32_t sum = 0;
  for (const auto word : std::bit_cast<std::array<std::uint16_t, 10>>(header)) sum += word;
  sum = (sum & 0xffffU) + (sum >> 16U);
  return static_cast<std::uint16_t>(~(sum + (sum >> 16U)));
}

}  // namespace

Card::Card(size_t number, Segmenter segmenter)
    : first_host_(0x0A00'0001 + (static_cast<std::uint32_t>(number) << 16U)),
      device_(checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "/dev/net/tun")),
      buffer_(sizeof(Headers) + UINT16_MAX) {
  const std::string name = fmt::format("card{}", number);
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  checked(ioctl(device_.get(), TUNSETIFF, &request), name);
  const int offload_bytes = sizeof Headers::offload;
  checked(ioctl(device_.get(), TUNSETVNETHDRSZ, &offload_bytes), name);
  checked(ioctl(device_.get(), TUNSETOFFLOAD,
                TUN_F_CSUM | (segmenter == Segmenter::kDevice ? kUdpSegmentation : 0)),
          "segmentation by " + name);
  // The ring outlasts any pause that is too short to count as the benchmark's own stall.
  Bed::configure(fmt::format(R"(
      echo 1 > /proc/sys/net/ipv4/conf/{0}/route_localnet
      tc qdisc add dev {0} root noqueue
      ip link set {0} txqueuelen 32000 up
      ip route add 10.{1}.0.0/16 dev {0})",
                             name, number));
}

Address Card::address_of(size_t child) const {
  return Address::v4(first_host_ + static_cast<std::uint32_t>(child), kPort);
}

std::optional<Card::Run> Card::receive() {
  while (true) {
    const ssize_t size = read(device_.get(), buffer_.data(), buffer_.size());
    if (size < 0) return std::nullopt;
    Headers headers;
    std::memcpy(&headers, buffer_.data(), sizeof headers);
    if (headers.ip.version != 4 || headers.ip.protocol != IPPROTO_UDP) continue;
    const ByteView bytes = ByteView(buffer_).first(size).subspan(sizeof headers);
    return Run{Address::v4(ntohl(headers.ip.saddr), ntohs(headers.udp.source)),
               ntohl(headers.ip.daddr) - first_host_,
               headers.offload[2] != 0 ? headers.offload[2] : bytes.size(), bytes};
  }
}

void Card::discard() { std::ignore = read(device_.get(), buffer_.data(), sizeof(Headers)); }

void Card::send(size_t child, const Address& to, ByteView datagram) const {
  Headers headers;
  headers.udp.source = htons(kPort);
  headers.udp.dest = htons(to.port);
  headers.udp.len = htons(sizeof(udphdr) + datagram.size());
  headers.ip = {.ihl = 5,
                .version = 4,
                .tot_len = htons(sizeof(iphdr) + sizeof(udphdr) + datagram.size()),
                .ttl = 64,
                .protocol = IPPROTO_UDP,
                .saddr = htonl(first_host_ + child)};
  std::memcpy(&headers.ip.daddr, &to.ip[12], sizeof headers.ip.daddr);
  headers.ip.check = checksum_of(headers.ip);
  const std::array<iovec, 2> parts{
      {{&headers, sizeof headers}, {const_cast<std::uint8_t*>(datagram.data()), datagram.size()}}};
  checked(writev(device_.get(), parts.data(), parts.size()), "a child's send");
}

}  // namespace lockstep::lab
