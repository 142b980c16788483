#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "os/net/socket_address.h"

namespace lockstep {

inline const Address kDefaultStatusAddress = Address::v4(0x7f000001, 7080);

/// An edge's picture, shown on the wall.
struct Monitor {
  std::string name;
  /// As a viewer's browser would open it; ends in .ts or .m3u8.
  std::string url;

  bool operator==(const Monitor&) const = default;
};

/// The [status] table of a node's file.
struct StatusSettings {
  /// Without one the node takes the default port on loopback, unless another node already has.
  std::optional<Address> listen;
  /// Besides localhost and addresses, the host names under which this host is shown pictures.
  std::vector<std::string> names;
  /// Any other host needs one of these for that.
  std::vector<std::string> tokens;
  /// The status ports of the sources of other feeds.
  std::vector<HostPort> others;
  std::vector<Monitor> monitors;
  /// A source has ffmpeg look at its inputs.
  bool checks_content = true;
};

}  // namespace lockstep
