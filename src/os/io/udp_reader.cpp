#include <poll.h>

#include <utility>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/readers.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
#include "os/net/udp_receiver.h"

namespace lockstep::io {
namespace {

/// A datagram whose stamp is in doubt may be as old as the last look at the socket. Without these
/// looks an encoder's silence would pass for a freeze.
constexpr Duration kLookEvery = 20ms;

}  // namespace

void read_udp(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  const Place place = worker.locate(url);
  const UdpSocket socket = open_socket(url, place);
  UdpReceiver receiver(socket);
  worker.report_working("listening on " + place.address.to_string());

  const LocalTime settled = local_now() + SenderLock::kSilence;
  raise_priority(Priority::kForwarding);
  RtpUnwrapper unwrapper(deliver);
  SenderLock lock([&unwrapper](Chunk chunk) { unwrapper.add(std::move(chunk)); });
  std::uint32_t drops = 0;
  while (!worker.stopping()) {
    const LocalTime look_again = local_now() + kLookEvery;
    worker.wait(std::min({lock.next_wake(), unwrapper.next_wake(), look_again}),
                socket.descriptor(), POLLIN);
    const LocalTime before_reading = local_now();
    while (const ReceivedDatagram* datagram = receiver.next()) {
      if (worker.stopping()) return;
      if (place.sender && datagram->from.ip != place.sender->ip) continue;
      if (std::exchange(drops, datagram->drops) != datagram->drops) {
        lock.note_loss();
        worker.warn(kHostDrops);
      }
      lock.add(datagram->from, {.arrived = datagram->arrived,
                                .doubt = datagram->doubt,
                                .bytes{datagram->bytes.begin(), datagram->bytes.end()},
                                .under_way = datagram->arrived < settled,
                                .may_hide_loss = true});
    }
    lock.advance(before_reading);
    unwrapper.advance(before_reading);
    if (const auto warning = lock.take_warning()) worker.warn(*warning);
    worker.leave_if_moved();
  }
}

}  // namespace lockstep::io
