#include "core/input/legs.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/base/ensure.h"
#include "core/base/freeze_watch.h"

namespace lockstep::io {
namespace {

constexpr Duration kReviewEvery = 100ms;
/// As long as the merge waits for a silent leg.
constexpr Duration kPicturesOverdue = 300ms;
constexpr Duration kMostApart = 500ms;
constexpr Duration kLosingFor = 10s;
constexpr Duration kReportErrorsEvery = 1min;

}  // namespace

Legs::Legs(const std::vector<std::string>& names, EventSink& events) : events_(events) {
  std::vector<Id> ids(names.size());
  std::ranges::transform(names, ids.begin(), [this](const auto& name) { return open(name, {}); });
  list({}, ids);
}

Legs::Id Legs::open(std::string name, Kind kind) {
  Leg& leg = legs_[next_id_];
  leg.status.name = std::move(name);
  leg.copy = &selector_.open(kind.replaces_closed);
  leg.has_history = kind.has_history;
  leg.copy->is_slate = kind.is_slate;
  leg.copy->has_one_writer = kind.has_one_writer;
  return next_id_++;
}

void Legs::list(LocalTime now, const std::vector<Id>& ids) {
  ensure(ids.size() <= LegMerge::kMostLegs, "an input has at most four legs");
  listed_ = ids;
  review_at_ = kLongAgo;
  for (auto& [id, leg] : legs_) {
    const auto place = std::ranges::find(ids, id);
    leg.copy->rank = place != ids.end() ? std::optional(place - ids.begin()) : std::nullopt;
    leg.dropped_at = leg.copy->rank ? kNever : std::min(leg.dropped_at, now);
  }
}

bool Legs::is_needed(LocalTime now, Id id) const {
  const Leg& leg = legs_.at(id);
  const auto is_slate = [this](Id any) { return legs_.at(any).copy->is_slate; };
  const auto is_on_air = [&](Id any) {
    return selector_.is_on_air(*legs_.at(any).copy) && now < legs_.at(any).heard + kStoppedAfter;
  };
  return is_on_air(id) && now - kMostLegLag < leg.dropped_at && !is_slate(id) &&
         !std::ranges::all_of(listed_, is_slate) && std::ranges::none_of(listed_, is_on_air);
}

void Legs::close(Id id) {
  selector_.close(*legs_.at(id).copy);
  legs_.erase(id);
}

// After a freeze some transports hand over what has piled up sooner than others.
void Legs::note_awake(LocalTime now) {
  const LocalTime before = std::exchange(awake_at_, now);
  if (now - FreezeWatch::kLongestRest <= before) return;
  selector_.note_freeze(before, now);
  for (auto& [id, leg] : legs_) {
    if (before < leg.heard + kStoppedAfter) leg.heard += now - before;
  }
}

void Legs::add(LocalTime now, Id id, Chunk chunk) {
  note_awake(now);
  Leg& leg = legs_.at(id);
  added_at_ = now;
  if (leg.after_shedding != Join::kFollows && chunk.join != Join::kNewSender) {
    chunk.join = leg.after_shedding;
    chunk.under_way = true;
  }
  leg.after_shedding = Join::kFollows;
  if (is_shed_) {
    leg.after_shedding = chunk.join == Join::kNewSender ? Join::kNewSender : Join::kAfterLoss;
    return;
  }
  if (chunk.join == Join::kNewSender) leg.health.restart();
  leg.health.add(chunk.arrived, chunk.bytes);
  const size_t lost = chunk.join == Join::kAfterLoss ? std::max<size_t>(chunk.lost, 1) : chunk.lost;
  // What a leg missed while it brought nothing is that fault, and no new one.
  if (now >= leg.heard + kStoppedAfter) leg.heard_since = now;
  if (lost > 0 && now >= leg.heard_since + kMostApart) leg.lost_at = now;
  leg.status.lost_datagrams += lost;
  ++leg.status.datagrams;
  leg.heard = now;
  if (is_outdone(now, leg)) {
    leg.was_skipped = true;
    return;
  }
  if (std::exchange(leg.was_skipped, false)) chunk.join = Join::kAfterLoss;
  selector_.add(now, *leg.copy, std::move(chunk));
}

bool Legs::is_outdone(LocalTime now, const Leg& leg) const {
  return std::ranges::any_of(std::views::values(legs_), [&](const Leg& other) {
    const Duration without = other.health.time_without_pictures() + (now - other.heard);
    // If the pictures stop on that leg too, it needs the time to go on with the sound.
    return other.health.has_had_pictures() && now < other.heard + kPicturesOverdue &&
           without < kStoppedAfter &&
           leg.health.time_without_pictures() > without + kPicturesOverdue &&
           !selector_.is_behind(*other.copy);
  });
}

void Legs::advance(LocalTime now, InputSink& sink) {
  note_awake(now);
  selector_.advance(now, sink);
  report_cut();
  if (now < review_at_) return;
  review_at_ = now + kReviewEvery;
  std::vector<LegStatus> all;
  for (const Id id : listed_) {
    review(now, legs_.at(id));
    all.push_back(legs_.at(id).status);
  }
  sink.handle_legs(std::move(all));
}

void Legs::report_cut() {
  const LegSelector::Leg* const next = selector_.take_cut();
  for (const Leg& leg : std::views::values(legs_)) {
    if (leg.copy != next) continue;
    events_.report({Severity::kWarning,
                    "leg_changed",
                    fmt::format("the input cuts to the leg {}", leg.status.name),
                    {{"input", leg.status.name}}});
    review_at_ = kLongAgo;
  }
}

void Legs::review(LocalTime now, Leg& leg) {
  LegStatus& status = leg.status;
  status.receiving = now < leg.heard + kStoppedAfter;
  // The feed's slate waits for this.
  if (status.receiving) review_at_ = std::min(review_at_, leg.heard + kStoppedAfter);
  status.lacks_pictures = status.receiving && leg.health.time_without_pictures() > kStoppedAfter &&
                          std::ranges::any_of(std::views::values(legs_), [](const Leg& any) {
                            return any.health.has_had_pictures();
                          });
  status.is_fallback = status.receiving && !leg.was_skipped && selector_.is_fallback(*leg.copy);
  status.is_slate = leg.copy->is_slate;
  status.plays_slate = status.is_slate && selector_.is_on_air(*leg.copy);
  status.is_losing = now < leg.lost_at + kLosingFor;
  status.errors = leg.health.errors();
  report_errors(now, leg);

  // When no leg brings anything, that is the whole input's trouble.
  const bool others_work = std::ranges::any_of(std::views::values(legs_), [&](const Leg& other) {
    return other.heard > std::max(leg.heard, other.heard_since) + kMostApart;
  });
  status.is_down = !status.receiving && (others_work || status.is_down);
  const std::string_view trouble = listed_.size() > 1 ? status.trouble() : "";
  if (std::exchange(leg.reported_trouble, trouble) == trouble) return;
  events_.report({trouble.empty() ? Severity::kInfo : Severity::kWarning,
                  trouble.empty() ? "leg_restored" : "leg_trouble",
                  fmt::format("the leg {} {}", status.name, trouble.empty() ? "is whole" : trouble),
                  {{"input", status.name}}});
}

void Legs::report_errors(LocalTime now, Leg& leg) {
  const StreamErrors& errors = leg.status.errors;
  if (errors == leg.reported_errors || now < leg.errors_reported_at + kReportErrorsEvery) return;
  std::vector<std::string> counts;
  for (size_t kind = 0; kind < errors.size(); ++kind) {
    const std::uint64_t more = errors[kind] - leg.reported_errors[kind];
    if (more > 0) counts.push_back(fmt::format("{} {}", more, kStreamErrorNames[kind]));
  }
  leg.reported_errors = errors;
  leg.errors_reported_at = now;
  events_.report(
      {Severity::kInfo,
       "stream_errors",
       fmt::format("{}: TR 101 290 errors: {}", leg.status.name, fmt::join(counts, ", ")),
       {{"input", leg.status.name}}});
}

}  // namespace lockstep::io
