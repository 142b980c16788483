#pragma once

// What makes a node a source: its input, and the rules by which it takes and gives up the lead.
//
// Every source starts by following, like a relay. It leads when the leader has failed
// (LeaderWatch), which covers a first start, a restart and a standby's takeover alike, and it
// follows again as soon as it sees a higher epoch. Names never clash, because each spell in the
// lead has an epoch of its own.

#include "core/base/freeze_watch.h"
#include "core/source/clock_check.h"
#include "core/source/input_loans.h"
#include "core/source/leader_watch.h"
#include "core/source/publisher.h"
#include "core/source/understudy.h"

namespace lockstep {

class Source : EventSink {
 public:
  Source(SourceSettings settings, TreeContext& context, FeedClock& clock,
         const FreezeWatch& freezes, LocalTime now);

  InputSink& input() { return splicer_; }
  [[nodiscard]] Duration input_slack() const {
    return slack_in(publisher_.latency() - settings_.encoder_delay);
  }
  /// Of this source's own input, whatever the other source lends it.
  [[nodiscard]] InputStatus input_status(LocalTime now) const;
  /// Whether that input has lately lost packets that edges need not lack.
  [[nodiscard]] bool has_hidden_input_loss(LocalTime now) const;

  void handle_date(LocalTime now, UtcTime date) { publisher_.handle_date(now, date); }
  /// A latency that goes with another `encoder_delay` may be too short for ours, so it waits for a
  /// restart with that.
  void set_latency(Duration latency, Duration encoder_delay) {
    if (encoder_delay == settings_.encoder_delay) settings_.latency = latency;
  }
  /// The newest signed epoch that this source held before it restarted.
  void recall(const SignedEpoch& signed_epoch) { recalled_ = signed_epoch; }
  /// A verified frame that came from upstream.
  void handle_frame(LocalTime now, const FramePtr& frame);
  /// Of Channel::kSources.
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void hear(LocalTime now, const PeerNews& news);
  void peer_down(NodeId peer) { watch_.forget(peer); }
  /// The node has moved to another source's epoch.
  void yield(LocalTime now);
  /// Of a genuine signed epoch other than ours.
  void hear_numbers(const SignedEpoch& other);
  /// A signed epoch that the node has refused. It may be that of a source which this one replaces.
  void hear_predecessor(const SignedEpoch& other);
  /// A genuine signed epoch that ours does not supersede, or whose numbers are ahead of ours.
  void handle_conflict(LocalTime now, const SignedEpoch& other);

  /// Takes the lead only if `may_lead`. Returns whether the node's epoch changed.
  bool advance(LocalTime now, bool may_lead);
  [[nodiscard]] LocalTime next_wake() const {
    return splicer_.has_own() ? kNever : framer_.next_wake();
  }

 private:
  /// An epoch that brings in another encoder, until some node is heard to follow it.
  struct Claim {
    SignedEpoch before;
    LocalTime since;
  };

  /// Takes the framer's events, which speak as if this source led.
  void report(Event event) override;
  /// Hears the leader's numbers, and tells other sources ours.
  void share_numbers(LocalTime now);
  /// Returns whether anything may be signed by the clock.
  bool check_clock(LocalTime now);
  void drop_old_input(LocalTime now);
  /// Returns the reason to lead, if there is one.
  std::optional<std::string_view> watch_leader(LocalTime now);
  [[nodiscard]] bool is_own_epoch() const;
  [[nodiscard]] bool alone_has_pictures(LocalTime now) const;
  /// Whether another source is signing spares just now.
  [[nodiscard]] bool has_understudy(LocalTime now) const;
  /// After a restart, the feed's time by the encoder's time stamps, which have run on meanwhile.
  /// Nothing if the neighbours' clocks rule that out, as when the encoder has restarted too.
  [[nodiscard]] std::optional<FeedTime> time_by_encoder(LocalTime now) const;
  [[nodiscard]] bool could_mend_leaders_loss(LocalTime now) const;
  /// Where feed time starts, when no running node can tell it.
  [[nodiscard]] FeedTime first_reading(LocalTime now) const;
  /// Settles which earlier record a new epoch goes on from, if the node holds none.
  void choose_past();
  [[nodiscard]] bool may_change_encoder(LocalTime now, const Handover& handover,
                                        const SignedEpoch& last) const;
  void take_lead(LocalTime now, std::string_view reason);
  /// A source that was cut off just as it took the lead would come back with the highest epoch, and
  /// make every edge wait for a keyframe. If some node did see the epoch, it is as if this source
  /// had died.
  void withdraw_claim(LocalTime now);
  void follow(LocalTime now, std::string_view reason);
  void publish(LocalTime now);
  /// Above every epoch that this source knows of.
  Epoch next_epoch();
  void open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, Handover handover,
                  std::string_view reason);

  SourceSettings settings_;
  TreeContext& context_;
  FeedClock& clock_;
  const FreezeWatch& freezes_;
  Intake intake_;
  Framer framer_;
  Splicer splicer_;
  InputLoans loans_;
  Shadow shadow_;
  Numberer numberer_{intake_, settings_.standby};
  ClockCheck clock_check_{intake_};
  CaptureOffset offset_;
  Publisher publisher_;
  Inflow inflow_;
  Understudy understudy_;
  LeaderWatch watch_;

  std::optional<SignedEpoch> recalled_;
  /// The furthest record of a revoked source, while the node has no other.
  std::optional<SignedEpoch> predecessor_;
  std::optional<Claim> claim_;
  LocalTime first_locked_at_ = kNever;
  LocalTime other_source_heard_at_ = kLongAgo;
  /// The next epoch of ours must be above these.
  Epoch epoch_floor_ = 0;
  FrameNumber number_floor_ = 0;
  /// Our numbers as we last gave up the lead, and when that was.
  Bytes parting_numbers_;
  LocalTime parted_at_ = kLongAgo;
  LocalTime next_telling_ = kLongAgo;
  /// The last that another source has told.
  Bytes others_numbers_;
  /// Our input is far behind that source's, and new numbers must not bring its pictures again.
  std::optional<PictureTime> published_by_rival_;
  bool must_move_above_ = false;
  /// The source to move above has input, so that waits until this one has too.
  bool is_rival_better_ = false;
  bool changed_epoch_ = false;
};

}  // namespace lockstep
