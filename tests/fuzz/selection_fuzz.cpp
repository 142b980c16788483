// A hostile stream, with gaps and false openings, cut down to a program and some languages.

#include "core/marks/openings.h"
#include "core/selection/selector.h"
#include "tests/fuzz/hostile_stream.h"

namespace lockstep::fuzz {
namespace {

TrackSelection take_selection(Reader& script) {
  const auto choice = script.take<std::uint8_t>();
  TrackSelection selection{.program = static_cast<std::uint16_t>(choice % 5)};
  if (choice % 3 == 0 || selection.program == 0) selection.audio = {choice < 128 ? "und" : "eng"};
  return selection;
}

void check_rewriting(Reader& script, const TrackSelection& selection) {
  const Bytes section = take_section(script, 2);
  const std::optional<ChosenProgram> chosen = ChosenProgram::of(section, selection);
  if (!chosen) return;
  require(chosen->pmt.size() <= section.size(), "a table does not grow");
  require(ts::section_crc(chosen->pmt) == 0, "a table has its CRC");
  const std::optional<ChosenProgram> again = ChosenProgram::of(chosen->pmt, selection);
  require(again && again->pmt == chosen->pmt && again->left_out.empty(), "it lists what is chosen");
}

void select_from(Reader script) {
  TrackSelection selection = take_selection(script);
  check_rewriting(script, selection);
  HostileStream stream(script);
  Openings openings;
  Selector leaving;
  Selector nulling;
  Frame frame;
  for (int steps = 0; steps < 100 && !script.rest().empty(); ++steps) {
    const auto action = script.take<std::uint8_t>() % 32;
    if (action == 0) selection = take_selection(script);
    frame.number += action == 1 ? 2 : 1;
    frame.capture += action == 2 ? 1s : 20ms;
    frame.bytes = stream.next();
    frame.opening = openings.add(frame.bytes, true);
    if (action == 3) damage_packet(script, frame.opening);
    if (action > 12) frame.opening.clear();
    const FramePtr less = leaving.select(frame, selection, Selector::Rest::kLeftOut);
    const FramePtr same = nulling.select(frame, selection, Selector::Rest::kMadeNull);
    require(!less == !same, "both withhold the same frames");
    if (!same || frame.bytes.empty()) continue;
    require(same->bytes.size() == frame.bytes.size(), "null packets keep a frame's size");
    require(ts::is_whole_packets(less->bytes) && less->bytes.size() <= frame.bytes.size(),
            "what is left is packets");
  }
}

}  // namespace
}  // namespace lockstep::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, size_t size) {
  lockstep::fuzz::select_from(lockstep::Reader({data, size}));
  return 0;
}
