#pragma once

// Thousands of viewers are sent the same bytes. So each response is made once, as its frame is
// played, and the serving threads only look it up.

#include <map>

#include "app/viewers/responses.h"
#include "core/hls/packager.h"

namespace lockstep {

/// Every HLS response of one moment, ready to send. Threads share it, so it never changes.
struct Catalog {
  struct Media {
    std::shared_ptr<const CacheableResponse> responses;
    /// Of a part, for its segment to share; empty for a segment.
    Piece body;
    /// By Cataloguer's count of the feed that it has listed.
    Duration finished{};
  };

  LocalTime made_at{};
  Playlist playlist;
  /// Empty unless the playlist is ready. The answer to a blocking reload may be cached longer.
  PlaylistResponses newest;
  PlaylistResponses reloaded;
  std::map<MediaName, Media> media;

  /// Of the listed segment that has the highest rate.
  [[nodiscard]] std::uint64_t peak_bps() const;
};

/// A frame as continuous streams get it.
struct StreamFrame {
  /// Empty if streams do without this frame.
  Piece bytes;
  /// Set if a stream can start here: what must come before the frame.
  std::optional<Piece> opening;
};

/// Prepares, once, everything that viewers will be sent of each frame.
class Cataloguer {
 public:
  struct Prepared {
    StreamFrame frame;
    /// Null if the last one still holds.
    std::shared_ptr<const Catalog> catalog;
  };

  /// Throws std::bad_alloc if memory runs out.
  Prepared add(const Frame& frame);

  [[nodiscard]] bool has_playlist() const { return has_playlist_; }

 private:
  StreamFrame stream_frame(const Frame& frame);
  void add_part(const Packager::WholePart& part);
  void add_segment(const Segment& segment);
  void forget_old_media();
  [[nodiscard]] std::shared_ptr<const Catalog> catalog() const;

  Packager packager_;
  bool has_playlist_ = false;
  /// The frame that would follow the last one streamed.
  std::pair<Epoch, FrameNumber> next_in_stream_;
  std::optional<FeedTime> last_stream_start_;
  Bytes newest_opening_;
  std::map<MediaName, Catalog::Media> media_;
  /// Media age by this and not by the clock, since the playlist stands still in a pause.
  Duration listed_{};
  size_t part_bytes_ = 0;
  // Apart, so that consecutive frames lie side by side.
  PieceStore frames_;
  PieceStore parts_;
};

}  // namespace lockstep
