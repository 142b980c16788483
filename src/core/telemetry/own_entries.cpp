#include "core/telemetry/own_entries.h"

#include <algorithm>
#include <array>
#include <functional>

#include "core/marks/marks.h"

namespace lockstep {
namespace {

constexpr size_t kSubjectBytes = 64;
constexpr size_t kMessageBytes = 200;
constexpr size_t kOutputBytes = 160;
/// A recording, the most patient output, may start on a frame five seconds late.
constexpr Duration kLongestWait = 6s;
constexpr size_t kMaxEpochs = 64;
constexpr Duration kDarkAfter = 1s;
/// Longer than a player waits between two requests.
constexpr Duration kWatchedFor = 10s;
/// Playout logs a gap within this, if it is a loss.
constexpr Duration kLoggedWithin = 1s;
constexpr std::string_view kStall = "stall";

bool is_notable(const Event& event) {
  constexpr std::array<std::string_view, 8> kGoodNews{
      kStall, "resume", "playing", "parent", "epoch", "control", "revocation", "leg_restored"};
  // These are told again, as a trouble or as a fault of the input.
  if (event.name == "leg_trouble" || event.name == "input_damaged" ||
      event.name == "streams_changed")
    return false;
  return event.severity != Severity::kInfo ||
         std::ranges::find(kGoodNews, event.name) != kGoodNews.end();
}

std::string text_of(const Event& event, std::string_view key) {
  const auto* text = event.field<std::string>(key);
  return text != nullptr ? shorten(*text, kSubjectBytes) : "";
}

std::uint64_t number_of(const Event& event, std::string_view key) {
  const auto* number = event.field<std::uint64_t>(key);
  return number != nullptr ? *number : 0;
}

Entry gap_of(const Event& event) {
  const FrameNumber first = number_of(event, "first");
  const FrameNumber last = std::max(first, number_of(event, "last"));
  return {.kind = std::string(kGapEntry),
          .severity = Severity::kWarning,
          .subject = text_of(event, "cause"),
          .epoch = number_of(event, "epoch"),
          .first = first,
          .last = last,
          .frames = last - first + 1};
}

bool is_surely_taken(const FrameFate& fate) { return fate.taken && !fate.is_unknown; }

std::string_view cause_of(Miss miss) {
  constexpr std::array kCauses{kOutputFailed, kTakenBack, kReceiverLeft, kReceiverCalled,
                               kPortFailed};
  return kCauses.at(static_cast<size_t>(miss));
}

std::string_view cause_if_untaken(bool is_unknown, std::string_view late_by) {
  if (is_unknown) return kFateUnknown;
  return late_by.empty() ? kNoOutputTookIt : late_by;
}

bool all_play_by_stamps(std::span<const OutputDeliveries> outputs) {
  const auto has = [&](LateFrame kind) {
    return std::ranges::any_of(outputs, [kind](const OutputDeliveries& one) {
      return one.late_frame == kind && !one.is_closing;
    });
  };
  return has(LateFrame::kIsStamped) && !has(LateFrame::kIsLost);
}

Entry with_numbers(Entry gap, FrameNumber first, FrameNumber end) {
  std::tie(gap.first, gap.last, gap.frames) = std::tuple(first, end - 1, end - first);
  return gap;
}

/// A frame that went out with no sign of a fault shows that the site is not dark.
std::optional<LocalTime> dark_since(LocalTime untaken_since, bool is_unwitnessed) {
  return is_unwitnessed ? std::nullopt : std::optional(untaken_since);
}

Entry note_of(const Event& event, UtcTime at, Dating dating) {
  const bool is_move = event.name == "parent";
  const bool is_same_parent = is_move && text_of(event, "previous") == text_of(event, "name");
  return {.kind = std::string(is_same_parent ? "line" : event.name),
          .from = at,
          .to = at,
          .severity = event.severity,
          .subject = text_of(event, is_same_parent ? "line"
                                    : is_move      ? "previous"
                                                   : "cause"),
          .message = shorten(event.message, kMessageBytes),
          .moved_to = is_move && !is_same_parent ? text_of(event, "name") : "",
          .dating = dating};
}

}  // namespace

void OwnEntries::observe_frame(const Frame& frame) {
  first_released_ = std::min(first_released_, frame.number);
  last_released_ = label_of(frame);
  unsorted_.emplace_back(
      Waiting{.frame = label_of(frame), .subject = is_slate(frame) ? kSlate : ""});
}

void OwnEntries::observe_late_frame(const Frame& frame) {
  if (!decoders_play_by_stamps_) return;
  first_released_ = std::min(first_released_, frame.number);
  last_released_ = label_of(frame);
  late_.push_back(
      {.frame = label_of(frame), .since = kNever, .subject = is_slate(frame) ? kSlate : ""});
}

// A hole is logged just after its frame is released. One that left too late has only the time due.
void OwnEntries::note_hole(FrameNumber before) {
  if (!date_ || !holes_.allow(now_)) return;
  const UtcTime captured{last_released_.capture.time_since_epoch() + dating_.offset};
  tell(kHoleEntry, "", last_released_.number >= before ? captured : due_);
}

void OwnEntries::observe(const Event& event) {
  if (event.name == kHoleEntry) return note_hole(number_of(event, "number"));
  if (event.name != kGapEntry) {
    if (event.name == kStall) unsorted_.emplace_back(note_of(event, {}, {}));
    // A switch's receipt is proof, so no flood of other notes may crowd it out.
    if (event.name == "switch" || (is_notable(event) && notes_.allow(now_)))
      finished_.push_back(note_of(event, date_.value_or(UtcTime{}), dating_));
    return;
  }
  // The frames that an edge passes over as it joins are only logged.
  if (event.severity != Severity::kInfo) note_gap(gap_of(event));
}

// A gap is logged just after the frame that ends it. Its late frames go to await the outputs' word.
void OwnEntries::note_gap(const Entry& gap) {
  auto place = unsorted_.end();
  for (; place != unsorted_.begin(); --place) {
    const auto* played = std::get_if<Waiting>(&*std::prev(place));
    if (played == nullptr || played->frame.number < gap.first) break;
  }
  const auto add = [&](auto item) { place = std::next(unsorted_.insert(place, std::move(item))); };
  FrameNumber next = gap.first;
  for (Waiting& late : std::exchange(late_, {})) {
    const FrameNumber number = late.frame.number;
    if (number > gap.last) late_.push_back(late);
    if (number < next || number > gap.last) continue;
    if (number > next) add(with_numbers(gap, next, number));
    late.late_by = gap.subject;
    add(std::move(late));
    next = number + 1;
  }
  if (next <= gap.last) add(with_numbers(gap, next, gap.last + 1));
}

void OwnEntries::tick(LocalTime now, const NodeStatus& status, const Roll& roll,
                      std::span<const OutputDeliveries> outputs) {
  date_ = status.date;
  clock_error_ = status.clock.estimated_error;
  if (date_) {
    due_ = *date_ - status.latency;
    dating_ = dating_of(status);
    timelines_[status.epoch] = dating_.timeline;
    if (timelines_.size() > kMaxEpochs) timelines_.erase(timelines_.begin());
  }
  sort_in(now, status, roll);
  note_waiting(status);
  now_ = now;
  take_deliveries(outputs);
  note_need(now, outputs);
  // Whom an edge turns away is no part of its site's history, and the servers tell of it too.
  if (status.role == Role::kEdge)
    std::erase_if(finished_, [](const Entry& note) { return note.kind == "peer_refused"; });
  if (needs_output_ && status.role == Role::kEdge && date_) tell_of_outputs(outputs);
  settle();
  edge_.advance(now);
  written_late_.advance(now);
  air_.tick(now, status, roll);
  input_.tick(now, status, finished_);
  reception_.tick(status, finished_);
}

void OwnEntries::note_need(LocalTime now, std::span<const OutputDeliveries> outputs) {
  const auto is_out_of_turn = [this](const OutputDeliveries& one) {
    return one.output == kStandingBy && std::ranges::none_of(one.turns, [this](const auto& turn) {
             return turn.first <= due_ && due_ < turn.second;
           });
  };
  const auto only_output = [&](const auto& test) {
    return date_ && std::ranges::any_of(outputs, test) &&
           std::ranges::all_of(outputs, [&](const OutputDeliveries& one) {
             return std::invoke(test, one) || one.is_closing ||
                    (one.is_unwatched && now >= watched_at_ + kWatchedFor);
           });
  };
  const auto is_own_decoder = [](const OutputDeliveries& one) {
    return one.output != kStandingBy && !one.is_of_channel && !one.is_unwatched && !one.is_closing;
  };
  if (std::ranges::any_of(outputs, is_own_decoder)) by_name_until_ = due_;
  unneeded_.tick(due_, only_output(&OutputDeliveries::has_other_feed));
  maybe_unneeded_.tick(due_, only_output(is_out_of_turn));
}

std::vector<Entry> OwnEntries::take() {
  unneeded_.excuse(finished_);
  maybe_unneeded_.excuse(finished_);
  for (Entry& entry : finished_) {
    complete(entry);
    if (entry.kind == kPlayedEntry && entry.untold > 0s)
      entry.untold = std::min(entry.untold + held_by_receivers(), 2 * kEntryPeriod);
  }
  return std::exchange(finished_, {});
}

std::optional<Entry> OwnEntries::growing() const {
  std::optional<Entry> entry = air_.growing() ? air_.growing() : edge_.growing();
  if (entry) complete(*entry);
  if (entry && entry->kind == kPlayedEntry) entry->untold = held_by_receivers();
  return entry;
}

// A receiver may still play those frames if this host is killed.
Duration OwnEntries::held_by_receivers() const {
  const auto* oldest = waiting_.empty() ? nullptr : std::get_if<Waiting>(&waiting_.front());
  if (oldest == nullptr || oldest->frame.number > handed_over_) return 0s;
  return std::min(now_ - oldest->since, kEntryPeriod);
}

void OwnEntries::complete(Entry& entry) const {
  if (entry.tells_of_play() && entry.output.empty() && entry.subject != kStandingBy &&
      entry.from < by_name_until_)
    entry.message = kByName;
  if (entry.epoch != 0 && entry.dating.timeline == 0)
    entry.dating.timeline = timeline_of(entry.epoch);
}

std::uint32_t OwnEntries::timeline_of(Epoch epoch) const {
  const auto known = timelines_.find(epoch);
  return known != timelines_.end() ? known->second : dating_.timeline;
}

void OwnEntries::sort_in(LocalTime now, const NodeStatus& status, const Roll& roll) {
  for (auto& item : std::exchange(unsorted_, {})) {
    if (const auto* played = std::get_if<Waiting>(&item)) {
      // The host may have been frozen since, so this tick's time says little of when it played.
      const Duration ago = date_ ? *date_ - played->frame.capture_utc - status.latency : 0s;
      if (waited_ && !gaps_.has_played())
        waited_->to = std::clamp(played->frame.capture_utc, waited_->to, waited_->to + kSliver);
      // For playout, a late frame ends no stall.
      const bool stays_stalled = gaps_.is_stalled() && !played->late_by.empty();
      gaps_.note_played(now_, now - std::clamp<Duration>(ago, 0s, now - now_), played->frame,
                        timeline_of(played->frame.epoch));
      waiting_.emplace_back(
          Waiting{played->frame, now, open_outputs_, played->subject, played->late_by});
      if (stays_stalled) note_stall(now, status, roll);
    } else if (auto& entry = std::get<Entry>(item); entry.kind == kGapEntry) {
      entry.dating = dating_;
      gaps_.note_missed(std::move(entry));
    } else {
      stall_cause_ = std::move(entry.subject);
      note_stall(now, status, roll);
    }
  }
  follow_air(now, status, roll, 0s);
  for (Waiting& late : late_) late.since = std::min(late.since, now);
  std::erase_if(late_, [now](const Waiting& late) { return now > late.since + kLoggedWithin; });
  // The time of a late frame must not be told as a stall's.
  if (late_.empty()) gaps_.advance(now, due_);
}

void OwnEntries::note_stall(LocalTime now, const NodeStatus& status, const Roll& roll) {
  stall_is_off_air_ = false;
  gaps_.note_stall(now, status.latency, stall_cause_);
  follow_air(now, status, roll, kLongestEntry);
}

// An edge that hears no source goes by the decisions, whose last turn was `ago` unless they date
// it.
void OwnEntries::follow_air(LocalTime now, const NodeStatus& status, const Roll& roll,
                            Duration ago) {
  if (!gaps_.is_stalled() || !is_unheard(stall_cause_) ||
      std::exchange(stall_is_off_air_, roll.is_off_air) == roll.is_off_air) {
    return;
  }
  if (roll.decisions && date_) {
    for (const auto& [begins, ends] : roll.decisions->off_air_periods(status.feed)) {
      if (begins <= *date_) ago = *date_ - (ends <= *date_ ? ends : begins);
    }
  }
  gaps_.note_turn(now, status.latency - ago,
                  roll.is_off_air ? std::string(to_string(Cause::kOffAir)) : stall_cause_);
}

// An edge that has yet to play has no frame to date a stall from. Word of no input is about what is
// being captured, and any other cause about what is due.
void OwnEntries::note_waiting(const NodeStatus& status) {
  const bool is_pause = status.role == Role::kEdge && status.state == NodeState::kNoInput;
  const std::string_view cause = is_pause ? to_string(Cause::kNoInput) : stall_cause_;
  const bool waits =
      status.date && !gaps_.has_played() && (is_pause || !(cause.empty() || is_pause_cause(cause)));
  const UtcTime at = is_pause ? date_.value_or(due_) : due_;
  const bool goes_on =
      waits && waited_ && at >= waited_->to && at < waited_->to + status.latency + 1s;
  if (goes_on) waited_->to = at;
  if (waited_ && (!goes_on || waited_->subject != cause || at >= waited_->from + kEntryPeriod))
    finished_.push_back(*std::exchange(waited_, {}));
  if (!waits || waited_) return;
  waited_ = {std::string(kWaitingEntry), at, at, Severity::kInfo, std::string(cause)};
  std::tie(waited_->dating, waited_->is_pause) = std::pair(dating_, is_pause);
}

void OwnEntries::log_fate(RunLog& output, const FrameFate& fate) {
  const auto& [frame, taken, is_late, is_unknown, miss] = fate;
  if (is_unknown) return output.add_gap(now_, gap_of(frame, kFateUnknown));
  if (!taken && !is_late) return output.add_gap(now_, gap_of(frame, cause_of(miss)));
  output.add_played(now_, frame, clock_error_, is_late ? kWrittenLate : "");
  if (!is_late || !late_frames_.emplace(frame.epoch, frame.number).second) return;
  written_late_.add_played(now_, frame, clock_error_, kWrittenLate);
  if (late_frames_.size() > kMaxUnreadDeliveries) late_frames_.erase(late_frames_.begin());
}

void OwnEntries::take_deliveries(std::span<const OutputDeliveries> outputs) {
  open_outputs_ = std::ranges::count(outputs, false, &OutputDeliveries::is_closing);
  decoders_play_by_stamps_ = all_play_by_stamps(outputs);
  if (std::ranges::none_of(outputs, &OutputDeliveries::is_unwatched)) watched_at_ = now_;
  for (const auto& [name, deliveries, is_unwatched, is_closing, handed_over, site, way,
                    has_other_feed, turns, late_frame, is_of_channel] : outputs) {
    handed_over_ = std::max(handed_over_, handed_over);
    // Frames that are only on offer must not hide that the site's decoder gets none.
    const bool is_seen = !is_unwatched || now_ < watched_at_ + kWatchedFor;
    const bool speaks_for_edge = is_seen || open_outputs_ == 1;
    auto& [runs, opened_at, told, holds_more] =
        outputs_.try_emplace(name, Output{RunLog(finished_, shorten(name, kOutputBytes))})
            .first->second;
    for (const FrameFate& fate : deliveries) {
      if (name != kStandingBy) log_fate(runs, fate);
      const bool taken = is_surely_taken(fate);
      Answers& answers = answers_[fate.frame.number];
      answers.is_unknown |= fate.is_unknown;
      answers.is_unwitnessed |= fate.is_unknown && fate.taken;
      answers.count += static_cast<size_t>(name != kStandingBy);
      (name == kStandingBy ? answers.stands_by : answers.taken) |= taken && speaks_for_edge;
      answers.is_seen |= taken && is_seen;
      answers.drops += taken && speaks_for_edge ? 0 : 1;
      if (answers_.size() > kMaxUnreadDeliveries) answers_.erase(answers_.begin());
    }
    if (!deliveries.empty()) told = deliveries.back().frame.number;
    holds_more =
        handed_over >= first_released_ && told < handed_over && told < last_released_.number;
    runs.advance(now_);
  }
  close_outputs_but(outputs);
}

void OwnEntries::close_outputs_but(std::span<const OutputDeliveries> outputs) {
  for (auto output = outputs_.begin(); output != outputs_.end();) {
    auto& [name, its] = *output;
    if (std::ranges::count(outputs, name, &OutputDeliveries::output) > 0) {
      ++output;
      continue;
    }
    its.runs.advance(kNever);
    const UtcTime last_frame{its.runs.complete_until().time_since_epoch() + dating_.offset};
    if (its.opened_at) {
      const UtcTime closed_at = is_playing() ? std::max(last_frame, *its.opened_at) : due_;
      tell(kOutputClosedEntry, name, closed_at);
      // An entry that begins there is not by name, unless note_need() finds another decoder.
      by_name_until_ = std::min(by_name_until_, closed_at - kSliver);
    }
    output = outputs_.erase(output);
  }
}

// An output opens at its first frame, which for one that leaves early or late is not the one that
// is due. While nothing plays, it lacks all that falls due from now on.
void OwnEntries::tell_of_outputs(std::span<const OutputDeliveries> outputs) {
  const bool is_start = !std::exchange(has_told_start_, true);
  if (is_start) tell(kFeedOpenedEntry, "", due_);
  if (is_start && opens_with_process_) finished_.back().subject = kWithProcess;
  for (const OutputDeliveries& output : outputs) {
    std::optional<UtcTime>& opened_at = outputs_.at(output.output).opened_at;
    if (opened_at || (!is_start && is_playing() && output.frames.empty())) continue;
    opened_at =
        is_start || output.frames.empty()
            ? due_
            : UtcTime{output.frames.front().frame.capture.time_since_epoch() + dating_.offset};
    tell(kOutputOpenedEntry, output.output, *opened_at);
  }
}

void OwnEntries::note_right_ended() {
  if (date_) tell(kOutputClosedEntry, "", due_);
}

void OwnEntries::tell(std::string_view kind, std::string_view output, UtcTime at) {
  finished_.push_back({.kind = std::string(kind),
                       .from = at,
                       .to = at,
                       .output = shorten(output, kOutputBytes),
                       .dating = dating_});
}

void OwnEntries::settle() {
  for (; !waiting_.empty(); waiting_.pop_front()) {
    const auto* waiting = std::get_if<Waiting>(&waiting_.front());
    if (waiting == nullptr) {
      edge_.add_gap(now_, std::get<Entry>(std::move(waiting_.front())));
      continue;
    }
    const Answers answers = answers_[waiting->frame.number];
    const bool played = answers.taken || (open_outputs_ == 0 && !needs_output_);
    const size_t outputs = std::min(std::max<size_t>(waiting->outputs, 1), outputs_.size());
    if (played || answers.stands_by) {
      std::string_view subject = played ? waiting->subject : kStandingBy;
      if (answers.taken && !answers.is_seen && subject.empty()) subject = kUnwatched;
      edge_.add_played(now_, waiting->frame, clock_error_, subject);
      untaken_since_.reset();
    } else if (answers.drops < outputs && waiting->frame.number <= handed_over_) {
      // Nobody knows the fate of one that is passed over, so it stays unrecorded.
      if (!is_passed_over(*waiting)) return await_receiver();
    } else {
      untaken_since_ = dark_since(untaken_since_.value_or(waiting->since), answers.is_unwitnessed);
      if (answers.drops < outputs && now_ < waiting->since + kLongestWait) return;
      edge_.add_gap(now_,
                    gap_of(waiting->frame, cause_if_untaken(answers.is_unknown, waiting->late_by)));
    }
    answers_.erase(answers_.begin(), answers_.upper_bound(waiting->frame.number));
  }
}

// No output answers for a frame that it was never given, and neither does one that has gone.
bool OwnEntries::is_passed_over(const Waiting& waiting) const {
  const size_t outputs = outputs_.size() - outputs_.count(std::string(kStandingBy));
  const auto is_answered_by_all = [&](const auto& later) { return later.second.count >= outputs; };
  return now_ >= waiting.since + kLongestWait &&
         std::any_of(answers_.upper_bound(waiting.frame.number), answers_.end(),
                     is_answered_by_all);
}

// Health goes by the hand-over, and does not wait for a receiver to play what it holds.
void OwnEntries::await_receiver() {
  untaken_since_.reset();
  for (const auto& item : waiting_) {
    const auto* waiting = std::get_if<Waiting>(&item);
    if (waiting == nullptr || waiting->frame.number <= handed_over_) continue;
    untaken_since_ = waiting->since;
    return;
  }
}

bool OwnEntries::delivers_nothing() const {
  return untaken_since_ && now_ >= *untaken_since_ + kDarkAfter;
}

void OwnEntries::stop() {
  if (std::exchange(is_stopped_, true)) return;
  note_waiting({});
  gaps_.close(now_);
  settle();
  finish_runs();
  air_.close();
  input_.close(finished_);
  reception_.close(finished_);
}

void OwnEntries::follow_outputs(LocalTime now, std::span<const OutputDeliveries> outputs) {
  now_ = now;
  take_deliveries(outputs);
  settle();
}

std::vector<OutputDeliveries> OwnEntries::claim(std::vector<OutputDeliveries>& outputs) const {
  const auto is_own = [this](const FrameFate& one) {
    return timelines_.contains(one.frame.epoch) && one.frame.capture <= last_released_.capture;
  };
  std::vector<OutputDeliveries> own = outputs;
  for (OutputDeliveries& output : own) std::erase_if(output.frames, std::not_fn(is_own));
  for (OutputDeliveries& output : outputs) std::erase_if(output.frames, is_own);
  return own;
}

bool OwnEntries::awaits_outputs() const {
  return !waiting_.empty() ||
         std::ranges::any_of(outputs_, [](const auto& one) { return one.second.holds_more; });
}

void OwnEntries::close() {
  stop();
  // What an output still holds is neither played nor missed, so it stays unrecorded.
  std::erase_if(waiting_, [this](const auto& item) {
    const auto* waiting = std::get_if<Waiting>(&item);
    if (waiting == nullptr) return false;
    const Answers& answers = answers_[waiting->frame.number];
    return !answers.taken && !answers.stands_by;
  });
  settle();
  finish_runs();
}

void OwnEntries::finish_runs() {
  edge_.advance(kNever);
  written_late_.advance(kNever);
  for (auto& [name, output] : outputs_) output.runs.advance(kNever);
}

}  // namespace lockstep
