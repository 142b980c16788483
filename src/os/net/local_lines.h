#pragma once

// One socket serves all of a host's lines. A datagram belongs to the line whose address it was sent
// to, and leaves by a line because it bears that line's address, which the host's routing rules
// then follow. Nothing is bound to a line, so one may be missing at the start and come later.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/base/address.h"

namespace lockstep {

/// Where a line is on this host: an address, whose port is ignored, or an interface's name.
using LinePlace = std::variant<Address, std::string>;

/// What a datagram leaves from. By default the routing table decides.
struct Origin {
  /// Its port is ignored.
  Address address;
  unsigned interface_index = 0;

  auto operator<=>(const Origin&) const = default;
};

/// For each line, where its datagrams may leave from: IPv4 first, and then those that reach
/// furthest and will last.
using LineOrigins = std::vector<std::vector<Origin>>;

/// Throws std::system_error if the kernel cannot say.
/// An interface that is down or missing has no origin. The kernel can hold this call up while an
/// interface changes, so never make it where a frame could be due.
LineOrigins find_origins(const std::vector<LinePlace>& places);

class LocalLines {
 public:
  /// With no places there is one line, which is left to the routing table.
  explicit LocalLines(const std::vector<LinePlace>& places) : origins_(find_origins(places)) {}

  void set_origins(LineOrigins origins) { origins_ = std::move(origins); }
  [[nodiscard]] const LineOrigins& origins() const { return origins_; }

  /// An address of no line, such as the loopback's, counts as the first line's.
  [[nodiscard]] size_t line_of(const Address& local) const;
  /// Nothing if the line has no address of `to`'s family now. `asked_at` is the address to which
  /// the peer has lately sent by this line, or the default Address.
  [[nodiscard]] std::optional<Origin> origin(size_t line, const Address& to,
                                             const Address& asked_at = {}) const;

 private:
  LineOrigins origins_;
};

}  // namespace lockstep
