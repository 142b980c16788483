// Well-framed video headers, cues and RIST reports, straight into their readers.

#include "core/hls/video_format.h"
#include "core/ts/splice_cue.h"
#include "os/rist/report.h"
#include "tests/fuzz/hostile_stream.h"

namespace lockstep::fuzz {
namespace {

void read_video(Reader script) {
  const Bytes units = take_video_units(script);
  using enum ts::VideoCodec;
  for (const ts::VideoCodec codec : {kMpeg2, kH264, kHevc, kAv1}) {
    if (const auto format = VideoFormat::read(codec, units))
      require(format->frame_rate >= 0 && format->level_bps >= 0, "rates are numbers");
  }
}

void read_report(Reader script) {
  Bytes packet;
  for (int parts = 0; parts < 6 && !script.rest().empty(); ++parts) {
    Bytes body = take_bytes(script, 48);
    body.resize(body.size() / 4 * 4);
    if (body.size() >= 8) std::ranges::copy(bytes_of("RIST"), &body[4]);
    packet.push_back(0x80U | (script.take<std::uint8_t>() % 4));
    packet.push_back(200 + (script.take<std::uint8_t>() % (parts == 0 ? 2 : 6)));
    append_number(packet, body.size() / 4, 2);
    Writer(packet).raw(body);
  }
  std::ignore = rist::parse_report(packet);
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  using namespace lockstep;
  Reader script({data, size});
  fuzz::read_video(script);
  fuzz::read_report(script);
  std::ignore = ts::read_splice_cue(fuzz::take_section(script, 0xfc));
  return 0;
}
