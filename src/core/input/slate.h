#pragma once

// A feed's slate: a short clip, played as an encoder would send it that never stops. Its time
// stamps and counters run on from round to round, so a loop is no break to the source or to a
// decoder (journal/slate-key.md).

#include <map>
#include <memory>
#include <vector>

#include "core/base/frame.h"
#include "core/ts/packet.h"

namespace lockstep::io {

struct SlateClip {
  /// A source holds each feed's clip in memory.
  static constexpr size_t kMostBytes = size_t{64} << 20U;

  /// A picture, with all that follows it up to the next.
  struct Picture {
    /// From the first picture's DTS.
    ts::Ticks at = 0;
    Bytes packets;
    bool keyframe = false;

    bool operator==(const Picture&) const = default;
  };

  /// Takes a file from its first keyframe on. Throws std::runtime_error, which says what is wrong.
  static SlateClip of(ByteView file);

  bool operator==(const SlateClip&) const = default;

  /// The PAT and PMT, which open each round.
  Bytes tables;
  std::vector<Picture> pictures;
  ts::Ticks first_dts = 0;
  ts::Ticks length = 0;
};

class SlatePlayer {
 public:
  struct Played {
    LocalTime capture;
    Bytes bytes;
    FrameTraits traits;
  };

  SlatePlayer(std::shared_ptr<const SlateClip> clip, LocalTime start)
      : clip_(std::move(clip)), start_(start) {}

  /// The next frame. The first has only the tables, and each later one a picture.
  Played take();
  [[nodiscard]] LocalTime next_capture() const;
  void resume_at(LocalTime capture) { start_ += capture - next_capture(); }

 private:
  /// Spreads the packets' PCRs over that span of the round.
  void append(Bytes& out, ByteView packets, ts::Ticks from, ts::Ticks to);

  std::shared_ptr<const SlateClip> clip_;
  LocalTime start_;
  /// The length of the rounds that are over.
  ts::Ticks played_ = 0;
  size_t next_ = 0;
  std::map<ts::Pid, unsigned> counters_;
};

}  // namespace lockstep::io
