#pragma once

// What makes a node a source: its input, and the rules by which it takes and gives up the lead.
//
// source_state.h has its states, and says who may sign. A source leads when the leader has failed
// (LeaderWatch), which covers a first start, a restart and a standby's takeover alike, and it
// follows again as soon as it sees a higher epoch. Names never clash, because each spell in the
// lead has an epoch of its own.

#include <compare>

#include "core/base/freeze_watch.h"
#include "core/feed/ranking.h"
#include "core/source/clock_check.h"
#include "core/source/input_loans.h"
#include "core/source/leader_watch.h"
#include "core/source/publisher.h"
#include "core/source/source_state.h"
#include "core/source/spare_signer.h"
#include "core/source/standing.h"

namespace lockstep {

class Source : EventSink {
 public:
  Source(SourceSettings settings, TreeContext& context, FeedClock& clock,
         const FreezeWatch& freezes, Lease& lease, LocalTime now);

  InputSink& input() { return splicer_; }
  [[nodiscard]] Duration input_slack() const { return slack_in(publisher_.budget()); }
  /// The status of this source's own input, whatever the other source lends it.
  [[nodiscard]] InputStatus input_status(LocalTime now) const;
  /// Whether that input has lately lost packets that edges need not lack.
  [[nodiscard]] bool has_hidden_input_loss(LocalTime now) const;

  /// `clip` is null if there is none. Under `slate on`, nothing is signed while the clip
  /// `is_awaited`.
  void set_slate(std::shared_ptr<const io::SlateClip> clip, bool is_awaited);
  [[nodiscard]] const SlateSwitch& slate() const { return slate_; }

  /// Whether this source, as a follower, is hot, and if not, why.
  [[nodiscard]] Standing standing(LocalTime now) const;
  [[nodiscard]] bool is_hot(LocalTime now) const {
    return !context_.leading && standing(now) == Standing::kHot;
  }

  /// For this source's ballots. Nothing if it leads, or stays cold.
  [[nodiscard]] std::optional<FrameNumber> spares_until(LocalTime now) const;

  [[nodiscard]] const Gate& gate() const { return gate_; }
  /// Obeys `take-lease`. Returns false if this source hears a leader, or holds the lease.
  bool override_lease(LocalTime now);

  void handle_date(LocalTime now, UtcTime date) { publisher_.handle_date(now, date); }
  void set_latency(Duration latency, bool is_delay_stated) {
    settings_.latency = latency;
    settings_.is_delay_stated = is_delay_stated;
  }
  /// The newest signed epoch that this source held before it restarted.
  void recall(const SignedEpoch& signed_epoch) { recalled_ = signed_epoch; }
  /// A verified frame that came from upstream.
  void handle_frame(LocalTime now, const FramePtr& frame);
  /// A message of Channel::kSources.
  void handle_message(LocalTime now, const Peer& from, ByteView message);
  void hear(LocalTime now, const PeerNews& news);
  void peer_down(NodeId peer) { watch_.forget(peer); }
  /// The node has moved to another source's epoch.
  void yield(LocalTime now);
  /// Takes the RTP and HLS numbers of a genuine signed epoch other than ours.
  void hear_numbers(const SignedEpoch& other);
  /// A signed epoch that the node has refused. It may be that of a source which this one replaces.
  void hear_predecessor(const SignedEpoch& other);
  /// A genuine signed epoch that ours does not supersede, or whose numbers are ahead of ours.
  void handle_conflict(LocalTime now, const SignedEpoch& other);
  /// A leader has met a higher epoch whose source lacks the lease, and is to move above it.
  void outbid(const SignedEpoch& other);

  /// Again and again before an upgrade. Returns whether the next program is to resume().
  bool prepare_handover(LocalTime now, bool is_input_replayed);
  /// How long its input waits for the feed's times. It is negative for one that lags.
  [[nodiscard]] Duration held_back() const;
  /// Enters Resuming, at the start of a program whose last led until `handed_over_at`.
  void resume(LocalTime handed_over_at, bool has_passed_input);
  void note_handed_over(Epoch epoch) { handed_epoch_ = epoch; }

  /// Takes the lead only if `may_lead`. Returns whether the node's epoch changed.
  bool advance(LocalTime now, bool may_lead);
  [[nodiscard]] LocalTime next_wake() const {
    return std::min(splicer_.has_own() ? kNever : framer_.next_wake(), slate_.next_wake());
  }

 private:
  /// When the other source last spoke and last told of its input's pictures, and its last numbers.
  struct OtherSource {
    LocalTime heard_at = kLongAgo;
    LocalTime picture_at = kLongAgo;
    Bytes numbers;
  };
  /// What a follower knows of the leader's upgrade, which may excuse a pause in its frames.
  struct LeadersUpgrade {
    /// When the leader last said that it would keep the lead through one.
    LocalTime told_at = kLongAgo;
    /// Since when this source has had a reason to lead, but for that.
    LocalTime fails_since = kNever;
    /// How far the leader says that its frames have come, and when it first said so.
    std::pair<Epoch, FrameNumber> count;
    FeedTime count_since{};
  };

