#pragma once

#include "core/ts/tables.h"

namespace lockstep::ts {

/// Keeps a stream's last PAT and its main program's PMT, to open a cut to that stream with.
class LastTables {
 public:
  /// The stream's next whole packets.
  void add(ByteView packets) {
    for_each_packet(packets, [this](const Packet& packet) {
      if (tables_.add(packet) && tables_.main_program() != nullptr)
        pmt_pid_ = tables_.main_program()->pmt_pid;
      if (!packet.starts_unit()) return;
      if (packet.pid() == kPatPid) pat_counter_ = packet.counter();
      if (packet.pid() == pmt_pid_) pmt_counter_ = packet.counter();
    });
  }

  /// With the counters that they had, so that the stream's next ones follow. Empty if they have yet
  /// to come.
  [[nodiscard]] Bytes packets() const {
    const Program* program = tables_.main_program();
    if (program == nullptr) return {};
    Bytes packets;
    unsigned counter = pat_counter_;
    append_section(packets, kPatPid, counter, tables_.pat_of(*program));
    counter = pmt_counter_;
    append_section(packets, program->pmt_pid, counter, program->pmt);
    return packets;
  }

 private:
  Tables tables_;
  Pid pmt_pid_ = kNullPid;
  // Those of their last first packets.
  unsigned pat_counter_ = 0;
  unsigned pmt_counter_ = 0;
};

}  // namespace lockstep::ts
