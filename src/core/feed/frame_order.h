#pragma once

// How the frames of two epochs follow one another at an edge, whatever their numbers.
//
// A source signs how each frame joins on: its run, its position in that run (`stamp`), and the
// frame that came just before it in the input. Frames of one run compare by position, and a change
// of run is a cut.
//
// A source cannot always know what edges have had, since it may have started later, or been parted
// from the source that they followed. So an edge remembers the pictures that it has released. An
// epoch that brings one of them again is placed by it, and its positions then compare too.

#include <deque>
#include <map>
#include <optional>

#include "core/marks/marks.h"

namespace lockstep {

/// How a frame stands to an earlier one.
enum class Step : std::uint8_t {
  /// It shows the same picture, or one before it.
  kBack,
  kOnward,
  /// Nothing shows that a decoder can follow the one with the other.
  kCut,
};

class FrameOrder {
 public:
  using Frames = std::map<FrameNumber, FramePtr>;

  /// How many pictures may lie between two frames.
  struct Between {
    FrameNumber least = 0;
    FrameNumber most = 0;
  };

  /// Frames come well before they are due, so one that places its epoch also tells of those before
  /// it. `waiting` are the frames that have come and are yet to be released.
  void note_arrival(const Frame& frame, const Frames& waiting);
  void note_released(const FramePtr& frame, const Frames& waiting);
  void forget_pictures() { pictures_.clear(); }

  /// Both frames must have been noted, and `to` has the higher number.
  [[nodiscard]] Step step(const Frame& from, const Frame& to) const;
  /// From the last frame released to one of a later epoch.
  [[nodiscard]] Between pictures_before(const Frame& frame) const;
  /// Whether the pictures that it repeats may as well be a clip that has begun again.
  [[nodiscard]] bool may_be_replay(const Frame& frame) const;

 private:
  struct Position {
    std::uint32_t stamp = 0;
    /// Orders frames with one stamp, as those of a scrambled feed are between two PCRs.
    FrameNumber number = 0;
  };
  struct Picture {
    std::uint64_t hash = 0;
    Position position;
    /// Since the encoder's time stamps last fell back, or this edge began to play.
    Duration since_restart{};
  };
  /// Where an epoch lies among the others.
  struct Place {
    RunId run{};
    /// Epochs with the same one compare.
    Epoch origin = 0;
    /// Added to its frames' own.
    Position shift;
    /// The first of its frames that had been released before.
    std::optional<std::pair<FrameNumber, std::uint64_t>> first_repeat;
    /// It has come to that picture again, so it is a loop, and its repeats place nothing.
    bool loops = false;
    bool may_be_replay = false;
  };

  [[nodiscard]] std::optional<std::uint64_t> hash_of(const Frame& frame) const;
  [[nodiscard]] Place place_by_run(const Frame& frame) const;
  [[nodiscard]] Place place_of(const Frame& frame) const;
  [[nodiscard]] Position position_of(const Frame& frame) const;
  /// Nothing at a cut.
  [[nodiscard]] std::optional<StreamTime> distance(const Frame& from, const Frame& to) const;
  /// A feed that loops has every picture again in its next round.
  [[nodiscard]] bool is_looping() const;
  void place_at(const Frame& frame, Epoch origin, Position position);
  void place_by_repeat(const Frame& frame, const Picture& picture);

  std::map<Epoch, Place> places_;
  /// Those released since the last cut.
  std::deque<Picture> pictures_;
  /// The content hashes of waiting keyframes, by their digests. They are made on arrival, in the
  /// feed's job, since all feeds' frames are released on one thread.
  std::map<decltype(Frame::digest), std::uint64_t> keyframes_;
  FramePtr last_;
  /// The encoder's stamp of the last of them that had one.
  std::optional<std::int64_t> last_stamp_;
  Duration since_restart_{};
  bool has_seen_restart_ = false;
  /// The least step between two pictures since the last discontinuity.
  std::optional<StreamTime> period_;
  /// The last frame to arrive at which time stamps start afresh, even if its number was used.
  std::optional<Frame> restart_;
};

}  // namespace lockstep