  // In every state.
  /// The state's fields. Resuming is a kind of Following, and Claiming a kind of Leading.
  Following& following();
  Leading& leading();
  [[nodiscard]] const EpochStart& epoch_start() const {
    return context_.feed.signed_epoch().epoch_start.body;
  }
  [[nodiscard]] bool is_own_epoch() const {
    return context_.feed.has_epoch() && epoch_start().source.id() == context_.self;
  }
  /// Takes the framer's events, which speak as if this source led.
  void report(Event event) override;
  void advance_loans(LocalTime now);
  /// Hears the leader's numbers, and tells other sources ours.
  void share_numbers(LocalTime now);
  /// Returns whether anything may be signed by the clock.
  bool check_clock(LocalTime now);
  /// Compares our input with the feed. The clock must have a mapping.
  std::vector<Placement::Sighting> compare(LocalTime now, bool at_once = false);
  /// How much later than the feed our input brings its pictures; 0 unless one has aired.
  [[nodiscard]] Duration lag(LocalTime now) const;
  /// How far an input may be from the feed, and keep its times.
  [[nodiscard]] Duration most_lag() const { return most_lag_in(publisher_.budget()); }
  /// What to add to our own capture times to get the feed's. Our input must be placed.
  [[nodiscard]] Duration offset_of_line(LocalTime now) const;
  void drop_old_input(LocalTime now);
  /// Our next epoch must start above that beacon's numbers, and its source may be using more.
  void leave_numbers_of(const Beacon& dropped);

  // While following or resuming.
  /// Measures the feed's times at the landmarks, and signs any spares that are due.
  void stand_in(LocalTime now, std::span<const Placement::Sighting> sightings, bool may_lead);
  /// Returns the reason to lead, if there is one.
  std::optional<std::string_view> watch_leader(LocalTime now);
  /// Whether the feed has had, or may have had, all that our input has brought, and well before.
  [[nodiscard]] bool is_catching_up(LocalTime now) const;
  /// Whether our input is far ahead, and by the feed's times the leader's next frame is not due.
  [[nodiscard]] bool is_ahead_of_leader(LocalTime now) const;
  /// Whether the leader, which is heard, would. No reason to lead counts then.
  [[nodiscard]] bool would_take_lead_back(LocalTime now, bool offers_slate) const;
  /// Whether our input has had pictures for so long, and the leader's none, that no lag explains
  /// it.
  [[nodiscard]] bool alone_has_pictures(LocalTime now);
  /// Whether another source is signing spares just now.
  [[nodiscard]] bool has_others_spares(LocalTime now) const;
  /// After a restart, the feed's time by the encoder's time stamps, which have run on meanwhile.
  /// Nothing if the neighbours' clocks rule that out, as when the encoder has restarted too.
  [[nodiscard]] std::optional<FeedTime> time_by_encoder(LocalTime now) const;
  /// Whether the leader shows its slate while our input brings pictures that the feed has not had.
  [[nodiscard]] bool has_match_beside_slate(LocalTime now) const;
  [[nodiscard]] bool could_mend_leaders_loss(LocalTime now) const;

  // From one state to another.
  void take_lead(LocalTime now, std::string_view reason);
  /// Settles which earlier record a new epoch goes on from, if the node holds none.
  void choose_past();
  /// Where feed time starts, when no running node can tell it.
  [[nodiscard]] FeedTime first_reading(LocalTime now) const;
  void inherit(const SignedEpoch& past, bool keeps_timeline);
  /// Withdraws a claim that no node has followed in time.
  void review_claim(LocalTime now);
  void follow(LocalTime now, std::string_view reason);

  // While claiming or leading.
  /// Opens a higher epoch if a rival's record or a new key calls for one.
  void review_epoch(LocalTime now);
  /// What this source added to its capture times before its restart, if the stamps bear that out.
  std::optional<Duration> recalled_offset(LocalTime now);
  /// Until when our input may bring moments that the feed has had by `horizon`, with nothing in the
  /// pictures to show it.
  [[nodiscard]] LocalTime end_of_repeats(LocalTime now, LocalTime horizon) const;
  /// Ends the publisher's wait if the input has a frame to go on with. `is_open` if the epoch has
  /// begun, so that it cannot go back.
  void try_start(LocalTime now, Epoch epoch, bool is_open);
  /// With no `offset`, the publisher goes by its own input's times.
  void go_on(const Start& start, Epoch epoch, std::optional<Duration> offset);
  void publish(LocalTime now);
  void publish_frames(LocalTime now);
  /// Above every epoch that this source knows of.
  Epoch next_epoch();
  void open_epoch(LocalTime now, Epoch epoch, TimelineId timeline, std::string_view reason,
                  Severity severity = Severity::kWarning);
  /// Opens an epoch that does not unseat a source which has taken over meanwhile.
  void move_just_above(LocalTime now, std::string_view reason, Severity severity);

