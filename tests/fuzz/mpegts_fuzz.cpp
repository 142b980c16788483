// A generated stream, changed, cut and timed as the input directs, through the framer.

#include <bitset>

#include "core/ts/replay_schedule.h"
#include "core/ts/test_stream.h"
#include "tests/fuzz/target.h"

namespace lockstep::fuzz {
namespace {

const Bytes kStream = ts::joined(
    ts::TestStream({.picture_bytes = 300, .keyframe_bytes = 600, .several_programs = true})
        .frames(14));

/// So that a changed table that fits in its packet is still read.
void mend_crc(Bytes& packet) {
  const size_t end = 8 + (ts::big_endian(ByteView(packet).subspan(6, 2)) & 0xfffU);
  if (end < 12 || end > packet.size()) return;
  const std::uint32_t crc = ts::section_crc(ByteView(packet).subspan(5, end - 9));
  for (size_t i = 0; i < 4; ++i) packet[end - 1 - i] = crc >> (8 * i);
}

InputSender next_sender(Reader& script) {
  const std::bitset<2> flags(script.take<std::uint8_t>());
  return {.under_way = flags[0], .may_hide_loss = flags[1]};
}

/// With no timer run meanwhile, and an arrival time that is old or in doubt.
void send_after_freeze(Reader& script, ts::TestFramer& test, ByteView bytes) {
  test.now += script.take<std::uint8_t>() * 20ms;
  const LocalTime arrived = test.now - (script.take<std::uint8_t>() * 20ms);
  test.framer.handle_bytes(test.now, arrived, bytes, script.take<std::uint8_t>() * 20ms);
}

void deliver(std::uint8_t action, Reader& script, ts::TestFramer& test, ByteView packet) {
  if (action == 1) test.framer.handle_loss(test.now, script.take<std::uint16_t>());
  if (action == 2) test.framer.handle_restart(test.now);
  if (action == 3) test.framer.handle_restart(test.now, next_sender(script));
  if (action == 5) test.send(script.raw(script.take<std::uint8_t>()));
  if (action % 8 == 7) test.wait_until(test.now + (script.take<std::uint8_t>() * 5ms));
  if (action % 16 == 9) {
    send_after_freeze(script, test, packet);
  } else {
    test.send(packet, 1 + action);
  }
}

void run(Reader script) {
  ts::TestFramer test;
  Duration replayed{};
  ts::ReplaySchedule schedule([&replayed](Duration at, ByteView /*packets*/) {
    require(at >= std::exchange(replayed, at), "a file plays forwards");
  });
  size_t at = 0;
  for (int steps = 0; steps < 400 && !script.rest().empty(); ++steps) {
    const auto action = script.take<std::uint8_t>();
    const ByteView next = ByteView(kStream).subspan(at, ts::kPacketBytes);
    at = (at + ts::kPacketBytes) % kStream.size();
    Bytes packet(next.begin(), next.end());
    if (action % 4 == 0) mutate(script, packet);
    if (action % 8 == 0 && packet.size() == ts::kPacketBytes) mend_crc(packet);
    if (action == 6) at = script.take<std::uint8_t>() * ts::kPacketBytes % kStream.size();
    deliver(action, script, test, packet);
    if (packet.size() >= ts::kPacketBytes) schedule.add(ts::Packet(packet));
  }
  test.finish();
  schedule.flush();

  LocalTime last = kLongAgo;
  for (const ts::FrameCollector::Cut& cut : test.cuts) {
    require(cut.capture > std::exchange(last, cut.capture), "capture times rise");
    require(!cut.bytes.empty() && cut.bytes.size() % ts::kPacketBytes == 0, "frames are packets");
    ts::for_each_packet(cut.bytes, [](const ts::Packet& packet) {
      require(packet.bytes()[0] == ts::kSyncByte, "packets start with a sync byte");
    });
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
