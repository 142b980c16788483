#include "core/feed/hole_log.h"

#include <fmt/core.h>

#include <utility>

#include "core/marks/marks.h"

namespace lockstep {

void HoleLog::add(const Frame& frame, bool follows_gap) {
  // A gap beside it names other frames, so it does not stand for this hole.
  if (frame.traits.follows_hole) report(frame, std::nullopt);
  has_gap_ |= follows_gap || frame.traits.follows_hole;
  has_seam_ |= frame.traits.discontinuity;
  if (frame.bytes.size() < ts::kPacketBytes) return;
  const ts::Packet first(frame.bytes);
  if (!pace_.is_picture(first, frame.traits.keyframe)) return;

  const bool has_gap = std::exchange(has_gap_, false);
  const bool has_seam = std::exchange(has_seam_, false);
  const std::optional<FeedTime> last =
      std::exchange(last_capture_, is_slate(frame) ? std::nullopt : std::optional(frame.capture));
  const bool is_unlogged = last && last_capture_ && !has_gap;
  if (has_seam) {
    // Stamps say nothing across a seam, so only the time shows that there was room for a picture.
    const Duration step = pace_.period() ? ts::to_duration(*pace_.period()) : frame.traits.span;
    if (is_unlogged && frame.capture >= *last + (2 * step)) report(frame, std::nullopt);
    step_before_seam_ = pace_.period() ? std::optional(step) : std::nullopt;
    pace_ = {};
  } else if (const std::optional<Duration> step = std::exchange(step_before_seam_, std::nullopt)) {
    // The new run has no pace yet, so a slower one looks like a loss here, and is logged too.
    if (is_unlogged && frame.capture >= *last + (*step * 7 / 4)) report(frame, std::nullopt);
  }
  const std::int64_t skipped =
      pace_.add(first, LocalTime{frame.capture.time_since_epoch()}, place_++, has_gap).pictures;
  if (is_unlogged && skipped > 0) report(frame, skipped);
}

void HoleLog::report(const Frame& frame, std::optional<std::int64_t> pictures) {
  const std::string size = pictures ? std::to_string(*pictures) : "unknown";
  events_.report(
      {Severity::kInfo,
       "hole",
       fmt::format("pictures before frame {} were lost before the source, or never made; their "
                   "number is {}",
                   frame.number, size),
       {{"epoch", frame.epoch}, {"number", frame.number}, {"size", size}, {"cause", "unknown"}}});
}

}  // namespace lockstep
