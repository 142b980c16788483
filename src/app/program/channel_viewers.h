#pragma once

// Serves a channel to viewers as a feed is served. A feed's playlist begins and ends with its
// right, and a channel's by its schedule.

#include <span>

#include "app/program/viewed_feed.h"
#include "core/base/turn.h"

namespace lockstep {

/// Viewers ask for it as for a feed of this name.
inline constexpr const char* kChannelName = "channel";

class ChannelViewers {
 public:
  explicit ChannelViewers(ViewerServer& server);

  bool publish(const std::string& feed, const FramePtr& frame, LocalTime due);
  /// It heeds only the feed that it carries or waits for.
  void note_stall(LocalTime now, std::span<const Turn> turns, const std::string& feed, Cause cause);
  void tick(LocalTime now, std::span<const Turn> turns);
  [[nodiscard]] ViewerFeedStatus status() const;
  /// Whether anybody has asked for it of late.
  bool is_watched(LocalTime now);
  /// That of the last frame.
  [[nodiscard]] const std::string& feed() const { return carried_; }

 private:
  /// The capture date of a frame that would be due now. It must have had one.
  [[nodiscard]] UtcTime date_at(LocalTime now) const { return captured_ + (now - due_); }

  ViewedFeed feed_;
  LocalTime watched_at_ = kLongAgo;
  // Of the last frame.
  std::string carried_;
  LocalTime due_ = kNever;
  UtcTime captured_{};
};

}  // namespace lockstep
