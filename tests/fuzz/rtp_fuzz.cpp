// RTP datagrams from two senders on each of two legs, changed and timed as the input directs,
// through an input's parts.

#include <deque>

#include "core/input/legs.h"
#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "core/ts/test_stream.h"
#include "tests/fuzz/hostile_stream.h"

namespace lockstep::fuzz {
namespace {

const Bytes kStream =
    ts::joined(ts::TestStream({.picture_bytes = 600, .keyframe_bytes = 900}).frames(20));
constexpr size_t kDatagramBytes = 2 * ts::kPacketBytes;

struct Leg {
  explicit Leg(io::ChunkHandler deliver) : unwrapper(std::move(deliver)) {}

  io::RtpUnwrapper unwrapper;
  io::SenderLock lock{[this](io::Chunk chunk) { unwrapper.add(std::move(chunk)); }};
  std::uint16_t sequence = 65'500;
};

void run(Reader script) {
  ts::TestFramer test;
  io::Legs merge({"a", "b"}, test.events);
  std::deque<Leg> legs;
  for (const size_t leg : {0, 1}) {
    legs.emplace_back([&, leg](io::Chunk chunk) { merge.add(test.now, leg, std::move(chunk)); });
  }
  size_t sent = 0;
  while (!script.rest().empty()) {
    const auto action = script.take<std::uint8_t>();
    Leg& leg = legs[action / 16 % 2];
    leg.sequence += action % 4 == 0 ? script.take<std::int8_t>() : 1;
    const io::RtpHeader header = io::rtp_header(leg.sequence, {}, action == 1 ? 8 : 7);
    const size_t place = leg.sequence % (kStream.size() / kDatagramBytes);
    const ByteView packets = ByteView(kStream).subspan(place * kDatagramBytes, kDatagramBytes);
    Bytes datagram = ts::joined({{header.begin(), header.end()}, {packets.begin(), packets.end()}});
    if (action % 4 == 2) mutate(script, datagram);
    if (action % 8 == 5) damage_packet(script, MutableBytes(datagram).subspan(header.size()));
    if (action % 8 == 7) test.wait_until(test.now + (script.take<std::uint8_t>() * 2ms));
    if (action == 3) leg.lock.note_loss();
    sent += datagram.size();
    leg.lock.add(Address::v4(1, action < 240 ? 1 : 2),
                 {.arrived = test.now, .bytes = std::move(datagram)});
    leg.lock.advance(test.now);
    leg.unwrapper.advance(test.now);
    merge.advance(test.now, test.framer);
    require(leg.unwrapper.next_wake() > test.now && leg.lock.next_wake() > test.now,
            "nothing is left overdue");
    require(test.framer.status(test.now).bytes <= sent, "no bytes are made up");
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
