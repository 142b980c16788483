// RTP datagrams from two senders, changed and timed as the input directs, through a UDP input's
// parts.

#include "core/ts/packet.h"
#include "fuzz/target.h"
#include "os/io/rtp.h"
#include "os/io/sender_lock.h"

namespace lockstep::fuzz {
namespace {

void run(Reader script) {
  size_t sent = 0;
  size_t delivered = 0;
  io::RtpUnwrapper unwrapper(
      [&delivered](const io::Chunk& chunk) { delivered += chunk.bytes.size(); });
  io::SenderLock lock([&unwrapper](io::Chunk chunk) { unwrapper.add(std::move(chunk)); });
  LocalTime now{};
  std::uint16_t sequence = 65'500;
  while (!script.rest().empty()) {
    const auto action = script.take<std::uint8_t>();
    sequence += action % 4 == 0 ? script.take<std::int8_t>() : 1;
    const io::RtpHeader header = io::rtp_header(sequence, now, action == 1 ? 8 : 7);
    Bytes datagram(header.begin(), header.end());
    datagram.resize(header.size() + (2 * ts::kPacketBytes), ts::kSyncByte);
    if (action % 4 == 2) mutate(script, datagram);
    if (action % 8 == 7) now += script.take<std::uint8_t>() * 2ms;
    if (action == 3) lock.note_loss();
    sent += datagram.size();
    lock.add(Address::v4(1, action < 240 ? 1 : 2), {.arrived = now, .bytes = std::move(datagram)});
    lock.advance(now);
    unwrapper.advance(now);
    require(unwrapper.next_wake() > now && lock.next_wake() > now, "nothing is left overdue");
    require(delivered <= sent, "no bytes are made up");
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
