#pragma once

// What goes to sendmsg() beside a datagram's bytes.

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstring>

#include "os/net/local_lines.h"

namespace lockstep {

/// Appends to those that `header` holds. Its buffer must be aligned, and have room.
template <class T>
void add_control(msghdr& header, int level, int type, const T& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  control->cmsg_len = CMSG_LEN(sizeof value);
  control->cmsg_level = level;
  control->cmsg_type = type;
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

inline void add_source(msghdr& header, const Origin& origin) {
  const Address& from = origin.address;
  if (from.is_v4()) {
    in_pktinfo source{.ipi_ifindex = static_cast<int>(origin.interface_index)};
    std::memcpy(&source.ipi_spec_dst, &from.ip[12], sizeof source.ipi_spec_dst);
    add_control(header, IPPROTO_IP, IP_PKTINFO, source);
  } else {
    in6_pktinfo source{.ipi6_ifindex = origin.interface_index};
    std::memcpy(&source.ipi6_addr, from.ip.data(), from.ip.size());
    add_control(header, IPPROTO_IPV6, IPV6_PKTINFO, source);
  }
}

}  // namespace lockstep
