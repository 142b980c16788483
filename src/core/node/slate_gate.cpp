#include "core/node/slate_gate.h"

#include <utility>

#include "core/base/invariant.h"
#include "core/control/notice.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

/// A source that is in touch hears of a command within this of an edge.
constexpr Duration kTimeToHear = 1s;
/// One that has been silent for so long is not in touch.
constexpr Duration kOutOfTouch = 500ms;
/// The longest latency holds fewer, unless a stolen key signs the times.
constexpr size_t kMostKept = 2048;

}  // namespace

void SlateGate::note_command(FeedTime now, bool is_on, Duration source_silent) {
  while (!kept_.empty() && kept_.front()->deadline() < now) kept_.pop_front();
  if (!is_on) {
    on_since_.reset();
    held_by_.reset();
    return;
  }
  if (!on_since_ || now < *on_since_) {
    on_since_ = now;
    shuts_at_ = now + kTimeToHear;
  }
  if (source_silent > kOutOfTouch && now - source_silent < shuts_at_) shuts_at_ = *on_since_;
  ENSURE_IN_TESTS(shuts_at_ >= *on_since_ && shuts_at_ <= *on_since_ + kTimeToHear,
                  "the gate shuts within a second of the command");
}

bool SlateGate::note_date(LocalTime now, bool is_in_touch, std::optional<UtcTime> given) {
  // A host that has been frozen takes itself to be in touch.
  if (std::exchange(turned_at_, now) + kOutOfTouch < now || !is_in_touch) away_at_ = now;
  if (!given) shuts_on_.reset();
  const bool is_news = !std::exchange(knows_date_, given.has_value());
  if (!given || !is_news || now > away_at_ + kNotice) return false;
  shuts_on_ = *given + kTimeToHear;
  return true;
}

bool SlateGate::admits(const FramePtr& frame, const Beacon& beacon) {
  if ((!on_since_ && !shuts_on_) || beacon.slate == SlateState::kNoClip) return true;
  if (beacon.slate == SlateState::kHeld) held_by_ = std::max(held_by_, beacon.slate_by);
  // A source that knows of later decisions goes by a `slate off` that this edge has yet to hear of.
  // Any other has missed `slate on`.
  const bool follows_slate =
      held_by_ && beacon.slate_by > held_by_ && beacon.slate_until < frame->capture;
  const bool is_earlier = (!on_since_ || frame->capture <= shuts_at_) &&
                          (!shuts_on_ || frame->capture_utc <= *shuts_on_);
  if (is_earlier || follows_slate || is_slate(*frame)) return true;
  kept_.push_back(frame);
  if (kept_.size() > kMostKept) kept_.pop_front();
  return false;
}

std::vector<FramePtr> SlateGate::take_freed(const Beacon& beacon) {
  std::vector<FramePtr> freed;
  // A source that went on to show the slate has shown that the command was in force until then.
  for (; !on_since_ && !kept_.empty(); kept_.pop_front()) {
    if (beacon.slate_until < kept_.front()->capture) freed.push_back(kept_.front());
  }
  return freed;
}

}  // namespace lockstep
