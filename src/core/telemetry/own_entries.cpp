#include "core/telemetry/own_entries.h"

#include <algorithm>
#include <array>

#include "core/marks/marks.h"
#include "core/telemetry/summary.h"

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
constexpr std::string_view kStall = "stall";

bool is_notable(const Event& event) {
  constexpr std::array<std::string_view, 8> kGoodNews{
      kStall, "resume", "playing", "parent", "epoch", "control", "revocation", "leg_restored"};
  // These are told again, as a trouble or as a fault of the input.
  if (event.name == "leg_trouble" || event.name == "input_damaged") return false;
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
  unsorted_.emplace_back(Waiting{.frame = label_of(frame), .is_slate = is_slate(frame)});
}

void OwnEntries::observe(const Event& event) {
  if (event.name != kGapEntry) {
    if (event.name == kStall) unsorted_.emplace_back(note_of(event, {}, {}));
    if (is_notable(event)) note(event);
    return;
  }
  // The frames that an edge passes over as it joins are only logged.
  if (event.severity == Severity::kInfo) return;
  // A gap is logged just after the frame that ends it.
  Entry gap = gap_of(event);
  auto place = unsorted_.end();
  for (; place != unsorted_.begin(); --place) {
    const auto* played = std::get_if<Waiting>(&*std::prev(place));
    if (played == nullptr || played->frame.number < gap.first) break;
  }
  unsorted_.insert(place, std::move(gap));
}

void OwnEntries::note(const Event& event) {
  if (notes_.allow(now_)) finished_.push_back(note_of(event, date_.value_or(UtcTime{}), dating_));
}

void OwnEntries::tick(LocalTime now, const NodeStatus& status,
                      std::span<const OutputDeliveries> outputs) {
  date_ = status.date;
  clock_error_ = status.clock.estimated_error;
  if (date_) {
    due_ = *date_ - status.latency;
    dating_ = dating_of(status);
    timelines_[status.epoch] = dating_.timeline;
    if (timelines_.size() > kMaxEpochs) timelines_.erase(timelines_.begin());
  }
  if (date_ && std::exchange(was_off_air_, is_off_air_) != is_off_air_)
    air_turned_at_ = air_.last_turn(status.feed, *date_);
  sort_in(now, status.latency);
  note_waiting(status);
  now_ = now;
  take_deliveries(outputs);
  if (needs_output_ && status.role == Role::kEdge && date_) tell_of_outputs(outputs);
  settle();
  edge_.take(now, finished_);
  air_.tick(now, status, is_off_air_, finished_);
  input_.tick(now, status, finished_);
  reception_.tick(status, finished_);
}

std::vector<Entry> OwnEntries::take() {
  for (Entry& entry : finished_) name_timeline(entry);
  return std::exchange(finished_, {});
}

std::optional<Entry> OwnEntries::growing() const {
  std::optional<Entry> entry = air_.growing() ? air_.growing() : edge_.growing();
  if (entry) name_timeline(*entry);
  return entry;
}

void OwnEntries::name_timeline(Entry& entry) const {
  if (entry.epoch == 0) return;
  const auto known = timelines_.find(entry.epoch);
  entry.dating.timeline = known != timelines_.end() ? known->second : dating_.timeline;
}

void OwnEntries::sort_in(LocalTime now, Duration latency) {
  for (auto& item : std::exchange(unsorted_, {})) {
    if (const auto* played = std::get_if<Waiting>(&item)) {
      // The host may have been frozen since, so this tick's time says little of when it played.
      const Duration ago = date_ ? *date_ - played->frame.capture_utc - latency : 0s;
      gaps_.note_played(now_, now - std::clamp<Duration>(ago, 0s, now - now_), played->frame);
      take_gaps();
      waiting_.emplace_back(Waiting{played->frame, now, open_outputs_, played->is_slate});
    } else if (auto& entry = std::get<Entry>(item); entry.kind == kGapEntry) {
      entry.dating = dating_;
      gaps_.note_missed(std::move(entry));
    } else {
      stall_cause_ = std::move(entry.subject);
      stall_is_off_air_ = false;
      gaps_.note_stall(now, latency, stall_cause_);
      follow_air(now, latency);
    }
  }
  follow_air(now, latency);
  gaps_.advance(now, due_);
  take_gaps();
}

// An edge that hears no source goes by the decisions, and by their dates rather than by its ticks.
void OwnEntries::follow_air(LocalTime now, Duration latency) {
  if (!gaps_.is_stalled() || !is_unheard(stall_cause_) ||
      std::exchange(stall_is_off_air_, is_off_air_) == is_off_air_) {
    return;
  }
  gaps_.note_turn(now, latency - (date_.value_or(air_turned_at_) - air_turned_at_),
                  is_off_air_ ? std::string(to_string(Cause::kOffAir)) : stall_cause_);
}

