#pragma once

#include "core/hls/opening_tables.h"
#include "core/hls/playlist.h"

namespace lockstep {

/// Turns the frames that an edge outputs into HLS parts and a playlist, by the source's marks.
/// A part is made only from all of its frames, so its bytes are the same at every edge, and
/// a segment is its parts joined. Whatever this edge missed is listed as a gap.
class Packager {
 public:
  struct WholePart {
    MediaName name;
    Bytes bytes;
  };
  struct Step {
    bool playlist_changed = false;
    /// The part that ended just before this frame.
    std::optional<WholePart> part;
  };

  /// Takes frames in rising order; any may be missing.
  Step add(const Frame& frame);

  [[nodiscard]] const Playlist& playlist() const { return playlist_; }
  /// What to put in front of the last frame, to start a continuous stream there.
  [[nodiscard]] Bytes stream_opening() const;

 private:
  struct OpenPart {
    Bytes bytes;
    FrameNumber last_frame = 0;
    bool whole = false;
    bool independent = false;
  };

  [[nodiscard]] bool in_last_segment(const Frame& frame, const Marks& marks) const;
  [[nodiscard]] bool follows_last_segment(const Frame& frame, const Marks& marks) const;
  std::optional<WholePart> end_part(const Frame& frame, const Marks& marks, size_t parts,
                                    Milliseconds end);
  void bridge_to(const Frame& frame, const Marks& marks);
  void open_part(const Frame& frame, const Marks& marks, const TablesMark& tables);
  void extend_part(const Frame& frame);

  Playlist playlist_;
  OpeningTables tables_;
  /// The next part of the last segment, unless that has ended.
  OpenPart part_;
};

}  // namespace lockstep
