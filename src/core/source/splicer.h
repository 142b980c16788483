#pragma once

// Fills the holes in a source's input from another source's input of the same encoder.
//
// While its own input runs unbroken, it passes straight through. At a break, or in a silence, the
// output goes on along the other source's packets from the same place, until it meets its own input
// again. The framer sees one stream that lacks only what both inputs lack, and it is still the
// framer that judges whether a frame is whole. Where a copy's place is not proven, the output goes
// on only with what is proven to be new, and the framer is told of a loss.
//
// The other source may have the same pictures from another muxer, with its sound and tables in
// other places. So its packets go only into a hole that is proven: by our transport, by a counter,
// by a silence as long as the whole wait, or by packets of a picture that we lack. A pause is none.

#include <vector>

#include "core/source/copy_place.h"
#include "core/ts/counter.h"

namespace lockstep {

/// An input that has lost something is likely to do so again for so long.
inline constexpr Duration kLossyFor = 10s;

class Splicer final : public InputSink {
 public:
  explicit Splicer(InputSink& output) : output_(output) {}

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt = {}) override;
  void handle_loss(LocalTime now, size_t most_bytes = kUnknownLoss) override;
  void handle_restart(LocalTime now, InputSender sender = {}) override;
  void expect_hidden_loss() override {
    may_hide_loss_ = true;
    output_.expect_hidden_loss();
  }
  void expect_more(LocalTime by) override { output_.expect_more(by); }
  [[nodiscard]] LocalTime borrowed_until(LocalTime now) const override {
    return is_loan_ready_ ? now : lent_until_;
  }
  void handle_legs(std::vector<LegStatus> legs) override { output_.handle_legs(std::move(legs)); }

  /// How long packets after a break may wait for those before it. With nothing, as when there is
  /// no other source, the input is not even logged.
  void set_patience(LocalTime now, std::optional<Duration> patience);
  /// Passes on all that need not wait.
  void advance(LocalTime now);

  [[nodiscard]] const PacketLog& own() const { return own_; }
  [[nodiscard]] bool is_on_slate() const { return is_on_slate_; }
  /// The other source's packets go here, with times of arrival by its own clock.
  PacketLog& borrowed() { return borrowed_; }
  /// What to add to those times to get our own input's.
  void set_lag_behind_loan(Duration lag) { lag_behind_loan_ = lag; }
  /// The output has to look for such losses once it has had any of the loan.
  void set_loan_may_hide_loss(bool may_hide_loss) { loan_may_hide_loss_ = may_hide_loss; }
  /// Trails of packets that were passed on, the newest first and then ever further apart.
  [[nodiscard]] std::vector<Fingerprint> landmarks() const;
  [[nodiscard]] std::vector<Fingerprint> proofs_of_stream() const { return passed_.some_proofs(); }
  [[nodiscard]] bool has_proof_of_stream() const { return passed_.has_proof(); }

  /// Whether the output waits, at a break or in a silence, for what another source may have.
  [[nodiscard]] bool can_use_loan(LocalTime now) const {
    return has_own() || (is_silent(now) && now < passed_arrival_ + kLongestSilence);
  }
  /// Whether nothing but a pause or a silence hints at a loss where the output stands.
  [[nodiscard]] bool has_only_paused() const;
  /// Whether our own input would surely have brought by now what the other had at that time.
  [[nodiscard]] bool is_overdue(LocalTime now, LocalTime others_arrival) const;
  /// It rises with each packet that is passed on.
  [[nodiscard]] PacketLog::Serial place() const { return passed_.end(); }
  [[nodiscard]] Duration patience() const { return patience_.value_or(0ms); }
  /// Whether packets have come that the output has yet to see.
  [[nodiscard]] bool has_own() const { return own_place_.next < own_.end(); }
  /// How far the output has gone on since its own input's last packet.
  [[nodiscard]] Duration borrowed_for() const {
    return passed_arrival_ - std::min(last_arrival_, own_reached_);
  }
  /// When the output last went on after a break without the loan that it had waited for, or lost
  /// its lender.
  [[nodiscard]] LocalTime gave_up_at() const { return gave_up_at_; }
  /// When its own input last came after an unusual pause.
  [[nodiscard]] LocalTime held_up_at() const { return held_up_at_; }
  /// When the first bytes of its present sender came, of those that were passed on.
  [[nodiscard]] LocalTime new_sender_at() const { return new_sender_at_; }
  [[nodiscard]] bool may_hide_loss() const { return may_hide_loss_; }
  /// When packets that its own input had lost were last replaced.
  [[nodiscard]] LocalTime mended_at() const { return mended_at_; }

