#pragma once

// Turns the frames that an edge outputs into HLS parts and a playlist, by the source's marks.
//
// A part is made only from all of its frames, so its bytes are the same at every edge, and a
// segment is its parts joined. What this edge missed is listed as a gap, under the name that it has
// elsewhere. A frame names only its own segment and the one before, so after a longer hole the
// playlist starts again. No clock is read: a frame that is handed over late is as good as any.

#include "core/hls/cues.h"
#include "core/hls/player_tables.h"
#include "core/hls/playlist.h"

namespace lockstep {

class Packager {
 public:
  struct WholePart {
    MediaName name;
    Bytes bytes;
  };
  struct Step {
    bool playlist_changed = false;
    /// Those that ended just before this frame.
    std::vector<WholePart> parts;
  };

  /// Takes frames in rising order; any may be missing.
  Step add(const Frame& frame);
  /// No frame will follow. The open segment ends here, named apart from the one that others finish.
  Step finish();

  [[nodiscard]] const Playlist& playlist() const { return playlist_; }

 private:
  struct OpenPart {
    Bytes bytes;
    FrameNumber last_frame = 0;
    bool whole = false;
    bool independent = false;
    /// Another source may have other sound in it. If it has the same, the name is the same too.
    bool is_named_by_bytes = false;
    /// A hash of whatever in it another source may have otherwise; 0 if there is nothing.
    std::uint32_t variant = 0;
  };

  struct LastFrame {
    Epoch epoch = 0;
    FrameNumber number = 0;
    FeedTime capture{};
    std::uint32_t stamp = 0;
    /// Between the last two frames that followed each other.
    StreamTime step{};
    Marks marks;
    std::uint64_t digest = 0;
  };

  std::optional<Marks> follow(const Frame& frame);
  Marks mend(const Frame& frame, const Marks& given, StreamTime step);
  [[nodiscard]] bool changes_bytes_in_part(const Frame& frame, const Marks& marks) const;
  [[nodiscard]] bool in_last_segment(const Marks& marks) const;
  [[nodiscard]] bool follows_last_segment(const Marks& marks) const;
  std::vector<WholePart> end_parts(const Frame& frame, const Marks& marks, StreamTime end);
  std::vector<WholePart> end_segment(const Frame& frame, const Marks& marks);
  void start_again(const Frame& frame, const Marks& marks);
  void open_part(const Frame& frame, const Marks& marks);
  void extend_part(const Frame& frame, const Marks& marks);

  Playlist playlist_;
  /// The next part of the last segment, unless that has ended.
  OpenPart part_;
  PlayerTables tables_;
  CueReader cues_;
  /// Names the last segment apart if another source may have opened it otherwise; 0 if none may.
  std::uint32_t opening_variant_ = 0;
  std::optional<LastFrame> last_;
  /// The last frame's source did not know where its segment began, or had begun it otherwise.
  bool is_mending_ = false;
  /// Whether players may be waiting for this playlist to go on.
  bool has_been_ready_ = false;
  /// Since it last listed a frame, this edge has missed some that the source had.
  bool has_missed_ = true;
};

}  // namespace lockstep
