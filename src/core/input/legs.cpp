#include "core/input/legs.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lockstep::io {
namespace {

constexpr Duration kReviewEvery = 100ms;
constexpr Duration kStoppedAfter = 1s;
/// As long as the merge waits for a silent leg.
constexpr Duration kPicturesOverdue = 300ms;
constexpr Duration kMostApart = 500ms;
constexpr Duration kLosingFor = 10s;
constexpr Duration kReportErrorsEvery = 1min;

}  // namespace

Legs::Legs(const std::vector<std::string>& names, EventSink& events)
    : events_(events), merge_(names.size()) {
  for (const std::string& name : names) legs_.emplace_back().status.name = name;
}

void Legs::note_added(size_t index, const Legs& before) {
  legs_[index].yields_until = before.handed_over_at_ + kPicturesOverdue;
}

void Legs::add(LocalTime now, size_t index, Chunk chunk) {
  Leg& leg = legs_[index];
  if (chunk.join == Join::kNewSender) leg.health.restart();
  leg.health.add(chunk.arrived, chunk.bytes);
  const size_t lost = chunk.join == Join::kAfterLoss ? std::max<size_t>(chunk.lost, 1) : chunk.lost;
  // What a leg missed while it brought nothing is that fault, and no new one.
  if (now >= leg.heard + kStoppedAfter) leg.heard_since = now;
  if (lost > 0 && now >= leg.heard_since + kMostApart) leg.lost_at = now;
  leg.status.lost_datagrams += lost;
  ++leg.status.datagrams;
  leg.heard = now;
  if (is_outdone(now, leg) || (handed_over_at_ == kLongAgo && now < leg.yields_until)) {
    leg.was_skipped = true;
    return;
  }
  if (std::exchange(leg.was_skipped, false)) chunk.join = Join::kAfterLoss;
  merge_.add(now, index, std::move(chunk));
}

bool Legs::is_outdone(LocalTime now, const Leg& leg) const {
  return std::ranges::any_of(legs_, [&](const Leg& other) {
    const Duration without = other.health.time_without_pictures() + (now - other.heard);
    return other.health.has_had_pictures() && without < kPicturesOverdue &&
           leg.health.time_without_pictures() > without + kPicturesOverdue;
  });
}

void Legs::advance(LocalTime now, InputSink& sink) {
  while (const std::optional<Chunk> chunk = merge_.take(now)) hand_over(now, *chunk, sink);
  if (now < review_at_) return;
  review_at_ = now + kReviewEvery;
  std::vector<LegStatus> all;
  for (size_t index = 0; index < legs_.size(); ++index) {
    review(now, index);
    all.push_back(legs_[index].status);
  }
  sink.handle_legs(std::move(all));
}

void Legs::hand_over(LocalTime now, const Chunk& chunk, InputSink& sink) {
  handed_over_at_ = now;
  if (chunk.join == Join::kNewSender) {
    largest_datagram_ = 0;
    sink.handle_restart(now, {.under_way = chunk.under_way,
                              .may_hide_loss = chunk.may_hide_loss,
                              .leg_change = chunk.leg_change,
                              .skipped_frames = chunk.skipped_frames,
                              .comes_sooner = std::exchange(comes_sooner_, {})});
  }
  largest_datagram_ = std::max({largest_datagram_, chunk.bytes.size(), 7 * ts::kPacketBytes});
  if (chunk.join == Join::kAfterLoss) sink.handle_loss(now);
  if (chunk.join == Join::kRenumbered) sink.handle_loss(now, largest_datagram_);
  if (chunk.lost > 0) sink.handle_loss(now, chunk.lost * largest_datagram_);
  sink.handle_bytes(now, chunk.arrived, chunk.bytes, chunk.doubt);
}

void Legs::review(LocalTime now, size_t index) {
  Leg& leg = legs_[index];
  LegStatus& status = leg.status;
  status.receiving = now < leg.heard + kStoppedAfter;
  status.lacks_pictures =
      status.receiving && leg.health.time_without_pictures() > kStoppedAfter &&
      std::ranges::any_of(legs_, [](const Leg& any) { return any.health.has_had_pictures(); });
  status.is_fallback = status.receiving && !leg.was_skipped && merge_.is_fallback(now, index);
  status.is_losing = now < leg.lost_at + kLosingFor;
  status.errors = leg.health.errors();
  report_errors(now, leg);

  // When no leg brings anything, that is the whole input's trouble.
  const bool others_work = std::ranges::any_of(legs_, [&](const Leg& other) {
    return other.heard > std::max(leg.heard, other.heard_since) + kMostApart;
  });
  status.is_down = !status.receiving && (others_work || status.is_down);
  const std::string_view trouble = legs_.size() > 1 ? status.trouble() : "";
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
