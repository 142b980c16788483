#pragma once

// What a URL's addresses mean on this machine. Every transport asks here, so all treat them alike:
//
// - Of a name's addresses, one that has a route is used, and an IPv4 one first: that is what
//   encoders and decoders mean by "localhost".
// - A socket with an interface sends and hears only there. A group always has one.
// - `interface` may be an address. That is bound, and stands for its interface too, unless the peer
//   can only be reached by another.

#include <optional>
#include <vector>

#include "os/io/stream_url.h"
#include "os/net/udp_socket.h"

namespace lockstep::io {

bool is_multicast(const Address& address);
bool is_every_address(const Address& address);

/// What a URL's names stand for.
struct Names {
  std::vector<Address> hosts;
  std::vector<Address> senders;
};

/// May block; throws if a name is unknown.
Names look_up(const StreamUrl& url);

struct Place {
  /// What to listen on, or whom to send to.
  Address address;
  /// What the socket binds.
  Address own;
  /// The only one that an input takes.
  std::optional<Address> sender;
  /// Its index, or 0 for any.
  int interface = 0;
  bool has_route = false;

  bool operator==(const Place&) const = default;
};

/// At least one, the best first. Either all have a route or none has. Throws if the URL's interface
/// is not there.
std::vector<Place> places_of(const StreamUrl& url, const Names& names);

/// Bound, in its group if it listens to one, and with the URL's `ttl` and `tos`. Throws.
/// A `shared` address may be bound already, by a socket that allows it.
UdpSocket open_socket(const StreamUrl& url, const Place& place, bool shared = false);

}  // namespace lockstep::io
