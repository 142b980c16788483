#pragma once

// A source whose oscillator has jumped, or has stood still in a pause, would sign wrong times for
// every site, and a signed time cannot be taken back. The network needs a round trip to show such a
// jump, but there is a sign of it at once. After a jump forward the process seems to have been
// frozen, and after a standstill the encoder's stamps leap ahead. A short jump either way shows as
// pictures that stray further from their stamps than this encoder's have been doing.
//
// From such a sign on the source signs nothing, until the encoder or its peers bear its clock out.
// For a short stray alone it waits only while that costs no frame.
// If the clock has had to be set right by then, so are the capture times that are kept in it.

#include "core/clock/messages.h"
#include "core/source/intake.h"

namespace lockstep {

class ClockCheck {
 public:
  /// What the node's clock says of itself.
  struct Reading {
    std::optional<TimelineId> timeline;
    Era era{};
    /// The feed time at LocalTime{}.
    FeedTime zero{};
    /// It has been measured well enough to lock.
    bool is_sure = false;
    /// By the peers that have answered since they were last asked.
    bool is_borne_out = false;
    /// The end of the process's last freeze.
    LocalTime thawed_at = kLongAgo;
    /// How long a frame can wait here and still reach every edge.
    Duration slack = kForever;
  };

  struct Outcome {
    /// The peers must be asked now.
    bool asks_peers = false;
    /// The oscillator had jumped. The intake is put right, and any other local time from before now
    /// is void.
    bool has_jumped = false;
  };

  explicit ClockCheck(Intake& intake) : intake_(intake) {}

  /// Before anything is done with new input.
  [[nodiscard]] Outcome advance(LocalTime now, const Reading& clock);
  [[nodiscard]] bool is_in_doubt() const { return doubt_.has_value(); }

 private:
  struct Picture {
    LocalTime capture;
    ts::Ticks stamp = 0;
  };

  struct Doubt {
    LocalTime since;
    /// The pieces before this one were timed before the sign.
    Intake::Serial first = 0;
    /// The encoder's line as it was before the sign.
    std::optional<Picture> line;
    /// How far pictures could then stray from it, and how far they have since.
    Duration leeway{};
    Duration stray{};
    /// The only sign is a stray that is common in encoders, and so not worth a frame.
    bool is_slight = true;
  };

  static Duration longest_wait(const Doubt& doubt, const Reading& clock);
  /// Ends any doubt. `sign` stands in for one, if a jump is found only after it has ended.
  Outcome go_on(LocalTime now, const Reading& clock, const Doubt& sign);
  /// How long after its place on `line` a picture was captured.
  static Duration lateness(const Picture& picture, const Picture& line);
  [[nodiscard]] std::optional<Picture> picture_at(Intake::Serial serial) const;
  /// How far a picture may stray from the line without that being a sign.
  [[nodiscard]] Duration leeway() const;
  /// Returns how far the new pictures have strayed in a way that a jump could explain.
  Duration read_input();
  Duration follow(const Picture& picture);
  [[nodiscard]] bool is_borne_out_by_encoder(const Doubt& doubt) const;
  /// The mapping has been set ahead by `step`.
  void retime(LocalTime now, const Doubt& doubt, Duration step);

  Intake& intake_;
  Intake::Serial next_ = 0;
  /// The last reading that was sure and in no doubt.
  std::optional<Reading> trusted_;
  Era era_{};
  LocalTime thawed_at_ = kLongAgo;
  LocalTime advanced_at_ = kNever;
  std::optional<Doubt> doubt_;
  /// The mapping may yet be found wrong, though nothing is being held back for that.
  bool may_step_ = false;

  /// A picture that was not delayed: stamps run on from it as local time does.
  std::optional<Picture> line_;
  /// By how much pictures have lately come before the line, and so moved it.
  Duration gained_{};
  /// How far the encoder itself has lately moved the line.
  Duration sway_{};
  LocalTime line_since_{};
  LocalTime on_line_at_ = kLongAgo;
  std::optional<Picture> newest_;
};

}  // namespace lockstep
