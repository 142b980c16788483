// A hostile stream in whole packets, through all that reads a source's input: the framer, the
// health checks, the sampler of content, a file's schedule and a slate's loader.

#include "core/content/sampler.h"
#include "core/input/slate.h"
#include "core/input/stream_health.h"
#include "core/ts/replay_schedule.h"
#include "tests/fuzz/hostile_stream.h"

namespace lockstep::fuzz {
namespace {

void play_as_slate(ByteView file) {
  std::shared_ptr<const io::SlateClip> clip;
  try {
    clip = std::make_shared<io::SlateClip>(io::SlateClip::of(file));
  } catch (const std::runtime_error&) {
    return;
  }
  io::SlatePlayer player(clip, LocalTime{1h});
  for (size_t count = 0; count < 2 * clip->pictures.size(); ++count) {
    const LocalTime capture = player.take().capture;
    require(player.next_capture() >= capture, "a slate plays forwards");
  }
  require(player.next_capture() > LocalTime{1h}, "a slate takes time");
}

void run(Reader script) {
  HostileStream stream(script);
  ts::TestFramer test;
  io::StreamHealth health;
  ContentSampler sampler;
  Duration replayed{};
  ts::ReplaySchedule schedule([&replayed](Duration at, ByteView /*packets*/) {
    require(at >= std::exchange(replayed, at), "a file plays forwards");
  });
  const size_t datagram_bytes = pick(script, std::array<size_t, 4>{1316, 188, 1472, 65'536});
  Bytes file;
  for (int steps = 0; steps < 200 && !script.rest().empty(); ++steps) {
    const auto action = script.take<std::uint8_t>() % 32;
    if (action == 0) test.framer.handle_loss(test.now, script.take<std::uint16_t>());
    if (action == 1) test.framer.handle_restart(test.now, {.under_way = true});
    if (action == 2) test.framer.handle_restart(test.now, {.may_hide_loss = false});
    test.wait_until(test.now + (action == 3 ? script.take<std::uint8_t>() * 10ms : 16ms));
    const Bytes packets = stream.next();
    if (action == 4) continue;
    test.send(packets, datagram_bytes);
    health.add(test.now, packets);
    sampler.add(test.now, packets);
    std::ignore = sampler.poll();
    ts::for_each_packet(packets, [&](const ts::Packet& packet) { schedule.add(packet); });
    Writer(file).raw(packets);
  }
  test.finish();
  schedule.flush();
  play_as_slate(file);

  LocalTime last = kLongAgo;
  for (const ts::FrameCollector::Cut& cut : test.cuts) {
    require(cut.capture > std::exchange(last, cut.capture), "capture times rise");
    require(!cut.bytes.empty() && ts::is_whole_packets(cut.bytes), "frames are packets");
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
