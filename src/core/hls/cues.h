#pragma once

// Turns a feed's SCTE-35 cues into EXT-X-DATERANGE tags.
//
// A tag stands at the part in which its cue came, and is made from that cue and its segment alone,
// so every edge lists the same. For that reason the end of a break has an ID of its own: an edge
// may never have seen the start.

#include <map>

#include "core/hls/playlist.h"
#include "core/ts/tables.h"

namespace lockstep {

class CueReader {
 public:
  /// Takes frames in rising order; any may be missing. `segment` is the frame's, and gets its cues.
  void add(const Frame& frame, const Marks& marks, Segment& segment);

 private:
  void read_opening(ByteView opening);
  void follow_segment(const Marks& marks);
  void add_cue(ByteView section, const Marks& marks, Segment& segment) const;

  /// The main program's.
  std::map<ts::Pid, ts::SectionReader> readers_;
  /// Its video, or else its first sound.
  ts::Pid timed_pid_ = ts::kNullPid;
  std::optional<Marks> last_;
  /// Of the segment's first picture, which has the segment's date.
  std::optional<ts::Ticks> first_pts_;
  bool awaits_first_pts_ = false;
};

}  // namespace lockstep
