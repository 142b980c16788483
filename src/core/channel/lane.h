#pragma once

// A channel as its outputs of one shift have it. Those that leave at different times pass a cut at
// different times, so each shift has a lane.

#include "core/channel/twin_talk.h"

namespace lockstep {

class ChannelLane {
 public:
  struct Outcome {
    Switcher::Choice choice;
    /// For RTP outputs and for viewers. A frame that passes has neither while its numbers wait for
    /// a twin's word.
    std::optional<Frame> numbered;
    std::optional<Frame> marked;
  };

  /// For each frame of each feed, at its time. `twins` is null at a site with one host.
  Outcome offer(const std::string& feed, const Frame& frame, LocalTime due, const TwinTalk* twins,
                bool has_viewers);
  /// Adds what the twins should know of it. The lane that has viewers must come first.
  void tell(LocalTime now, ChannelWords& words) const;
  [[nodiscard]] bool has_frames(LocalTime now) const;

  Switcher switcher;
  ChannelNumbering numbering;
  ChannelMarks marks;

 private:
  void agree_on_dates(std::span<const DateLead> twins, bool may_answer);

  LocalTime offered_at_ = kLongAgo;
  LocalTime passed_at_ = kLongAgo;
  /// By feed: the date at which a frame is due, less the time here.
  std::map<std::string, Duration> date_offsets_;
  /// For the next turn: by this host, and the most by any twin.
  DateLead own_lead_;
  std::optional<Duration> twins_lead_;
};

}  // namespace lockstep
