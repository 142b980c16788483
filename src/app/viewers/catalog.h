#pragma once

// Thousands of viewers are sent the same bytes. So each response is made once, as its frame is
// played, and the serving threads only look it up.

#include <map>

#include "app/viewers/responses.h"
#include "core/hls/description.h"
#include "core/hls/packager.h"
#include "core/hls/stream_gate.h"

namespace lockstep {

inline constexpr int kTargetsToHold = 3;
/// An edge that plays again needs a keyframe, a whole segment and a part before it has a playlist.
inline constexpr int kTargetsToStartAgain = 2;

/// Whether a playlist reaches as far back as other edges' players may be.
enum class PlaylistReach : std::uint8_t { kNotYet, kFull, kNotAgainYet };

/// Every HLS response of one moment, ready to send. Threads share it, so it never changes.
struct Catalog {
  struct Version {
    CacheableResponse responses;
    /// Of a part, for its segment to share; empty for a segment.
    Piece body;
  };
  /// By the name of the sound track that it has alone. The whole has no name.
  using Versions = std::map<std::string, Version, std::less<>>;
  struct Media {
    std::shared_ptr<const Versions> versions;
    size_t bytes = 0;
    /// By Cataloguer's count of the feed that it has listed.
    Duration finished{};
  };

  LocalTime made_at{};
  FeedDescription description;
  Playlist playlist;
  /// The edge has no whole segment yet, so the playlist opens with a gap in place of one.
  bool is_early = false;
  /// Of the playlist that is being made, which need not be this one yet.
  PlaylistReach reach = PlaylistReach::kNotYet;
  /// Empty unless the playlist is ready. The answer to a blocking reload may be cached longer.
  PlaylistResponses newest;
  PlaylistResponses reloaded;
  PlaylistResponses without_parts;
  std::map<MediaName, Media> media;

  /// Null if it has no such part or segment.
  [[nodiscard]] const ReadyResponse* find(const MediaName& name, std::string_view sound,
                                          Sharing sharing) const;
  /// After this, an edge that is making its playlist anew refuses to serve this one.
  [[nodiscard]] LocalTime outrun_at() const {
    if (reach == PlaylistReach::kFull) return kNever;
    return made_at + ((kTargetsToHold + kTargetsToStartAgain) * playlist.target);
  }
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
  /// Likewise, when no frame will follow.
  Prepared finish();

  [[nodiscard]] bool has_playlist() const { return newest_->reach != PlaylistReach::kNotYet; }
  [[nodiscard]] LocalTime serves_playlist_until() const {
    return has_playlist() ? newest_->outrun_at() : kLongAgo;
  }
  [[nodiscard]] size_t kept_bytes() const { return part_bytes_; }

 private:
  StreamFrame stream_frame(const Frame& frame);
  Catalog::Version store(ByteView part);
  void add_part(const Packager::WholePart& part);
  void add_segment(const Segment& segment);
  void forget_old_media();
  [[nodiscard]] std::shared_ptr<const Catalog> catalog() const;
  [[nodiscard]] PlaylistReach reach() const;

  Packager packager_;
  Describer describer_;
  /// One for each of its sound tracks.
  std::vector<SoundCutter> cutters_;
  bool has_playlist_ = false;
  std::optional<FeedTime> first_ready_;
  /// On a line that keeps failing the playlist never gets long, and viewers must not wait for that.
  bool is_new_ = true;
  std::shared_ptr<const Catalog> newest_ = std::make_shared<const Catalog>();
  StreamGate gate_;
  std::map<MediaName, Catalog::Media> media_;
  /// Media age by this and not by the clock, since the playlist stands still in a pause.
  Duration listed_{};
  size_t part_bytes_ = 0;
  // Apart, so that consecutive frames lie side by side.
  PieceStore frames_;
  PieceStore parts_;
};

}  // namespace lockstep
