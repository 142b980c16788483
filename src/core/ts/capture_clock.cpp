#include "core/ts/capture_clock.h"

#include <algorithm>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr Duration kPerfectFit = 300us;
constexpr Ticks kLongestDatagram = kTicksPerSecond * 45 / 1000;
/// Between these delays, stamps that keep no time are given up: they would hide nothing.
constexpr Duration kLate = 75ms;
constexpr Duration kHopelesslyLate = 125ms;

constexpr size_t kMostWaiting = 4096;
/// A sender that gains less on its stamps during the wait has kept pace.
constexpr Duration kLeastGain = 10ms;
constexpr Duration kLongestField = 20ms;
constexpr Duration kShortestQuiet = 10ms;
constexpr Duration kLongestQuiet = 100ms;
/// One that has gained more than the latency has room for may only be pausing.
constexpr Duration kQuietAfterBacklog = 250ms;
constexpr Duration kLongestWaitInBacklog = 800ms;
/// Stamps that run fast for longer are wrong, and a feed must not stay dark for that.
constexpr Duration kLongestOpening = 20s;
/// Overdue at any latency.
constexpr Duration kOldest = 20s;

}  // namespace

void CaptureClock::add(LocalTime now, LocalTime arrived, const Stamps& stamps) {
  Frame frame{.seen = now,
              .arrived = arrived,
              .follows_pause = arrived > std::exchange(last_arrival_, arrived) + kMostJitter};
  if (stamps.dts) frame.dts = by_dts_.add(arrived, *stamps.dts);
  // A datagram leaves when it is full, so its last packet is the one that keeps time.
  const Ticks rest = std::min(stamps.rest_of_datagram, kLongestDatagram);
  if (stamps.pcr) frame.pcr = by_pcr_.add(arrived, *stamps.pcr + rest);
  frame.rest_of_datagram = to_duration(rest);
  choose_timeline(stamps.constant_rate);
  if (follows_pcr_ && !frame.pcr) frame.dts.reset();
  waiting_.push_back(frame);
  if (frame.is_stamped()) {
    has_moved_ |= fit_of(frame).has_stepped();
    follow_opening(frame);
    waiting_.back().is_of_opening = is_backlog_in_doubt();
    if (!opening_) habit_.add(arrived, lateness(frame));
  }
  advance(now);
}

void CaptureClock::add_lost(LocalTime now, LocalTime time) {
  waiting_.push_back({.seen = now, .arrived = time + held_for_});
  advance(now);
}

void CaptureClock::follow_opening(const Frame& frame) {
  if (std::exchange(expects_opening_, false)) opening_ = {frame, frame};
  if (!opening_) return;
  // Stamps that name the wrong frame rate, such as 25 for 30, gain a fifth for good.
  if (least_lateness(opening_->gained) > std::max(kLeastGain, shortest_wait() * 3 / 10))
    opening_->gained = frame;
  if (frame.arrived >= opening_->gained.arrived + quiet_to_end_opening() ||
      frame.arrived > opening_->first.arrived + kLongestOpening)
    end_opening();
}

Duration CaptureClock::quiet_to_end_opening() const {
  return least_lateness(opening_.value().first) > room() ? kQuietAfterBacklog : shortest_wait();
}

void CaptureClock::end_opening() {
  const auto [first, gained] = std::exchange(opening_, std::nullopt).value();
  const bool has_paused = last_arrival_ < gained.arrived + kMostJitter;
  habit_.note_opening(gained.arrived, least_lateness(first), has_paused);
  // So few frames do not show which timeline fits, or which of them are second fields.
  if (may_have_backlog_ && least_lateness(first) <= kLongestField) go_by_arrivals();
}

void CaptureClock::advance(LocalTime now) {
  if (opening_ && now >= opening_->gained.seen + quiet_to_end_opening()) end_opening();
  while (!waiting_.empty() && (now >= first_waits_until() || waiting_.size() > kMostWaiting))
    date_first();
}

LocalTime CaptureClock::next_wake() const {
  if (waiting_.empty()) return kNever;
  return std::min(first_waits_until(),
                  opening_ ? opening_->gained.seen + quiet_to_end_opening() : kNever);
}

LocalTime CaptureClock::first_waits_until() const {
  if (!slack_) return kLongAgo;
  if (is_backlog_in_doubt()) return waiting_.front().seen + kLongestWaitInBacklog;
  // Times only rise, so a frame without a stamp must not get ahead of a backlog that follows it.
  const auto frame = std::ranges::find_if(waiting_, &Frame::is_stamped);
  if (frame == waiting_.end())
    return waiting_.front().follows_pause ? waiting_.front().seen + shortest_wait() : kLongAgo;
  const std::optional<LocalTime> moves_at =
      fit_of(*frame).moves_at(goes_by_pcr(*frame) ? *frame->pcr : frame->dts.value());
  const Duration wait = std::min(*slack_, kLongestWaitForPace);
  if (!moves_at || *moves_at > frame->arrived + wait) return kLongAgo;
  // The wait must not cost a frame that is in time on the old line.
  const Duration left = *slack_ - lateness(*frame);
  return left < 0s ? frame->seen + wait : frame->arrived + std::min(wait, left);
}

