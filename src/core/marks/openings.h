#pragma once

// A frame starts with its picture, but a viewer that starts there must first know the tables, which
// came in some earlier frame, and perhaps only once. The source remembers them and signs them with
// the frame, so an edge serves the same bytes however lately it started.
//
// The repeated tables end on the counter of the last packet that the encoder sent on their PID, so
// that its next packet follows them. In HLS each is one packet (hls/player_tables.h), which makes
// it a duplicate of that last one. The standard allows one duplicate in a row, so tables that are
// old enough to have been repeated already are flagged as a discontinuity. So is a table that
// changes within the frame: it is no duplicate, and does not hold for the frame's first packets.

#include "core/marks/codec_headers.h"

namespace lockstep {

class Openings {
 public:
  /// Takes each frame of the input in turn, and returns the packets that belong in front of it.
  Bytes add(ByteView frame, bool keyframe);

 private:
  /// What the encoder has sent on the PID of one table.
  class Carriage {
   public:
    void begin_frame(std::optional<ts::Ticks> stamp);
    void add(const ts::Packet& packet);
    /// The table as it stands now. It is empty if there is none.
    void note_table(ByteView section);
    void append_repeat(Bytes& out, ts::Pid pid) const;

   private:
    Bytes section_;
    bool has_changed_in_frame_ = false;
    /// The last packet before this frame, and the last one in it. Either may be empty.
    Bytes before_;
    Bytes in_frame_;
    /// What the counter was before this frame, as the frame's own packets show if it has any.
    unsigned counter_ = 0;
    std::optional<ts::Ticks> frame_stamp_;
    std::optional<ts::Ticks> last_sent_;
    bool is_old_ = false;
  };

  ts::Tables tables_;
  Carriage pat_;
  Carriage pmt_;
  CodecHeaders codec_headers_;
};

}  // namespace lockstep
