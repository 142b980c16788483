#include "core/marks/openings.h"

#include "core/base/codec.h"

namespace lockstep {

Bytes Openings::add(ByteView frame, bool keyframe) {
  // With the counters of the last ones sent, the repeats are duplicates, which the standard allows.
  Counters counters = newest_;
  ts::for_each_packet(frame, [this](const ts::Packet& packet) {
    tables_.add(packet);
    if (!packet.starts_unit()) return;
    const ts::Program* program = tables_.main_program();
    if (packet.pid() == ts::kPatPid) newest_.pat = packet.counter();
    if (program != nullptr && packet.pid() == program->pmt_pid) newest_.pmt = packet.counter();
  });

  Bytes opening;
  if (const ts::Program* program = tables_.main_program()) {
    ts::append_section(opening, ts::kPatPid, counters.pat, tables_.pat());
    ts::append_section(opening, program->pmt_pid, counters.pmt, program->pmt);
    if (const std::optional<ts::Stream> video = program->video()) {
      Writer(opening).raw(codec_headers_.add(frame, keyframe, *video));
    }
  }
  return opening;
}

}  // namespace lockstep
