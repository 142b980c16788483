#include "core/feed/gap_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr Duration kLongestUnlogged = 500ms;
constexpr size_t kMaxEpochs = 8;
constexpr size_t kMaxRecentGaps = 64;

}  // namespace

void GapLog::start_from(FrameNumber number) {
  flush();
  next_ = std::max(next_, number);
}

void GapLog::forget() {
  flush();
  epochs_.clear();
  recent_.clear();
  last_played_.reset();
  next_ = 0;
}

void GapLog::begin_epoch(Epoch epoch, FrameNumber first) {
  epochs_.erase(epochs_.lower_bound(first), epochs_.end());
  epochs_[first] = epoch;
  if (epochs_.size() > kMaxEpochs) epochs_.erase(epochs_.begin());
}

void GapLog::note_played(FrameNumber number) {
  flush();
  next_ = number + 1;
  last_played_ = number;
}

void GapLog::skip_to(LocalTime now, FrameNumber end, Cause cause, Epoch newest) {
  while (next_ < end) {
    const auto later = epochs_.upper_bound(next_);
    const Epoch epoch =
        std::min((later == epochs_.begin() ? later : std::prev(later))->second, newest);
    const FrameNumber stop = later == epochs_.end() ? end : std::min(end, later->first);
    if (skipped_ && (skipped_->epoch != epoch || skipped_->cause != cause)) flush();
    if (!skipped_) skipped_ = Gap{epoch, next_, next_, cause, now};
    skipped_->last = stop - 1;
    if (last_played_) missed_ += stop - next_;
    next_ = stop;
  }
}

void GapLog::note_change_of_epoch(LocalTime now, const Frame& last, const Frame& next,
                                  FrameNumber unshown, FrameNumber newest_held) {
  unshown -= std::min(unshown, next.number - last.number - 1);
  // They go by the new epoch's names as far back as that reaches, and otherwise by the old one's.
  const auto begun = std::ranges::find(epochs_, next.epoch, &decltype(epochs_)::value_type::second);
  if (begun != epochs_.end() && begun->first <= last.number) {
    const FrameNumber count = std::min(unshown, last.number + 1 - begun->first);
    unshown -= log_as_used(now, next.epoch, last.number + 1 - count, last.number + 1);
  }
  log_as_used(now, last.epoch, next.number, std::min(next.number + unshown, newest_held + 1));
}

FrameNumber GapLog::log_as_used(LocalTime now, Epoch epoch, FrameNumber first, FrameNumber end) {
  FrameNumber count = 0;
  const auto log_until = [&](FrameNumber stop) {
    if (stop <= first) return;
    log({epoch, first, stop - 1, Cause::kNumberUsed, now});
    count += stop - first;
  };
  for (const Gap& logged : recent_) {
    if (logged.epoch != epoch) continue;
    log_until(std::min(logged.first, end));
    first = std::max(first, logged.last + 1);
  }
  log_until(end);
  missed_ += count;
  return count;
}

void GapLog::advance(LocalTime now) {
  if (skipped_ && now > skipped_->since + kLongestUnlogged) flush();
}

void GapLog::flush() {
  const std::optional<Gap> gap = std::exchange(skipped_, std::nullopt);
  if (!gap) return;
  log(*gap);
  recent_.push_back(*gap);
  if (recent_.size() > kMaxRecentGaps) recent_.pop_front();
}

void GapLog::log(const Gap& gap) {
  const bool is_loss = last_played_ || (has_taken_over_ && gap.cause != Cause::kJoining);
  Event event{is_loss ? Severity::kWarning : Severity::kInfo,
              "gap",
              fmt::format("skipped frames {} to {}: {}", gap.first, gap.last, to_string(gap.cause)),
              {{"epoch", gap.epoch},
               {"first", gap.first},
               {"last", gap.last},
               {"cause", std::string(to_string(gap.cause))}}};
  if (is_start_estimated_ && !last_played_ && recent_.empty())
    event.fields.emplace_back("estimated", std::string("first"));
  events_.report(std::move(event));
}

}  // namespace lockstep
