#include "core/telemetry/air_log.h"

namespace lockstep {
namespace {

/// Frames that are further apart than this leave a time with no input.
constexpr Duration kLongestPause = 1500ms;
/// In a shorter freeze of this process, its socket holds the input, or the stream shows what is
/// lost.
constexpr Duration kLongestBriefFreeze = 2500ms;
constexpr Duration kDateJump = 100ms;

bool leads(const NodeStatus& status) {
  return status.state == NodeState::kLive || status.state == NodeState::kNoInput ||
         status.state == NodeState::kOffAir;
}

std::string_view silence_of(const NodeStatus& status) {
  return status.state == NodeState::kOffAir ? kOffAirEntry : kNoInputEntry;
}

bool has_jumped(const Dating& from, const Dating& to) {
  return from.timeline != to.timeline || std::chrono::abs(from.step_to(to)) > kDateJump;
}

std::vector<Span> matches_of(const Rights* plan, const std::string& feed) {
  std::vector<Span> spans;
  if (plan == nullptr) return spans;
  for (const Rights::Match& match : plan->matches) {
    if (std::ranges::count(match.feeds, feed) > 0)
      spans.push_back({match.period.from, match.period.until});
  }
  return spans;
}

}  // namespace

// The running nodes know best when the last leader fell silent. This source's disk may be older.
void AirLog::note_rest(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished) {
  if (!status.leads) led_until_ = status.led_until;
  if (!status.leads || !status.date) return;
  const auto until = std::exchange(led_until_, {});
  const bool is_first_lead = !std::exchange(has_led_, true);
  if (until && until->second == status.timeline) {
    unled_since_ = UtcTime{until->first.time_since_epoch() + status.date_offset};
    tell_unled(*unled_since_, status, is_off_air, finished);
  } else if (is_first_lead && status.recalled_until) {
    unled_since_ = status.recalled_until;
    tell_unled(*unled_since_, status, is_off_air, finished);
    // A new timeline's numbers pass over nothing.
    if (!finished.empty() && finished.back().kind == kRestedEntry) finished.pop_back();
  }
}

UtcTime AirLog::tell_unled(UtcTime from, const NodeStatus& status, bool is_off_air,
                           std::vector<Entry>& finished) const {
  if (*status.date <= from + kLongestPause) return from;
  const auto tell = [&](std::string_view kind, UtcTime since, UtcTime to) {
    finished.push_back({.kind = std::string(kind),
                        .from = std::max(since, to - kLongestEntry),
                        .to = to,
                        .dating = dating_of(status)});
  };
  const std::vector<Span> matches = matches_of(plan_.get(), status.feed);
  UtcTime first_due = *status.date;
  for (const auto& [begins, ends] : matches) {
    if (begins <= from || begins >= *status.date) continue;
    tell(kDueEntry, begins, std::min(ends, *status.date));
    first_due = std::min(first_due, begins);
  }
  // The operator may have overruled the plan in the break that had begun, or that still lasts.
  for (const auto& [begins, ends] : Span{from, *status.date} - Spans(matches)) {
    const bool held = begins > from ? ends < *status.date || is_off_air
                                    : !matches.empty() && stayed_off_air_ && stayed_off_air_(from);
    if (held) tell(kOffAirEntry, begins, ends);
  }
  if (!is_off_air && first_due == *status.date) return from;
  tell(kRestedEntry, from, *status.date);
  return first_due;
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
  const std::string_view silence = silence_of(status);
  if (open_ && (!leads(status) || has_jumped(open_->dating, dating))) close(finished);
  if (open_ && now - last.at > kLongestBriefFreeze) skip_freeze(status, is_off_air, finished);

  if (has_frames) note_slate(status.input->is_slate(), finished);

  if (!open_) {
    if (has_frames)
      open_ = Entry{.kind = std::string(kOnAirEntry), .from = date, .to = date, .dating = dating};
  } else if (open_->kind != kOnAirEntry) {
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
  if (open_) note_untold(is_off_air, finished);
}

// A tick's frames may be of both kinds, and none of a slate is to pass for the match.
void AirLog::note_slate(bool is_slate, std::vector<Entry>& finished) {
  const bool was_slate = std::exchange(was_slate_, is_slate);
  const std::string_view subject = is_slate || was_slate ? kSlate : "";
  if (subject != subject_ && open_ && open_->kind == kOnAirEntry) begin_next(finished);
  subject_ = subject;
}

void AirLog::note_untold(bool is_off_air, std::vector<Entry>& finished) {
  open_->subject = open_->kind == kOnAirEntry ? subject_ : "";
  open_->untold = open_->kind != kOffAirEntry && !is_off_air ? kEntryPeriod : 0s;
  // The power may go before the entry would end, and the last that is stored then says whether the
  // whole outage is owed.
  if (told_that_it_goes_on_ != (open_->untold > 0s)) begin_next(finished);
}

void AirLog::begin_next(std::vector<Entry>& finished) {
  Entry next{.kind = open_->kind,
             .from = open_->to,
             .to = open_->to,
             .subject = open_->subject,
             .dating = open_->dating};
  close(finished);
  open_ = std::move(next);
}

// A source that was frozen saw nothing, and leaves the same hole in its record as a dead one.
void AirLog::skip_freeze(const NodeStatus& status, bool is_off_air, std::vector<Entry>& finished) {
  const UtcTime rested_until = tell_unled(open_->to, status, is_off_air, finished);
  if (open_->kind == kOffAirEntry) open_->to = rested_until;
  frames_at_ = *status.date - encoder_delay_;
  Entry next{.kind = open_->kind, .from = frames_at_, .to = frames_at_, .dating = open_->dating};
  close(finished);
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