 private:
  using Serial = PacketLog::Serial;
  /// By then the other source would have lent something, if the encoder were running.
  static constexpr Duration kLongestSilence = 700ms;

  struct Datagram {
    Bytes bytes;
    LocalTime arrived{};
    Duration doubt{};
  };

  enum class Leg : std::uint8_t {
    kOwn,
    /// The loan shows that nothing was lost in it.
    kOwnAfterPause,
    kBorrowed,
  };
  /// Reasons to believe that one input's next packet comes before the other's. The last is the
  /// best.
  enum class Evidence : std::uint8_t {
    kNone,
    kFitsTheCounters,
    kFitsAfterItsHole,
    kIsProven,
  };

  void note_pause(LocalTime arrived, Duration pause);
  [[nodiscard]] Duration longest_usual_pause() const;
  [[nodiscard]] bool is_silent(LocalTime now) const;
  /// `follows_break`: one has shown just after them, so it may lie before any of them.
  void log_unvouched(bool follows_break);
  void find_own_place(LocalTime now);
  /// A slower leg or sender may bring pictures that a loan has passed on, even seconds later.
  void skip_lent_pictures();
  void find_borrowed_place();
  [[nodiscard]] bool is_at_cut_without_silence() const;
  /// Nothing if it is too soon to say.
  [[nodiscard]] std::optional<Leg> next_leg(LocalTime now) const;
  [[nodiscard]] std::optional<Leg> leg_after_pause(Duration overdue) const;
  [[nodiscard]] std::optional<Leg> leg_without_loan(LocalTime now, Duration overdue) const;
  /// Whether our own input certainly lacks something where the output stands.
  [[nodiscard]] bool has_proven_hole(LocalTime now) const;
  /// Where our own input goes on if no loan leads up to it.
  [[nodiscard]] std::optional<Serial> own_start() const;
  /// Where the loan goes on, if it has anything that is proven to be new.
  [[nodiscard]] std::optional<Serial> borrowed_start() const;
  /// Whether the datagram at `next` could follow the output, by its continuity counters.
  [[nodiscard]] bool fits_counters(const PacketLog& input, Serial next) const;
  [[nodiscard]] Evidence weigh(const PacketLog& input, CopyPlace place, const PacketLog& rival,
                               Serial rivals_next) const;
  /// When the packet that the loan goes on with would have come on our own input.
  [[nodiscard]] LocalTime borrowed_arrival() const;
  /// The other's input may be ahead of ours. Passed on at once, its frames would be captured early.
  /// Only a picture that waits in our own input shows that all before it is due.
  [[nodiscard]] bool is_borrowed_early(LocalTime now) const {
    return borrowed_arrival() > now && own_picture() == nullptr;
  }
  /// The first in our own input that the output has yet to reach, if it is on the same line of
  /// time.
  [[nodiscard]] const PacketLog::Entry* own_picture() const;
  /// Whether a new sender has come while a loan stood in for the last. It may be another muxer, so
  /// bytes that the loan lacks do not show that it is further on.
  [[nodiscard]] bool has_unplaced_sender() const;
  /// Both go on up to the next break, and the first begins by crossing one.
  void pass_own_run(LocalTime now);
  void pass_own_packets(LocalTime now);
  /// After a cut to a quicker leg, a loan may have used up the time of that leg's first pictures.
  void skip_overtaken(LocalTime now);
  /// A cut whose keyframe has been passed over goes on from the next.
  void skip_to_keyframe();
  void pass_borrowed_run(LocalTime now);
  /// Moves `place` on to `first`, and tells the output what may be missing before that.
  void cross_break(LocalTime now, const PacketLog& input, CopyPlace& place, Serial first,
                   bool may_lack_more);
  void pass_break(LocalTime now, const PacketLog::Break& gap);
  void pass(LocalTime now, const PacketLog::Entry& entry, LocalTime arrived);
  void flush(LocalTime now);
  /// Passes on what waits, and forgets the past.
  void stand_aside(LocalTime now);

