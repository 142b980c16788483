#pragma once

// What a hot standby (standing.h) does for the feed: it signs its own copy of each frame
// that the leader's stream lacks, a spare, under the leader's epoch and number.
//
// Spares form a second stream, which is empty while the leader does its job. Nodes draw it by the
// same ladder as any other, so the follower is one more rung, and no frame waits for an election.
// It asks nobody first, since a spare that was not needed harms nobody: if the fault is the
// follower's own, nodes have the leader's frames and do not ask.

#include <deque>

#include "core/source/inflow.h"
#include "core/source/input_loans.h"
#include "core/source/start.h"
#include "core/tree/context.h"

namespace lockstep {

class SpareSigner {
 public:
  SpareSigner(TreeContext& context, const Intake& intake, const Placement& placement,
              const Inflow& inflow, const LineOfTime& line, const Splicer& splicer,
              const InputLoans& loans)
      : context_(context),
        intake_(intake),
        placement_(placement),
        inflow_(inflow),
        line_(line),
        splicer_(splicer),
        loans_(loans) {}

  /// A verified frame that came from upstream.
  void handle_frame(LocalTime now, const Frame& frame);
  /// Takes our place in the leader's count. The frame must have been numbered.
  void take_place(const Placement::Sighting& sighting);
  /// While following, with a clock that has a mapping. `input_zero` is the feed time of a frame
  /// captured at LocalTime{}.
  void advance(LocalTime now, FeedTime input_zero, bool may_sign);
  /// Before each advance(). Gives up our place if the leader's times are about to leave ours.
  void heed_departures(LocalTime now);
  /// This source leads now.
  void stop();
  /// Its clock was wrong, and so is what it has signed and measured by that.
  void start_over() {
    stop();
    least_lag_ = jitter_ = {};
  }

  /// Whether it could sign the leader's next frame.
  [[nodiscard]] bool is_ready() const { return next_.has_value(); }
  /// Whether the leader has left our times, and has shown no landmark since.
  [[nodiscard]] bool is_left() const { return left_at_ > sighted_; }
  /// As in a LeaseBallot.
  [[nodiscard]] FrameNumber spares_until() const;
  /// Whether it has been signing much of the feed for a while.
  [[nodiscard]] bool is_busy() const { return share_of_spares_ > 1.0 / 3; }
  /// Whether the leader has come back with other pictures or later times under names that spares
  /// bear. Only a new epoch ends that.
  [[nodiscard]] bool is_contradicted() const { return is_ready() && is_contradicted_; }
  /// Whether the leader's names and times are still ours, by all that it has said.
  [[nodiscard]] bool is_in_step() const { return !is_contradicted_ && departures_.empty(); }
  /// Whether the leader has lengthened the latency since spares were signed for later frames. Those
  /// are due before its own, so an edge may be unable to play them.
  [[nodiscard]] bool has_overtaken_spares() const;
  /// Where an epoch of our own would go on, after all that either source has signed.
  [[nodiscard]] const std::optional<Start>& position() const { return next_; }

 private:
  struct Spare {
    FrameNumber number = 0;
    FeedTime deadline{};
    Duration latency{};
    size_t size = 0;
    Seq first_seq = 0;
    Seq end_seq = 0;
    /// The leader's own copy has come after all, in time to go everywhere.
    bool is_needless = false;
  };

  [[nodiscard]] Duration slack() const;
  /// Null if another follower's spares are the ones that nodes take.
  Stream* own_stream(LocalTime now);
  /// A change is in the leader's frames before it is in a beacon.
  [[nodiscard]] Duration latency() const;
  /// How long after its end a frame of the leader's is overdue.
  [[nodiscard]] Duration patience() const;
  /// Whether the leader may have had the next frame sooner than we did.
  [[nodiscard]] bool is_next_held_up() const;
  /// Whether the leader's frame after it shows that the leader had other bytes for it.
  [[nodiscard]] bool is_next_belied() const;
  [[nodiscard]] Duration wait_for_beacon() const;
  [[nodiscard]] Duration offset_for_next(Duration offset, FeedTime input_zero) const;
  /// Moves past the frames that the leader has sent, and signs those that are `wait` overdue.
  /// `offset` takes our capture times to the leader's.
  void sign_overdue(Stream& stream, FeedTime input_zero, Duration offset, FeedTime feed_now,
                    Duration wait);
  void sign_frame(Stream& stream, Frame frame);
  void forget_spares(Stream& stream, FeedTime now);
  void sign_beacon(LocalTime now, Stream& stream);

  TreeContext& context_;
  const Intake& intake_;
  const Placement& placement_;
  const Inflow& inflow_;
  const LineOfTime& line_;
  const Splicer& splicer_;
  const InputLoans& loans_;
  std::optional<SigningKey> key_;
  /// Of our stream of spares.
  Beacon beacon_;

  /// The first frame that neither source is known to have signed.
  std::optional<Start> next_;
  /// Our input broke here, so the leader may count the frames after it differently.
  Intake::Serial broke_at_ = 0;
  /// With another encoder, none is ever found.
  bool has_found_landmark_ = false;
  FrameNumber signed_until_ = 0;
  int spares_in_a_row_ = 0;
  bool is_contradicted_ = false;
  /// The leader's departures that have yet to be compared with our input.
  std::deque<Departure> departures_;
  /// The last that it has told of, and whether our input has been found to depart with it.
  std::optional<Departure> last_departure_;
  bool departs_alike_ = false;
  /// The frames of the last departure that ours did not share, and of the last landmark found.
  FrameNumber left_at_ = 0;
  FrameNumber sighted_ = 0;
  /// How long after its end a frame of the leader's can be here, and when that was last seen.
  Duration least_lag_{};
  LocalTime lag_seen_at_ = kLongAgo;
  /// How much later than that it is, on average.
  Duration jitter_{};
  /// The spares that are not yet due.
  std::deque<Spare> spares_;
  /// Of the last second's frames, roughly.
  double share_of_spares_ = 0;
};

}  // namespace lockstep
