#include "app/program/channel_viewers.h"

#include <algorithm>

#include "core/control/rights.h"

namespace lockstep {
namespace {

/// Players are about so far behind, so an operator has that long to switch before they need the
/// end.
constexpr Duration kEndsAfter = 6s;

/// The turn after which the channel is off air at `date`, or null. Players wait through a short
/// pause.
const Turn* ended_by(std::span<const Turn> turns, UtcTime date) {
  const auto is_empty = [](const Turn& turn) { return turn.until <= turn.at; };
  auto next = std::ranges::upper_bound(turns, date, {}, &Turn::at);
  if (next == turns.begin() || date < std::prev(next)->until) return nullptr;
  const Turn& last = *std::prev(next);
  next = std::find_if_not(next, turns.end(), is_empty);
  const bool goes_on =
      next != turns.end() && (next->at <= std::max(last.at, last.until) + Turn::kLongPause ||
                              next->at <= date + Rights::Match::kLead);
  return goes_on ? nullptr : &last;
}

}  // namespace

ChannelViewers::ChannelViewers(ViewerServer& server) : feed_(server, kChannelName) {
  feed_.open(local_now());
}

bool ChannelViewers::publish(const std::string& feed, const FramePtr& frame, LocalTime due) {
  if (!feed_.is_open()) feed_.open(due);
  carried_ = feed;
  due_ = due;
  captured_ = frame->capture_utc;
  feed_.present()->note_begun();
  return feed_.present()->publish(frame, due);
}

void ChannelViewers::note_stall(LocalTime now, std::span<const Turn> turns, const std::string& feed,
                                Cause cause) {
  if (!feed_.is_open()) return;
  if (due_ != kNever) {
    const auto next = std::ranges::upper_bound(turns, date_at(now), {}, &Turn::at);
    if (next == turns.begin() || date_at(now) >= std::prev(next)->until ||
        (feed != std::prev(next)->feed && feed != carried_))
      return;
  }
  feed_.present()->note_stall(cause);
}

void ChannelViewers::tick(LocalTime now, std::span<const Turn> turns) {
  feed_.tick(now);
  if (now - kLongestUsualPause < due_) return;
  const Turn* ended = ended_by(turns, date_at(now) - kLongestUsualPause);
  if (ended == nullptr) {
    if (!feed_.is_open()) feed_.open(now);
  } else if (ended->is_withdrawn) {
    feed_.close();
  } else if (feed_.is_open() && now >= due_ + kEndsAfter) {
    feed_.finish(now);
  }
}

bool ChannelViewers::is_watched(LocalTime now) {
  // Longer than a player waits between two requests.
  constexpr Duration kWatchedFor = 10s;
  if (feed_.present() != nullptr && feed_.present()->take_was_watched()) watched_at_ = now;
  return now < watched_at_ + kWatchedFor;
}

ViewerFeedStatus ChannelViewers::status() const {
  return feed_.present() != nullptr ? feed_.present()->status() : ViewerFeedStatus{};
}

}  // namespace lockstep
