#include <poll.h>

#include <utility>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/multicast.h"
#include "os/io/readers.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {
namespace {

/// A datagram whose stamp is in doubt may be as old as the last look at the socket. Without these
/// looks an encoder's silence would pass for a freeze.
constexpr Duration kLookEvery = 20ms;

/// A socket stays tied to an interface that has gone, and nothing but silence shows it.
constexpr Duration kReopenAfter = 1s;

/// A group's own address keeps out the other groups on its port, but a link-local IPv6 one cannot
/// be bound without its interface.
Address bind_address(const Address& address) {
  const bool link_local = !address.is_v4() && is_multicast(address) && (address.ip[1] & 0x0fU) <= 2;
  return link_local ? Address{.port = address.port} : address;
}

struct Port {
  Port(const Address& address, const std::optional<Address>& only_sender,
       const std::string& interface)
      : socket(bind_address(address), is_multicast(address)) {
    if (is_multicast(address)) {
      join_group(socket, address, only_sender, interface);
    } else {
      receive_through(socket, interface);
    }
  }

  UdpSocket socket;
  UdpReceiver receiver{socket};
  std::uint32_t drops = 0;
  LocalTime quiet_since = local_now();
};

}  // namespace

void read_udp(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  const Address address = resolve_host(url.host, url.port);
  std::optional<Address> only_sender;
  if (!url.sender.empty()) only_sender = resolve_host(url.sender, 0);
  std::optional<Port> port(std::in_place, address, only_sender, url.interface);
  const bool needs_interface = is_multicast(address) || !url.interface.empty();
  worker.report_working("listening on " + address.to_string());

  const LocalTime settled = local_now() + SenderLock::kSilence;
  raise_priority(Priority::kForwarding);
  RtpUnwrapper unwrapper(deliver);
  SenderLock lock([&unwrapper](Chunk chunk) { unwrapper.add(std::move(chunk)); });
  while (!worker.stopping()) {
    const LocalTime look_again = local_now() + kLookEvery;
    worker.wait(std::min({lock.next_wake(), unwrapper.next_wake(), look_again}),
                port->socket.descriptor(), POLLIN);
    const LocalTime before_reading = local_now();
    while (const ReceivedDatagram* datagram = port->receiver.next()) {
      if (worker.stopping()) return;
      port->quiet_since = before_reading;
      if (only_sender && datagram->from.ip != only_sender->ip) continue;
      if (std::exchange(port->drops, datagram->drops) != datagram->drops) lock.note_loss();
      lock.add(datagram->from, {.arrived = datagram->arrived,
                                .doubt = datagram->doubt,
                                .bytes{datagram->bytes.begin(), datagram->bytes.end()},
                                .under_way = datagram->arrived < settled,
                                .may_hide_loss = true});
    }
    if (needs_interface && before_reading > port->quiet_since + kReopenAfter) {
      port.emplace(address, only_sender, url.interface);
    }
    lock.advance(before_reading);
    unwrapper.advance(before_reading);
    if (const auto warning = lock.take_warning()) worker.warn(*warning);
  }
}

}  // namespace lockstep::io
