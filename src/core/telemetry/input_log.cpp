#include "core/telemetry/input_log.h"

#include <fmt/format.h>

#include <ranges>

#include "core/telemetry/air_log.h"

namespace lockstep {
namespace {

constexpr Duration kLookEvery = 500ms;
constexpr Duration kRecent = 10s;
/// Faults that are closer than this are one entry.
constexpr Duration kOneFault = 3s;

/// Those that a viewer can notice. Faults in the PCR's timing are the muxer's habit, and no event.
constexpr std::array<std::pair<StreamError, std::string_view>, 6> kHarmful{
    {{StreamError::kSyncLoss, "losses of sync"},
     {StreamError::kPat, "missing PATs"},
     {StreamError::kContinuity, "continuity errors"},
     {StreamError::kPmt, "missing PMTs"},
     {StreamError::kPid, "missing sound or video"},
     {StreamError::kTransport, "transport errors"}}};

std::uint64_t rise(std::uint64_t from, std::uint64_t to) { return to - std::min(from, to); }

}  // namespace

// One leg's faults are mended by another, so only what every leg in use had is counted.
InputLog::Counts InputLog::faults_since_last_look(const InputStatus& input) const {
  Counts counts;
  const auto note = [&counts](std::string_view words, std::uint64_t count) {
    std::uint64_t& least = counts.try_emplace(words, count).first->second;
    least = std::min(least, count);
  };
  // The frame in which the source first heard the stream has no head, through no fault.
  if (last_->receiving) note("damaged frames", rise(last_->damaged_frames, input.damaged_frames));
  for (size_t index = 0; index < std::min(input.legs.size(), last_->legs.size()); ++index) {
    const LegStatus& leg = input.legs[index];
    const LegStatus& before = last_->legs[index];
    if (!leg.receiving || !before.receiving || leg.is_fallback) continue;
    note("lost datagrams", rise(before.lost_datagrams, leg.lost_datagrams));
    for (const auto& [error, words] : kHarmful) {
      const auto kind = static_cast<size_t>(error);
      note(words, rise(before.errors[kind], leg.errors[kind]));
    }
  }
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
  return counts;
}

void InputLog::tick(LocalTime now, const NodeStatus& status, std::vector<Entry>& finished) {
  if (!status.input || now < looked_at_ + kLookEvery) return;
  const Counts faults = last_ ? faults_since_last_look(*status.input) : Counts{};
  const Duration since = now - std::exchange(looked_at_, now);
  last_ = status.input;

  for (const auto& [words, count] : faults) seen_at_[words] = now;
  std::erase_if(seen_at_, [now](const auto& fault) { return now > fault.second + kRecent; });
  recent_ = fmt::format("{}", fmt::join(std::views::keys(seen_at_), ", "));

  if (status.state != NodeState::kLive || !status.date) return close(finished);
  const UtcTime date = *status.date;
  if (open_ &&
      (date < open_->to || date > open_->to + kOneFault || date > open_->from + kEntryPeriod)) {
    close(finished);
  }
  if (faults.empty()) return;
  if (!open_) {
    open_ = {.kind = std::string(kInputFaultEntry),
             .from = date - since,
             .severity = Severity::kWarning,
             .dating = dating_of(status)};
  }
  open_->to = date;
  for (const auto& [words, count] : faults) open_counts_[words] += count;
}

void InputLog::close(std::vector<Entry>& finished) {
  if (!open_) return;
  for (const auto& [words, count] : std::exchange(open_counts_, {})) {
    open_->message += fmt::format("{}{}: {}", open_->message.empty() ? "" : ", ", words, count);
  }
  finished.push_back(*std::exchange(open_, {}));
}

}  // namespace lockstep
