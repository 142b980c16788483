#pragma once

#include "core/feed/outlet.h"

namespace lockstep {

/// How one child is to be served just now.
struct Service {
  PathTerms terms;
  /// It takes the whole feed, not only the symbols that it lists.
  bool subscribed = false;
  /// Its link has long been too slow for the feed, so some frames must be left out.
  bool thin = false;
  /// It had nothing to play, and starts with the first frame that is due after this.
  FeedTime starts_at{};
  /// More is waiting than a keyframe explains, so each byte of parity holds up a later frame.
  bool pressed = false;
};

/// Sends one stream to one child, and repairs it.
///
/// A symbol that the child reports missing is sent again, once for each report that has seen its
/// last copy fail. While a further round of that fits before the deadline, nothing more is needed.
/// At a symbol's last chance, everything that can no longer be asked for in time is gathered into a
/// group and guarded with enough parity to cross a burst. So groups are as long as the link's slack
/// allows, and parity is sent ahead only where there is no time to ask.
class StreamSender {
 public:
  explicit StreamSender(const Stream& stream);

  [[nodiscard]] Epoch epoch() const { return epoch_; }
  [[nodiscard]] bool owes() const { return !owed_.empty(); }

  /// Every packet up to `settled` has arrived or is lost.
  void handle_report(const Stream& stream, const LossReport& report, LinkNumber settled);

  /// Sends what is due, earliest deadline first. Returns whether the outlet left some of it
  /// waiting.
  bool send(const Stream& stream, const Service& service, Outlet& outlet);

  [[nodiscard]] bool child_has_nothing(const Stream& stream) const {
    return reported_end_ <= stream.begin_seq();
  }

  /// How many symbols are waiting to be sent.
  [[nodiscard]] size_t backlog() const { return owed_.size() + (sent_.end_seq() - next_new_); }

  /// When send() must next be called if nothing arrives.
  [[nodiscard]] FeedTime next_guard() const { return next_guard_; }

 private:
  struct Sent {
    /// Of the last packet that carried or guarded it; 0 if there was none.
    LinkNumber link_number : 62 = 0;
    LinkNumber guarded : 1 = 0;
    LinkNumber abandoned : 1 = 0;
    FeedTime at{};
  };
  /// Parity that is being sent.
  struct Guard {
    std::vector<Seq> members;
    size_t rows_left = 0;
  };

  void follow_window(const Stream& stream);
  void pick_owed(const Stream& stream, const Service& service, Outlet& outlet);
  void pick_new(const Stream& stream, const Service& service, Outlet& outlet);
  void send_picked(const Stream& stream, const Service& service, Outlet& outlet);
  void guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet);
  void plan_guard(const Stream& stream, const Service& service, FeedTime now);
  void send_guard(const Stream& stream, const Service& service, Outlet& outlet);

  Epoch epoch_;
  SeqRing<Sent> sent_;
  /// The child's holes before `reported_end_`; from there on it had nothing.
  std::vector<Seq> lacking_;
  Seq reported_end_;
  /// What it lacks with nothing on the way, the symbols that we lack too among them.
  std::vector<Seq> owed_;
  Seq next_new_;
  /// Of the frame that `next_new_` is in.
  Seq frame_start_ = 0;
  bool skipping_frame_ = false;
  unsigned skipped_since_keyframe_ = 0;
  std::vector<Seq> picked_;
  Guard guard_;
  /// The parity that may still be sent while the link is pressed.
  double rows_earned_ = 0;
  FeedTime next_guard_{kForever};
};

}  // namespace lockstep