// An edge that opens the feed for a late match has no frame to count a stall from.
void OwnEntries::note_waiting(const NodeStatus& status) {
  const bool waits = status.role == Role::kEdge && status.state == NodeState::kNoInput && date_ &&
                     !gaps_.has_played();
  const bool goes_on = waits && waited_ && *date_ >= waited_->to && *date_ < waited_->to + 1s;
  if (goes_on) waited_->to = *date_;
  if (waited_ && (!goes_on || waited_->to >= waited_->from + kEntryPeriod)) {
    finished_.push_back(*std::exchange(waited_, {}));
  }
  if (!waits || waited_) return;
  waited_ = {.kind = std::string(kWaitingEntry),
             .from = *date_,
             .to = *date_,
             .subject = std::string(to_string(Cause::kNoInput)),
             .dating = dating_,
             .is_pause = true};
}

void OwnEntries::take_gaps() {
  for (Entry& entry : gaps_.take()) {
    if (entry.kind == kGapEntry) {
      waiting_.emplace_back(std::move(entry));
    } else {
      finished_.push_back(std::move(entry));
    }
  }
}

void OwnEntries::take_deliveries(std::span<const OutputDeliveries> outputs) {
  open_outputs_ = std::ranges::count(outputs, false, &OutputDeliveries::is_closing);
  if (std::ranges::none_of(outputs, &OutputDeliveries::is_unwatched)) watched_at_ = now_;
  for (const auto& [name, deliveries, is_unwatched, is_closing, handed_over] : outputs) {
    handed_over_ = std::max(handed_over_, handed_over);
    // Frames that are only on offer must not hide that the site's decoder gets none.
    const bool speaks_for_edge =
        !is_unwatched || open_outputs_ == 1 || now_ < watched_at_ + kWatchedFor;
    RunLog& runs =
        outputs_.try_emplace(name, Output{RunLog(shorten(name, kOutputBytes))}).first->second.runs;
    for (const auto& [frame, taken] : deliveries) {
      if (taken) {
        runs.add_played(now_, frame, clock_error_);
      } else {
        runs.add_gap(now_, gap_of(frame, kOutputFailed));
      }
      Answers& answers = answers_[frame.number];
      answers.taken = answers.taken || (taken && speaks_for_edge);
      answers.drops += taken && speaks_for_edge ? 0 : 1;
      if (answers_.size() > kMaxUnreadDeliveries) answers_.erase(answers_.begin());
    }
    runs.take(now_, finished_);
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
    its.runs.take(kNever, finished_);
    const UtcTime last_frame{its.runs.complete_until().time_since_epoch() + dating_.offset};
    if (its.opened_at)
      tell(kOutputClosedEntry, name, is_playing() ? std::max(last_frame, *its.opened_at) : due_);
    output = outputs_.erase(output);
  }
}

// An output opens at its first frame, which for one that leaves early or late is not the one that
// is due. While nothing plays, it lacks all that falls due from now on.
void OwnEntries::tell_of_outputs(std::span<const OutputDeliveries> outputs) {
  const bool is_start = !std::exchange(has_told_start_, true);
  if (is_start) tell(kFeedOpenedEntry, "", due_);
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
    if (answers.taken || (open_outputs_ == 0 && !needs_output_)) {
      edge_.add_played(now_, waiting->frame, clock_error_, waiting->is_slate);
      untaken_since_.reset();
    } else {
      const size_t outputs = std::min(std::max<size_t>(waiting->outputs, 1), outputs_.size());
      if (answers.drops < outputs && waiting->frame.number <= handed_over_) return await_receiver();
      untaken_since_ = untaken_since_.value_or(waiting->since);
      if (answers.drops < outputs && now_ < waiting->since + kLongestWait) return;
      edge_.add_gap(now_, gap_of(waiting->frame, kNoOutputTookIt));
    }
    answers_.erase(answers_.begin(), answers_.upper_bound(waiting->frame.number));
  }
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

void OwnEntries::close() {
  note_waiting({});
  gaps_.close(now_);
  take_gaps();
  // What an output still holds is neither played nor missed, so it stays unrecorded.
  std::erase_if(waiting_, [this](const auto& item) {
    const auto* waiting = std::get_if<Waiting>(&item);
    return waiting != nullptr && !answers_[waiting->frame.number].taken;
  });
  settle();
  edge_.take(kNever, finished_);
  for (auto& [name, output] : outputs_) output.runs.take(kNever, finished_);
  air_.close(finished_);
  input_.close(finished_);
  reception_.close(finished_);
}

}  // namespace lockstep