  InputSink& output_;
  bool is_on_slate_ = false;
  std::optional<Duration> patience_;

  ts::Anchors anchors_;
  PacketLog own_{anchors_};
  PacketLog borrowed_{anchors_};
  PacketLog passed_{anchors_};
  CopyPlace own_place_;
  std::optional<CopyPlace> borrowed_place_;
  struct LentPicture {
    /// With its stamp, and without, since another muxer may have stamped it anew.
    std::uint64_t head = 0;
    std::uint64_t content = 0;
    /// Where and when it was passed on.
    Serial serial = 0;
    LocalTime arrived{};
  };
  /// Those that our own input has yet to reach.
  std::deque<LentPicture> lent_;
  /// It went on with another sender then, such as a slate, and so may still come to them.
  LocalTime left_loan_at_ = kLongAgo;
  /// Or it went on in the middle of a picture, and has begun none since that could place it.
  bool is_own_unplaced_ = false;
  /// When the last that it did reach was passed on, and any new sender that it had on the way.
  LocalTime own_reached_ = kNever;
  std::optional<InputSender> skipped_sender_;
  /// Our own input has been cut to a keyframe, and the output has had none from it.
  struct Cut {
    ts::Pid pid = ts::kNullPid;
    ts::VideoCodec codec = ts::VideoCodec::kOther;
    LocalTime since{};
    bool has_skipped = false;
  };
  std::optional<Cut> cut_;
  /// Raw datagrams without video, which wait for the video's counter to show that no hole is before
  /// them. Once passed on, they would be in the way of a loan.
  std::vector<Datagram> unvouched_;
  size_t full_datagrams_in_a_row_ = 0;
  ts::PacketCounters own_counters_;
  ts::PacketCounters passed_counters_;
  /// Comes before the input's next packet.
  std::optional<PacketLog::Break> break_;
  /// Comes before the output's next packet.
  std::optional<PacketLog::Break> passed_break_;
  /// The output has been told of a new sender, and has had none of its bytes.
  bool has_passed_restart_ = false;
  bool may_hide_loss_ = true;
  bool loan_may_hide_loss_ = false;
  Duration lag_behind_loan_{};
  /// The packets of one datagram, which the output takes together.
  Bytes datagram_;

  LocalTime last_arrival_ = kLongAgo;
  /// Or when that was handed to us, if legs had waited for each other, which is no silence.
  LocalTime heard_at_ = kLongAgo;
  LocalTime passed_arrival_ = kLongAgo;
  /// Our own input is silent, and the loan has more.
  bool is_loan_ready_ = false;
  /// The time that the last loan has taken up.
  LocalTime lent_until_ = kLongAgo;
  LocalTime held_up_at_ = kLongAgo;
  /// It is kNever until they have.
  LocalTime new_sender_at_ = kLongAgo;
  LocalTime jumped_at_ = kLongAgo;
  LocalTime gave_up_at_ = kLongAgo;
  LocalTime mended_at_ = kLongAgo;
  /// The longest pause of the input in this period, and in each of the three before.
  std::array<Duration, 4> pauses_{};
  LocalTime period_end_ = kLongAgo;
};

}  // namespace lockstep