void CaptureClock::date_first() {
  const Frame frame = waiting_.front();
  LocalTime time = time_of(frame);
  if (frame.is_stamped()) {
    held_for_ = frame.arrived - time > kMostJitter ? frame.arrived - time : 0s;
  } else if (const auto next = std::ranges::find_if(waiting_, &Frame::is_stamped);
             next != waiting_.end()) {
    time = std::min(time, time_of(*next));
  }
  waiting_.pop_front();
  // A backlog may reach back to before the last sender's end, and its frames would play late.
  const bool is_overtaken =
      frame.is_of_opening && time < last_ - kMostJitter && frame.arrived - time > room();
  before_last_ = std::exchange(last_, std::max(time, last_ + 1us));
  dates_.push_back({.capture = last_,
                    .is_unknown = is_backlog_in_doubt() || is_overtaken,
                    .moves_line = std::exchange(has_moved_, false)});
}

std::optional<CaptureClock::Date> CaptureClock::take() {
  if (dates_.empty()) return std::nullopt;
  const Date date = dates_.front();
  dates_.pop_front();
  return date;
}

Duration CaptureClock::least_lateness(const Frame& frame) const {
  return frame.arrived - std::max(frame.dts ? by_dts_.at(*frame.dts) : kLongAgo,
                                  frame.pcr ? by_pcr_.at(*frame.pcr) : kLongAgo);
}

Duration CaptureClock::lateness(const Frame& frame) const {
  const bool by_pcr = goes_by_pcr(frame);
  const TimelineFit& fit = fit_of(frame);
  if (fit.settled() && (!by_pcr || follows_pcr_ || !by_dts_.settled())) {
    const Duration late =
        std::max<Duration>(frame.arrived - fit.at(by_pcr ? *frame.pcr : frame.dts.value()), 0s);
    // A thin stream may only seem to have a constant rate, so this must not pass for a hold-up.
    const Duration rest = by_pcr ? frame.rest_of_datagram : 0s;
    return late + std::min(rest, std::chrono::abs(late - kMostJitter));
  }
  // A timeline that is not known to fit shows only a hold-up.
  const Duration least = least_lateness(frame);
  return least > kMostJitter || (!fit.settled() && habit_.has_been_behind()) ? least : 0s;
}

Duration CaptureClock::room() const { return std::max(slack_.value_or(0s), kMostJitter); }

// The rest of the slack stays for repair.
Duration CaptureClock::room_for_habit() const { return std::max(room() * 2 / 5, kMostJitter); }

Duration CaptureClock::shortest_wait() const {
  return std::clamp(room() / 8, kShortestQuiet, kLongestQuiet);
}

LocalTime CaptureClock::time_of(const Frame& frame) const {
  if (!frame.is_stamped()) return frame.arrived - (frame.follows_pause ? 0s : held_for_);
  const Duration late = std::min(lateness(frame), kOldest);
  if (fit_of(frame).is_astray()) {
    const double share = to_seconds(kHopelesslyLate - late) / to_seconds(kHopelesslyLate - kLate);
    return frame.arrived -
           std::min(late, from_seconds(to_seconds(kMostJitter) * std::clamp(share, 0.0, 1.0)));
  }
  const Duration beyond_room = std::min(late, habit_.usual()) - room_for_habit();
  return frame.arrived - late + std::max<Duration>(beyond_room, 0s);
}

LocalTime CaptureClock::time_of_last(size_t place) const {
  if (place > waiting_.size()) return place == waiting_.size() + 1 ? last_ : before_last_;
  return std::max(time_of(waiting_[waiting_.size() - place]), last_);
}

void CaptureClock::choose_timeline(bool constant_rate) {
  // Paced output keeps a constant-rate stream's PCR timing only if captures follow the PCR, so
  // there the PCR gets the benefit of the doubt.
  const Duration doubt = constant_rate ? std::min<Duration>(by_dts_.misfit(), 4ms) : 0ms;
  const Duration dts_misfit = by_dts_.misfit() + doubt;
  const bool dts_is_perfect = by_dts_.settled() && by_dts_.misfit() < kPerfectFit;
  // It takes a clear lead to change sides, as each change is a step in the captures.
  const bool pcr_wins =
      follows_pcr_ ? by_pcr_.misfit() * 3 <= dts_misfit * 4 : by_pcr_.misfit() * 4 < dts_misfit * 3;
  follows_pcr_ = by_pcr_.settled() && !dts_is_perfect && pcr_wins;
}

void CaptureClock::cross_seam(LocalTime arrived, const Stamps& stamps) {
  std::optional<LocalTime> due;
  if (stamps.pcr) due = by_pcr_.predict(*stamps.pcr);
  if (stamps.dts) due = by_dts_.predict(*stamps.dts);
  // A sender that has had no room for all of its backlog leaps from that to the present.
  if (!due || (!is_backlog_in_doubt() && *due >= arrived - kMostJitter)) restart();
}

void CaptureClock::restart(bool may_have_backlog) {
  if (opening_ && least_lateness(opening_->first) <= room()) end_opening();
  while (std::ranges::any_of(waiting_, &Frame::is_stamped)) date_first();
  by_dts_ = {};
  by_pcr_ = {};
  follows_pcr_ = false;
  habit_ = {};
  held_for_ = {};
  last_arrival_ = kLongAgo;
  opening_.reset();
  expects_opening_ = true;
  may_have_backlog_ = may_have_backlog;
}

void CaptureClock::go_by_arrivals() {
  for (Frame& frame : waiting_) frame = {.seen = frame.seen, .arrived = frame.arrived};
}

void CaptureClock::forget_arrivals() {
  go_by_arrivals();
  restart(/*may_have_backlog=*/false);
}

}  // namespace lockstep::ts
