// RIST packets and reports, changed and timed as the input directs, through both ends of a flow.

#include <utility>

#include "os/rist/received_flow.h"
#include "os/rist/sent_flow.h"
#include "os/rist/tunnel.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

constexpr Duration kBuffer = 200ms;

void run(Reader script) {
  LocalTime now{1h};
  LocalTime released = kLongAgo;
  rist::TunnelEntry entry("", 16, 1);
  rist::TunnelExit exit("");
  rist::SentFlow sender(6, kBuffer);
  rist::ReceivedFlow receiver(kBuffer, {}, [&](const io::Chunk& chunk) {
    require(chunk.arrived >= released && chunk.arrived <= now, "times rise and have passed");
    released = chunk.arrived;
  });
  std::vector<Bytes> on_the_way;
  const auto carry = [&](ByteView packet) {
    const ByteView datagram = entry.wrap({}, packet);
    on_the_way.emplace_back(datagram.begin(), datagram.end());
    return true;
  };
  const Bytes payload(ts::kPacketBytes, ts::kSyncByte);
  while (!script.rest().empty()) {
    now += script.take<std::uint8_t>() * 1ms;
    sender.add(now, now, payload, carry);
    carry(rist::write_report(
        {.lacking = receiver.take_requests(now, 10ms), .echo_request = rist::Report::Echo{}}));
    for (Bytes& datagram : std::exchange(on_the_way, {})) {
      const auto fate = script.take<std::uint8_t>() % 4;
      if (fate == 1) mutate(script, datagram);
      const auto contents = exit.unwrap(now, datagram);
      if (fate == 2 || !contents) continue;
      if (const auto report = rist::parse_report(contents->packet)) {
        sender.repair(now, {}, report->lacking, carry);
      } else if (const auto packet = io::parse_rtp(contents->packet)) {
        receiver.add(now, 0s, *packet);
      }
    }
    receiver.advance(now);
  }
  receiver.advance(now += kBuffer);
  require(receiver.empty(), "nothing is held for longer than the buffer");
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
