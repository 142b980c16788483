#pragma once

// Sends one stream to one child, and repairs it.
//
// The sender keeps a list of what the child lacks with nothing on the way. It sends a symbol from
// that list at once if it is in the child's stripe, and otherwise when the child's fill lead comes.
// So a main supplier and a backup run the same code, and a backup takes over by doing nothing new.
//
// While a further round of repair fits before the deadline, copies are all that is needed. At a
// symbol's last chance, everything that can no longer be asked for in time is gathered into a group
// and guarded with enough parity to cross a burst. So groups are as long as the link's slack
// allows, and parity is sent ahead only where there is no time to ask.
//
// When a child's orders stop, its line has probably dropped out. Its next order would cost a round
// trip after the line's return, so what it has not confirmed is sent again, unasked, just before
// the last chance.

#include "core/fanout/frame_gate.h"
#include "core/fanout/outlet.h"

namespace lockstep {

/// Which of the packets sent to a child have arrived or are lost, by its last order.
struct Settled {
  LinkNumber up_to = 0;
  FeedTime sent_before{};
};

class StreamSender {
 public:
  explicit StreamSender(const Stream& stream);

  [[nodiscard]] Epoch epoch() const { return epoch_; }

  void handle_report(const Stream& stream, const LossReport& report, const Settled& settled);
  /// The next report then brings back all that the child lacks.
  void forget_what_was_sent();
  /// Sends what is due, earliest deadline first.
  void send(const Stream& stream, const Service& service, Outlet& outlet);

  /// Whether something is waiting that can hardly be repaired if it waits longer.
  [[nodiscard]] bool is_pressed(const Stream& stream, const Service& service, FeedTime now) const;
  /// When send() must next be called if nothing arrives.
  [[nodiscard]] FeedTime next_due() const { return std::min(next_guard_, next_fill_); }

 private:
  enum class Stage : std::uint8_t { kUnsent, kLeftOut, kSent, kGuardedForReserve, kGuarded };

  struct Sent {
    /// Of the last packet that carried or guarded it.
    LinkNumber link_number : 56 = 0;
    Stage stage : 8 = Stage::kUnsent;
    FeedTime at{};
  };
  /// Parity that is being sent.
  struct Guard {
    std::vector<Seq> members;
    size_t rows_left = 0;
  };
  struct GuardTime {
    FeedTime at;
    Stage stage;
  };

  [[nodiscard]] static GuardTime guard_time(const Stream::Slot& slot, const Sent& sent,
                                            const Service& service);
  /// Those that were sent, are not known to have arrived, and have not had their last parity.
  void for_each_unguarded(const Stream& stream, auto visit) const;
  void follow_window(const Stream& stream);
  /// False if the symbol is still wanted.
  bool pick(Seq seq, const Stream& stream, const Service& service, Outlet& outlet);
  void send_picked(const Stream& stream, const Service& service, Outlet& outlet);
  void want_unconfirmed(const Stream& stream, const Service& service, FeedTime now);
  void guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet);
  void plan_guard(const Stream& stream, const Service& service, FeedTime now);
  void send_guard(const Stream& stream, const Service& service, Outlet& outlet);

  Epoch epoch_;
  SeqRing<Sent> sent_;
  /// The child's holes before `reported_end_`; from there on it had nothing.
  std::vector<Seq> lacking_;
  Seq reported_end_;
  /// Before `next_new_`, what it lacks with nothing on the way. We may lack some of it too.
  std::vector<Seq> wanted_;
  Seq next_new_;
  FrameGate gate_;
  std::vector<Seq> picked_;
  Guard guard_;
  /// The parity that the link's headroom has paid for.
  double rows_earned_;
  FeedTime next_guard_{kForever};
  FeedTime next_fill_{kForever};
};

}  // namespace lockstep
