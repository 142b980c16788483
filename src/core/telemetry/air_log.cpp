#include "core/telemetry/air_log.h"

namespace lockstep {
namespace {

/// Frames that are further apart than this leave a time with no input.
constexpr Duration kLongestPause = 1500ms;
/// In a shorter freeze of this process, its socket holds the input, or the stream shows what is
/// lost.
constexpr Duration kLongestBriefFreeze = 2500ms;
/// A leader's last entry may die with it.
constexpr Duration kLostAtDeath = kEntryPeriod + kLongestPause;

bool leads(const NodeStatus& status) {
  return status.state == NodeState::kLive || status.state == NodeState::kNoInput ||
         status.state == NodeState::kOffAir;
}

/// After a freeze the state may lag behind the decisions.
std::string_view silence_of(const NodeStatus& status, bool is_off_air) {
  return is_off_air || status.state == NodeState::kOffAir ? kOffAirEntry : kNoInputEntry;
}

}  // namespace

// The running nodes know best when the last leader fell silent. This source's disk may be older.
void AirLog::note_rest(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished) {
  if (!status.leads) led_until_ = status.led_until;
  if (!status.leads || !status.date) return;
  const auto until = std::exchange(led_until_, {});
  const bool is_first_lead = !std::exchange(has_led_, true);
  if (until && until->second == status.timeline) {
    tell_unled(UtcTime{until->first.time_since_epoch() + status.date_offset}, kLostAtDeath, status,
               is_off_air, finished);
  } else if (is_first_lead && status.recalled_until) {
    tell_unled(*status.recalled_until, kLostAtDeath, status, is_off_air, finished);
    // A new timeline's numbers pass over nothing.
    if (!finished.empty() && finished.back().kind == kRestedEntry) finished.pop_back();
  }
}

void AirLog::tell_unled(UtcTime from, Duration untold, const NodeStatus& status, bool is_off_air,
                        std::vector<Entry>& finished) const {
  if (*status.date <= from + kLongestPause) return;
  const auto tell = [&](std::string_view kind, UtcTime since, UtcTime to) {
    finished.push_back({.kind = std::string(kind),
                        .from = std::max(since, to - kLongestEntry),
                        .to = to,
                        .dating = dating_of(status)});
  };
  const Decisions& decisions = decisions_ ? *decisions_ : Decisions();
  bool has_rested = is_off_air;
  for (const Rights::Match* match : decisions.matches_on(status.feed)) {
    const auto [begins, ends] = match->period;
    if (begins <= from || begins >= *status.date) continue;
    tell(kDueEntry, begins, std::min(ends, *status.date));
    has_rested = true;
  }
  // Only the last `off-air` or `on-air` is known, and an earlier one may have held before it.
  const auto air = decisions.control(status.feed, RecordKind::kOffAir);
  const UtcTime known_from = air ? std::max(from - untold, air->period.from) : from - untold;
  for (const auto& [begins, ends] : decisions.off_air_periods(status.feed)) {
    const Span span{begins > from ? begins : std::max(begins, known_from),
                    std::min(ends, *status.date)};
    if (ends > from && span.from < span.to) tell(kOffAirEntry, span.from, span.to);
  }
  if (has_rested) tell(kRestedEntry, from, *status.date);
}

UtcTime AirLog::last_turn(const std::string& feed, UtcTime date) const {
  UtcTime turn = date;
  if (!decisions_) return turn;
  for (const auto& [begins, ends] : decisions_->off_air_periods(feed)) {
    if (begins <= date) turn = ends <= date ? ends : begins;
  }
  return turn;
}

void AirLog::tick(LocalTime now, const NodeStatus& status, bool is_off_air,
                  std::vector<Entry>& finished) {
  if (!status.input) return;
  note_rest(status, is_off_air, finished);
  if (!status.date) return;
  const UtcTime date = *status.date - encoder_delay_;
  const Tick last = std::exchange(last_tick_, Tick{now, status.input->frames}).value_or(Tick{now});
  const bool has_frames = status.state == NodeState::kLive && status.input->frames != last.frames;
  const Dating dating = dating_of(status);
  const std::string_view silence = silence_of(status, is_off_air);
  if (open_ && (!leads(status) || open_->dating.has_jumped_to(dating))) close(finished);
  if (open_ && now - last.at > kLongestBriefFreeze) skip_freeze(status, is_off_air, finished);

  if (has_frames) note_apart(status, finished);

  if (!open_ && leads(status) && (has_frames || is_off_air))
    open_ = {.kind = std::string(kOffAirEntry), .from = date, .to = date, .dating = dating};
  if (!open_) return;
  if (open_->kind != kOnAirEntry) {
    extend(has_frames ? open_->kind : silence, date, finished);
    if (has_frames) extend(kOnAirEntry, date, finished);
  } else if (has_frames || now - last.at > kLongestPause) {
    // The newest frames may be the last, and no site is to be blamed for the moment after them.
    // The encoder does not stop when this process does, so a brief freeze is time on air.
    extend(kOnAirEntry, has_frames ? std::max(frames_at_, open_->to) : date, finished);
    open_->frames += status.input->frames - std::min(last.frames, status.input->frames);
    frames_at_ = date;
  } else if (date - frames_at_ > kLongestPause) {
    extend(silence, date, finished);
  }
  if (has_frames) frames_at_ = date;
  note_untold(is_off_air, finished);
}

void AirLog::note_apart(const NodeStatus& status, std::vector<Entry>& finished) {
  const bool is_same = std::exchange(may_be_apart_, status.may_be_apart) == status.may_be_apart;
  if (!is_same && open_ && open_->kind == kOnAirEntry) begin_next(finished);
}

void AirLog::note_untold(bool is_off_air, std::vector<Entry>& finished) {
  open_->may_be_apart = may_be_apart_;
  open_->untold = open_->kind != kOffAirEntry && !is_off_air ? kEntryPeriod : 0s;
  // The power may go before the entry would end, and the last that is stored then says whether the
  // whole outage is owed.
  if (told_that_it_goes_on_ != (open_->untold > 0s)) begin_next(finished);
}

void AirLog::begin_next(std::vector<Entry>& finished) {
  Entry next{.kind = open_->kind, .from = open_->to, .to = open_->to, .dating = open_->dating};
  close(finished);
  open_ = std::move(next);
}

// A source that was frozen saw nothing, and leaves the same hole in its record as a dead one.
void AirLog::skip_freeze(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished) {
  const UtcTime frozen_at = open_->to;
  frames_at_ = *status.date - encoder_delay_;
  Entry next{.kind = open_->kind, .from = frames_at_, .to = frames_at_, .dating = open_->dating};
  close(finished);
  tell_unled(frozen_at, 0s, status, is_off_air, finished);
  open_ = std::move(next);
}

void AirLog::extend(std::string_view kind, UtcTime to, std::vector<Entry>& finished) {
  Entry next{.kind = std::string(kind), .from = open_->to, .to = to, .dating = open_->dating};
  const auto period_of = [](UtcTime time) { return time.time_since_epoch() / kEntryPeriod; };
  if (kind == open_->kind && period_of(open_->from) == period_of(open_->to)) {
    open_->to = to;
    return;
  }
  close(finished);
  open_ = std::move(next);
}

void AirLog::close(std::vector<Entry>& finished) {
  if (open_ && open_->to > open_->from) {
    told_that_it_goes_on_ = open_->untold > 0s;
    finished.push_back(std::move(*open_));
  }
  open_.reset();
}

}  // namespace lockstep
