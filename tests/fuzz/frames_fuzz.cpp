// The frames of a hostile stream, through all that reads them after the framer: the marks, the
// shorthand on the wire, a paced output, and the packaging for viewers.

#include "core/egress/pacer.h"
#include "core/feed/shorthand.h"
#include "core/hls/description.h"
#include "core/hls/packager.h"
#include "core/hls/stream_gate.h"
#include "core/hls/test_source.h"
#include "tests/fuzz/hostile_stream.h"

namespace lockstep::fuzz {
namespace {

void try_shorthand(Reader& script, const Bytes& frame) {
  Shorthand shorthand;
  shorthand.add(frame);
  Bytes packed(shorthand.packed().begin(), shorthand.packed().end());
  require(Shorthand::restore(packed) == frame, "the shorthand gives every byte back");
  if (script.take<std::uint8_t>() % 8 != 1) return;
  mutate(script, packed);
  require(ts::is_whole_packets(Shorthand::restore(packed).value_or(Bytes{})), "it gives packets");
}

void run(Reader script) {
  Reader edits = script;
  HostileStream stream(script);
  ts::TestFramer test;
  for (int steps = 0; steps < 200 && !script.rest().empty(); ++steps) test.play({stream.next()});
  test.finish();

  TestSource source;
  Describer describer;
  Packager packager;
  StreamGate gate;
  Pacer pacer({.is_rtp = true, .fills = edits.take<std::uint8_t>() % 2 == 0});
  std::uint64_t packets = 0;
  for (const ts::FrameCollector::Cut& cut : test.cuts) {
    try_shorthand(edits, cut.bytes);
    Frame frame = source.sign(cut.bytes, cut.traits);
    frame.first_packet = std::exchange(packets, packets + (cut.bytes.size() / ts::kPacketBytes));
    if (cut.traits.damaged) continue;
    describer.add(frame);
    std::ignore = gate.admit(frame);
    std::ignore = pacer.cut(frame, cut.capture);
    for (const Packager::WholePart& part : packager.add(frame).parts) {
      require(ts::is_whole_packets(part.bytes), "viewers get whole packets");
      for (const SoundTrack& track : describer.sound_tracks())
        require(ts::is_whole_packets(SoundCutter().cut(part.bytes, track)),
                "so they do of sound alone");
    }
  }
  std::ignore = describer.description();
  std::ignore = packager.finish();
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::run(lockstep::Reader({data, size}));
  return 0;
}
