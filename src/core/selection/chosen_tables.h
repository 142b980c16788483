#pragma once

// What a selection keeps of one program, and the tables that list only that.

#include "core/selection/track_selection.h"
#include "core/ts/tables.h"

namespace lockstep {

/// Those of a track of sound: two for dual mono, and "und" if it names none. Empty for any other
/// stream. One of a type that we do not know counts as sound if it names a language.
std::vector<std::string> languages_of(const ts::ProgramMap::Entry& entry);

struct ChosenProgram {
  /// Nothing unless `section` is a PMT that is in force.
  static std::optional<ChosenProgram> of(ByteView section, const TrackSelection& selection);

  /// It is never longer than the encoder's, and has its version.
  Bytes pmt;
  ts::Pid pcr_pid = ts::kNullPid;
  /// Streams, and the messages that unscramble them.
  std::vector<ts::Pid> kept;
  std::vector<ts::Pid> left_out;
  /// Of the sound that is kept.
  std::vector<std::string> languages;
};

/// A PMT that lists one entry of `section`, and none of the program's own descriptors.
Bytes pmt_of_one_stream(ByteView section, ts::Pid pcr_pid, const ts::ProgramMap::Entry& entry);

/// A PAT that lists `program` alone, or nothing. `section` is part of a PAT that is in force.
Bytes chosen_pat(ByteView section, std::optional<ts::ListedProgram> program);

}  // namespace lockstep
