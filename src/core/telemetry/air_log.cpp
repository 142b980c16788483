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

}  // namespace

void AirLog::note_table(const NodeStatus& status, const Roll& roll) {
  if (!roll.decisions) return;
  const auto [table, is_new] = tables_.try_emplace(roll.decisions->table_date());
  if (!is_new) return;
  for (const Rights::Match* match : roll.decisions->matches_on(status.feed))
    table->second.push_back(*match);
  const UtcTime led = last_word(status);
  while (tables_.size() > 1 && std::next(tables_.begin())->first < led - kLostAtDeath)
    tables_.erase(tables_.begin());
}

UtcTime AirLog::last_word(const NodeStatus& status) const {
  if (open_) return open_->to;
  return led_until_ ? UtcTime{led_until_->first.time_since_epoch() + status.date_offset}
                    : UtcTime{};
}

std::vector<Rights::Match> AirLog::under_way_at(UtcTime date) const {
  const auto next = tables_.upper_bound(date);
  if (next == tables_.begin()) return {};
  std::vector<Rights::Match> matches = std::prev(next)->second;
  std::erase_if(matches, [date](const Rights::Match& one) { return !one.period.contains(date); });
  return matches;
}

// A leader would have ended the former part at the plan. With its planned end it overlaps the new
// times, and a report takes those for a correction.
void AirLog::tell_restarted(UtcTime from, const NodeStatus& status, const Decisions& decisions) {
  const UtcTime planned = decisions.table_date();
  if (planned <= from || !decisions.table()) return;
  for (const Rights::Match& former : under_way_at(from)) {
    const Rights::Match* anew = decisions.table()->find_match(former.name);
    if (anew == nullptr || anew->period.from <= planned || anew->period.from >= former.period.until)
      continue;
    // It is dated back, so that the word of another feed's source, which saw the plan come, wins.
    finished_.push_back({.kind = std::string(kMatchEntry),
                         .from = former.period.from,
                         .to = std::min(planned, former.period.from + kLongestEntry),
                         .subject = former.name,
                         .dating = dating_of(status),
                         .issued = from,
                         .decided = {decisions.position().generation, decisions.position().index}});
  }
}

Spans AirLog::abandoned_since(UtcTime from, const Decisions& decisions,
                              const std::string& feed) const {
  UtcTime until = decisions.table_date();
  const auto air = decisions.control(feed, RecordKind::kOffAir);
  Spans abandoned;
  for (const Rights::Match& former : under_way_at(from)) {
    const Period& match = former.period;
    // A match that keeps its kick-off is still in the table, which knows best when it ended.
    const bool is_kept = std::ranges::any_of(decisions.matches_on(feed), [&](const auto* one) {
      return one->period.from == match.from;
    });
    if (is_kept) continue;
    if (air && air->in_force && air->period.from > match.from)
      until = std::min(until, air->period.from);
    if (until > from) abandoned = abandoned | Span{match.from, std::min(match.until, until)};
  }
  return abandoned;
}

// The running nodes know best when the last leader fell silent. This source's disk may be older.
void AirLog::note_rest(const NodeStatus& status, const Roll& roll) {
  if (!status.leads) led_until_ = status.led_until;
  if (!status.leads || !status.date) return;
  const auto until = std::exchange(led_until_, {});
  const bool is_first_lead = !std::exchange(has_led_, true);
  if (until && until->second == status.timeline) {
    tell_unled(UtcTime{until->first.time_since_epoch() + status.date_offset}, kLostAtDeath, status,
               roll);
  } else if (is_first_lead && status.recalled_until) {
    tell_unled(*status.recalled_until, kLostAtDeath, status, roll);
    // A new timeline's numbers pass over nothing.
    if (!finished_.empty() && finished_.back().kind == kRestedEntry) finished_.pop_back();
  }
}

void AirLog::tell_unled(UtcTime from, Duration untold, const NodeStatus& status, const Roll& roll) {
  if (*status.date <= from + kLongestPause) return;
  const auto tell = [&](std::string_view kind, UtcTime since, UtcTime to) {
    finished_.push_back({.kind = std::string(kind),
                         .from = std::max(since, to - kLongestEntry),
                         .to = to,
                         .dating = dating_of(status)});
  };
  const Decisions& decisions = roll.decisions ? *roll.decisions : Decisions();
  tell_restarted(from, status, decisions);
  bool has_rested = roll.is_off_air;
  for (const Rights::Match* match : decisions.matches_on(status.feed)) {
    const auto [begins, ends] = match->period;
    if (begins <= from || begins >= *status.date) continue;
    tell(kDueEntry, begins, std::min(ends, *status.date));
    has_rested = true;
  }
  // Only the last `off-air` or `on-air` is known, and an earlier one may have held before it.
  const auto air = decisions.control(status.feed, RecordKind::kOffAir);
  const UtcTime known_from = air ? std::max(from - untold, air->period.from) : from - untold;
  const Spans abandoned = abandoned_since(from, decisions, status.feed);
  for (const auto& [begins, ends] : decisions.off_air_periods(status.feed)) {
    const Span span{begins > from ? begins : std::max(begins, known_from),
                    std::min(ends, *status.date)};
    if (ends <= from || span.from >= span.to) continue;
    for (const Span& part : Spans(span) - abandoned) tell(kOffAirEntry, part.from, part.to);
  }
  if (has_rested) tell(kRestedEntry, from, *status.date);
}

void AirLog::tick(LocalTime now, const NodeStatus& status, const Roll& roll) {
  note_table(status, roll);
  if (!status.input) return;
  note_rest(status, roll);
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
    tell_unled(frozen_at, 0s, status, roll);
    has_frames = has_frames && !is_break;
  }
  if (!open_ && leads(status) && (has_frames || roll.is_off_air))
    open_ = {.kind = std::string(kOffAirEntry), .from = date, .to = date, .dating = dating};
  if (!open_) return;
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
    open_->frames += frames;
    frames_at_ = date;
  } else if (date - frames_at_ > (silence == kOffAirEntry ? kLongestUsualPause : kLongestPause)) {
    extend(silence, date);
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