  // In source_handover.cpp.
  [[nodiscard]] bool is_resuming(LocalTime now) const;
  [[nodiscard]] bool is_leader_upgrading(LocalTime now) const;
  /// The leader's own beacons show that it has no frames, so it is not merely linking up again.
  [[nodiscard]] bool is_leader_upgrading_without_frames(LocalTime now) const;
  /// As watch_leader(), but it allows for either source's upgrade.
  std::optional<std::string_view> reason_to_lead(LocalTime now);

  // In source_lease.cpp.
  /// While leading. A source that has stalled waits for a start, as it does after a restart.
  void review_lease(LocalTime now);
  /// While following: whether the leader still allows for what this source signs beside it.
  [[nodiscard]] bool may_overlap(LocalTime now) const { return now < may_overlap_until(); }
  [[nodiscard]] LocalTime may_overlap_until() const;
  /// Whether any lease of its must have ended, so that there is no horizon to wait for.
  [[nodiscard]] bool is_leader_long_gone(LocalTime now) const;

  // In source_slate.cpp.
  [[nodiscard]] bool is_slate_held() const;
  /// By the newest beacon.
  [[nodiscard]] SlateState feeds_slate() const;
  [[nodiscard]] SlateState own_slate(LocalTime now) const;
  /// Whether no picture has come for a while, and none is to be expected.
  [[nodiscard]] bool has_input_failed(LocalTime now) const;
  /// While leading. No further frame of the input is signed then.
  [[nodiscard]] bool is_slate_due(LocalTime now);
  /// While following: whether our slate is as good as input, should the leader's frames stop.
  [[nodiscard]] bool could_lead_with_slate(LocalTime now) const;
  /// Never more than its next beacon will show, or two leaders could each outrank the other.
  [[nodiscard]] Rank own_rank(LocalTime now) const;
  [[nodiscard]] std::strong_ordering rank_beside(LocalTime now, const Beacon& other) const;
  void advance_slate(LocalTime now);
  /// While following: gives up our place in the leader's counts whenever its slate has moved on.
  void follow_slate();
  void tell_of_pictures(LocalTime now, NodeId source);
  /// Its first picture gets that capture time. The last source may have aired more until `horizon`.
  void raise_slate(LocalTime now, FeedTime capture, LocalTime horizon = kLongAgo);
  /// Ends the publisher's wait.
  void start_on_slate(LocalTime now, Epoch epoch);
  /// The publisher must be between two frames.
  void cut_to_slate(LocalTime now);

  SourceSettings settings_;
  TreeContext& context_;
  FeedClock& clock_;
  const FreezeWatch& freezes_;
  Intake intake_;
  SlateSwitch slate_{intake_, context_.events};
  Framer framer_;
  Splicer splicer_;
  InputLoans loans_;
  Placement placement_{intake_};
  Numberer numberer_{intake_, settings_.standby};
  ClockCheck clock_check_{intake_};
  LineOfTime line_;
  Gate gate_;
  Publisher publisher_;
  Inflow inflow_;
  SpareSigner spare_signer_;
  LeaderWatch watch_;

  SourceState state_;

  // What a new epoch goes on from. It must also start above both floors.
  std::optional<SignedEpoch> recalled_;
  /// The furthest record of a revoked source, while the node has no other.
  std::optional<SignedEpoch> predecessor_;
  std::optional<Epoch> handed_epoch_;
  Epoch epoch_floor_ = 0;
  FrameNumber number_floor_ = 0;

  // What outlasts a change of state.
  OtherSource other_;
  LeadersUpgrade upgrade_;
  /// The source to move above has input, so that waits until this one has too.
  bool is_rival_better_ = false;
  /// The last epoch of a higher rank to be met, and when. It is given time to move above ours.
  std::pair<Epoch, LocalTime> deferred_to_{0, kLongAgo};
  /// The other source that this one last went on from.
  std::optional<Certificate> last_leader_;
  /// Our numbers as we last gave up the lead, and when that was.
  Bytes parting_numbers_;
  LocalTime parted_at_ = kLongAgo;
  LocalTime first_locked_at_ = kNever;
  /// Since the start, or the last long freeze.
  LocalTime awake_since_;
  LocalTime next_telling_ = kLongAgo;
  LocalTime next_upgrade_notice_ = kLongAgo;
  bool is_clip_awaited_ = false;
  /// When this source last could have led with its slate.
  LocalTime slate_offered_at_ = kLongAgo;
  LocalTime alone_has_pictures_since_ = kNever;
  LocalTime slate_commanded_at_ = kLongAgo;
  std::optional<FeedTime> slate_followed_until_;
  bool changed_epoch_ = false;
};

}  // namespace lockstep
