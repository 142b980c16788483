#include "core/telemetry/air_log.h"

namespace lockstep {
namespace {

/// Frames that are further apart than this leave a time with no input.
constexpr Duration kLongestPause = 1500ms;
/// In a shorter freeze of this process, its socket holds the input, or the stream shows what is
/// lost.
constexpr Duration kLongestBriefFreeze = 2500ms;

bool leads(const NodeStatus& status) {
  return status.state == NodeState::kLive || status.state == NodeState::kNoInput ||
         status.state == NodeState::kOffAir;
}

}  // namespace

// The running nodes know best when the last leader fell silent. This source's disk may be older.
void AirLog::note_lead(const NodeStatus& status) {
  if (!status.leads) {
    led_until_ = status.led_until;
    was_hot_ = status.why_cold && status.why_cold->empty();
    unled_since_.reset();
  }
  if (!status.leads || !status.date) return;
  const auto until = std::exchange(led_until_, {});
  const bool is_first_lead = !std::exchange(has_led_, true);
  if (until && until->second == status.timeline) {
    const UtcTime last_word{until->first.time_since_epoch() + status.date_offset};
    note_absence(Absence::Kind::kUnled, last_word, status);
    if (!was_hot_) unled_since_ = last_word;
  } else if (is_first_lead) {
    note_absence(Absence::Kind::kNewTimeline, status.recalled_until.value_or(UtcTime{}), status);
  }
}

void AirLog::note_absence(Absence::Kind kind, UtcTime from, const NodeStatus& status) {
  if (status.date > from + kLongestPause)
    absence_ = {kind, {from, *status.date}, dating_of(status)};
}

void AirLog::tell_unled(Span dates, const Dating& dating, std::string_view subject) {
  if (dates.to <= dates.from) return;
  finished_.push_back({.kind = std::string(kUnledEntry),
                       .from = std::max(dates.from, dates.to - kLongestEntry),
                       .to = dates.to,
                       .subject = std::string(subject),
                       .dating = dating});
}

void AirLog::tick(LocalTime now, const NodeStatus& status, const Roll& roll) {
  if (!status.input) return;
  note_lead(status);
  if (!status.date) return;
  const UtcTime date = *status.date - roll.encoder_delay;
  const std::pair tick(now, status.input->frames);
  const auto [last_at, last_frames] = std::exchange(last_tick_, tick).value_or(std::pair(now, 0));
  bool has_frames = status.state == NodeState::kLive && status.input->frames != last_frames;
  // After a freeze the state may lag behind the decisions.
  const bool is_break = roll.is_off_air || status.state == NodeState::kOffAir;
  const std::string_view silence = is_break ? kOffAirEntry : kNoInputEntry;
  const Dating dating = dating_of(status);
  if (open_ && (!leads(status) || open_->dating.has_jumped_to(dating))) close();
  // A source that was frozen saw nothing, and leaves the same hole in its record as a dead one. The
  // frames that its socket held are old, and do not show that a slate runs in a break.
  if (open_ && now - last_at > kLongestBriefFreeze) {
    const UtcTime frozen_at = open_->to;
    begin_next(is_break ? silence : open_->kind, frames_at_ = date);
    note_absence(Absence::Kind::kFrozen, frozen_at, status);
    tell_unled({frozen_at, date}, dating, kWasFrozen);
    has_frames = has_frames && !is_break;
  }
  if (!open_ && leads(status) && (has_frames || roll.is_off_air))
    open_ = {.kind = std::string(kOffAirEntry), .from = date, .to = date, .dating = dating};
  if (!open_) return;
  const UtcTime unled_since = std::exchange(unled_since_, {}).value_or(*status.date);
  tell_unled({unled_since - roll.encoder_delay, date}, dating);
  const std::string_view subject = is_slate_up(status.input->legs) ? kSlate : "";
  if (has_frames && (open_->may_be_apart != status.may_be_apart || open_->subject != subject)) {
    begin_next(open_->kind, open_->to);
    open_->may_be_apart = status.may_be_apart;
    open_->subject = subject;
  }
  const std::uint64_t frames = status.input->frames - std::min(last_frames, status.input->frames);
  grow(date, has_frames ? frames : 0, now - last_at > kLongestPause, silence);
  const bool goes_on = open_->kind != kOffAirEntry && !roll.is_off_air;
  open_->untold = goes_on ? kEntryPeriod : 0s;
  // The power may go before the entry would end, and the last that is stored then says whether the
  // whole outage is owed.
  if (told_that_it_goes_on_ != goes_on) begin_next(open_->kind, open_->to);
}

void AirLog::grow(UtcTime date, std::uint64_t frames, bool was_frozen, std::string_view silence) {
  if (open_->kind != kOnAirEntry) {
    extend(frames > 0 ? open_->kind : silence, date);
    if (frames > 0) extend(kOnAirEntry, frames_at_ = date);
  } else if (frames > 0 || was_frozen) {
    // The newest frames may be the last, and no site is to be blamed for the moment after them.
    // The encoder does not stop when this process does, so a brief freeze is time on air.
    extend(kOnAirEntry, frames > 0 ? std::max(frames_at_, open_->to) : date);
    // The account takes a pace from the count, so it has just the frames of the entry's own time.
    if (open_->from < frames_at_) open_->frames += newest_frames_;
    // One lull is a hold-up. Lumps leave one after another.
    const Duration lull = std::exchange(lull_, 0s);
    if (lull > 0s && date - std::exchange(lull_ended_at_, date) < kLongestPause)
      open_->unevenness = std::max(open_->unevenness, lull);
    newest_frames_ = frames;
    frames_at_ = date;
  } else if (date - frames_at_ > (silence == kOffAirEntry ? kLongestUsualPause : kLongestPause)) {
    extend(silence, date);
    lull_ = 0s;
  } else {
    lull_ = date - frames_at_;
  }
}

void AirLog::begin_next(std::string_view kind, UtcTime from) {
  Entry next{.kind = std::string(kind), .from = from, .to = from, .dating = open_->dating};
  next.may_be_apart = open_->may_be_apart;
  next.subject = open_->subject;
  close();
  open_ = std::move(next);
}

void AirLog::extend(std::string_view kind, UtcTime to) {
  if (kind != open_->kind || entry_period_of(open_->from) != entry_period_of(open_->to))
    begin_next(kind, open_->to);
  open_->to = to;
}

void AirLog::close() {
  if (open_ && open_->to > open_->from) {
    told_that_it_goes_on_ = open_->untold > 0s;
    finished_.push_back(std::move(*open_));
  }
  open_.reset();
}

}  // namespace lockstep
