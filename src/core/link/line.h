#pragma once

// A line is one of a node's connections to the internet, with an address of its own. Lines fail
// apart from each other, so two nodes have a path for every pairing of their lines.

#include <cstdint>
#include <optional>
#include <string>

#include "core/base/address.h"
#include "core/crypto/credentials.h"

namespace lockstep {

inline constexpr size_t kMaxLines = 4;

/// A line's place in its node's list.
using LineIndex = std::uint8_t;

/// What an operator says of a line.
struct LineSettings {
  std::string name = "default";
  /// It is paid for by the byte, so it is used only when the others are not enough.
  bool costly = false;
  /// Bits a second, IP headers included.
  std::optional<double> uplink_bps;
  std::optional<double> downlink_bps;
  /// Where others reach this line, if that is known.
  std::optional<Address> address;

  bool operator==(const LineSettings&) const = default;
};

/// A node behind NAT knows only its lines' private addresses. To a peer that reaches it from
/// outside, at `reached_at`, those lead nowhere or to strangers.
inline bool is_worth_trying(const Address& claimed, const Address& reached_at) {
  return !claimed.is_private() || reached_at.is_private();
}

/// One of our lines, paired with one of a peer's.
struct Path {
  NodeId peer{};
  LineIndex line = 0;
  LineIndex peer_line = 0;

  auto operator<=>(const Path&) const = default;
};

inline std::array<Path, kMaxLines * kMaxLines> possible_paths(NodeId peer) {
  std::array<Path, kMaxLines * kMaxLines> paths;
  for (size_t at = 0; at < paths.size(); ++at) {
    paths[at] = {peer, static_cast<LineIndex>(at / kMaxLines),
                 static_cast<LineIndex>(at % kMaxLines)};
  }
  return paths;
}

}  // namespace lockstep

template <>
struct std::hash<lockstep::Path> {
  size_t operator()(const lockstep::Path& path) const noexcept {
    return static_cast<size_t>(path.peer) + (path.line * lockstep::kMaxLines) + path.peer_line;
  }
};
