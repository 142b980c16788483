#include "core/ts/repeat_guard.h"

#include <algorithm>
#include <utility>

#include "core/ts/picture_stamp.h"
#include "core/ts/stream_clock.h"

namespace lockstep::ts {
namespace {

/// How far an encoder's stamps can run ahead of the time that passes.
constexpr Duration kMostAhead = 1s;
/// A sender that starts again may lose this much while it connects.
constexpr Duration kOpening = 500ms;
/// A packet's payload beside a PCR.
constexpr size_t kNamingBytes = 176;

}  // namespace

size_t picture_hash(const Packet& start) {
  return hash_of(start.payload().first(std::min(kNamingBytes, start.payload().size())));
}

bool RepeatGuard::admits(LocalTime arrived, const Packet& packet, Pid pid) {
  if (pid != kNullPid && pid != pid_) {
    *this = {};
    pid_ = pid;
  }
  const PesStart start = pes_start(packet).value_or(PesStart{});
  const std::optional<Ticks> stamp = start.dts;
  for (std::deque<Picture>* pictures : {&recent_, &former_}) {
    while (!pictures->empty() &&
           (pictures->front().arrived < arrived - kMemory || pictures->size() > kMostRemembered)) {
      pictures->pop_front();
    }
  }
  // Pictures on the old PID may never come again.
  is_dropping_ &=
      !recent_.empty() && (packet.pid() == pid_ || !start.is_video() || pids_[packet.pid()]);
  if (start.is_video()) pids_[packet.pid()] = true;
  if (packet.pid() != pid_ || !stamp || packet.has_error()) return !is_dropping_;

  Picture picture{arrived, *stamp, picture_hash(packet), start.pts == stamp};
  Verdict verdict = judge(picture);
  if (std::exchange(has_returned_, false) &&
      (verdict == Verdict::kBehind || verdict == Verdict::kInFormerRun))
    verdict = Verdict::kStartsAfresh;
  is_in_former_run_ = verdict == Verdict::kInFormerRun;
  is_dropping_ = verdict == Verdict::kBehind || is_in_former_run_;
  if (is_dropping_) return false;
  if (verdict == Verdict::kStartsAfresh) start_afresh(*stamp);
  if (verdict == Verdict::kLoops) {
    recent_.clear();
    loops_ = true;
  }
  picture.opens_run = verdict != Verdict::kNext;
  recent_.push_back(picture);
  has_break_ = false;
  return true;
}

void RepeatGuard::start_afresh(Ticks stamp) {
  for (const Picture& picture : std::exchange(recent_, {})) {
    if (!picture.opens_run && !loops_) former_.push_back(picture);
  }
  first_stamp_ = stamp;
  loops_ = false;
}

bool RepeatGuard::opens_round(const Picture& picture) const {
  // A slow copy comes to the encoder's restart in its turn.
  if (is_in_former_run_) return false;
  const Duration into_run = to_duration(ticks_between(first_stamp_, picture.stamp));
  const Duration step = to_duration(ticks_between(recent_.back().stamp, picture.stamp));
  return into_run == 0s || (loops_ && !is_dropping_ && step < -kOpening && into_run > 0s &&
                            into_run < picture.arrived - recent_.back().arrived + kOpening);
}

RepeatGuard::Verdict RepeatGuard::judge(const Picture& picture) const {
  if (recent_.empty()) return Verdict::kStartsAfresh;
  const Ticks ticks = ticks_between(recent_.back().stamp, picture.stamp);
  const Duration step = to_duration(ticks);
  const bool has_passed = std::ranges::count(recent_, picture.hash, &Picture::hash) > 0;
  // A muxer may send a packet twice, or never move its stamps.
  if (step == 0s)
    return has_passed && (has_break_ || is_dropping_) ? Verdict::kBehind : Verdict::kNext;
  const bool may_be_b_frame = picture.may_be_pts && !has_break_ && recent_.size() > 1;
  const Ticks step_before =
      may_be_b_frame ? ticks_between(recent_.end()[-2].stamp, recent_.back().stamp) : 0;
  const bool goes_on =
      !has_passed && (is_dropping_ ? step > 0s : is_reordering(ticks, step_before));
  if (goes_on && step <= picture.arrived - recent_.back().arrived + kMostAhead)
    return Verdict::kNext;
  // A slow copy may still be in the run before the encoder's restart.
  if (picture.stamp != first_stamp_ &&
      std::ranges::count(former_, picture.hash, &Picture::hash) > 0)
    return Verdict::kInFormerRun;
  if (goes_on) return Verdict::kLeaps;
  if (has_passed && opens_round(picture)) return Verdict::kLoops;
  return has_passed || lacks(picture.stamp) ? Verdict::kBehind : Verdict::kStartsAfresh;
}

bool RepeatGuard::lacks(Ticks stamp) const {
  std::optional<Ticks> period;
  std::optional<Ticks> step_across;
  for (size_t at = 1; at < recent_.size(); ++at) {
    const Ticks step = ticks_between(recent_[at - 1].stamp, recent_[at].stamp);
    const Ticks into = ticks_between(recent_[at - 1].stamp, stamp);
    if (step > 0) period = std::min(step, period.value_or(step));
    // Stamps that leap further than any copy can be ahead began afresh, and left no pictures out.
    const bool is_hole =
        to_duration(step) < recent_[at].arrived - recent_[at - 1].arrived + kMemory;
    if (is_hole && into > 0 && into < step) step_across = step;
  }
  return step_across && !is_one_picture(step_across, period);
}

}  // namespace lockstep::ts
