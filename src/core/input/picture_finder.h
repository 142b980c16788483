#pragma once

// Finds the pictures in what one leg brings, and watches that leg by itself as the framer watches
// the merged stream. Only its whole past tells a clip that loops from a sender that goes back.

#include <map>
#include <optional>

#include "core/input/chunk.h"
#include "core/ts/anchors.h"
#include "core/ts/repeat_guard.h"

namespace lockstep::io {

struct LegPicture {
  /// As ts::picture_hash() gives it.
  size_t hash = 0;
  std::optional<ts::Ticks> stamp;
  /// Its leg has been further, and has not come back here by way of a beginning.
  bool goes_back = false;
};

/// 0 unless both have stamps.
Duration time_between(const LegPicture& from, const LegPicture& to);

class PictureFinder {
 public:
  /// Takes each of the leg's chunks. Returns the last picture that starts in it.
  std::optional<LegPicture> add(const Chunk& chunk);

 private:
  ts::Anchors anchors_;
  std::map<ts::Pid, ts::RepeatGuard> guards_;
};

}  // namespace lockstep::io
