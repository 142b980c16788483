#pragma once

// The languages that a player can choose among. It plays the first from the feed's own segments.
// HLS wants each of the others in segments of its own, which are cut from those.

#include <string>

#include "core/ts/tables.h"

namespace lockstep {

struct SoundTrack {
  /// Its language, and a number after any but the first of that language, as "eng-2".
  std::string name;
  /// As ISO 639-2 spells it.
  std::string language;
  ts::Pid pid = 0;
  ts::Pid pmt_pid = 0;
  ts::Pid pcr_pid = 0;
  /// Sections that list it alone. Each fits in a packet.
  Bytes pat;
  Bytes pmt;
};

/// Browsers play the first track of AAC or MPEG audio, and only some play AC-3.
std::optional<ts::Stream> usual_sound_of(const ts::Program& program);

/// That one, and then the others of its codec. Empty if there is no other.
std::vector<SoundTrack> sound_tracks_of(const ts::Tables& tables);

/// Cuts one track from each part in turn. A segment's tracks are those of its opening, so one whose
/// PID a later PMT gives to another language is silent until the next segment.
class SoundCutter {
 public:
  /// `part` has one whole table in each packet of a table's PID (player_tables.h).
  Bytes cut(ByteView part, const SoundTrack& track);

 private:
  bool has_lost_pid_ = false;
};

}  // namespace lockstep
