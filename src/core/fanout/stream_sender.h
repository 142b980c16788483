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
// allows, and parity is sent ahead only where there is no time to ask. Where symbols have very
// little slack, only the rows that the usual loss needs leave at once. The rest fill the pauses, so
// that they never hold up a keyframe.
//
// A lighter guard comes a round or more before that, and spares most symbols the last. Its rows
// also cover the older symbols that are not yet confirmed, so that what one group has to spare
// mends another. A link that is behind sends none of it, and less at the last chance, since every
// row there holds up a symbol.

#include <boost/container/small_vector.hpp>

#include "core/fanout/frame_gate.h"
#include "core/fanout/outlet.h"

namespace lockstep {

/// Which of the packets sent to a child have arrived or are lost, by its last order.
struct Settled {
  LinkNumber up_to = 0;
  FeedTime sent_before{};
  /// The share of the others that will be lost.
  double loss = 0;
  /// What is due before this is of no use to the child.
  FeedTime useless_before{-kForever};
};

class StreamSender {
 public:
  explicit StreamSender(const Stream& stream);

  [[nodiscard]] Epoch epoch() const { return epoch_; }

  void handle_report(const Stream& stream, const LossReport& report, const Settled& settled);
  /// The next report then brings back all that the child lacks of what is due by `due_by`.
  void forget_what_was_sent(const Stream& stream, FeedTime due_by);
  /// Sends what is due, earliest deadline first.
  void send(const Stream& stream, const Service& service, Outlet& outlet);

  /// Whether something is waiting that can hardly be repaired if it waits longer.
  [[nodiscard]] bool is_pressed(const Stream& stream, const Service& service, FeedTime now) const;
  /// The last moment for sending the oldest symbol that is waiting.
  [[nodiscard]] std::optional<FeedTime> last_chance(const Stream& stream,
                                                    const Service& service) const;
  [[nodiscard]] Seq unsent(const Stream& stream) const {
    return stream.end_seq() - std::max(next_new_, stream.begin_seq());
  }
  /// When send() must next be called if nothing arrives.
  [[nodiscard]] FeedTime next_due() const { return std::min(next_guard_, next_fill_); }

 private:
  /// In place, unless the child is far behind.
  using Seqs = boost::container::small_vector<Seq, 16>;
  enum class Stage : std::uint8_t { kUnsent, kLeftOut, kSent, kGuardedForReserve, kGuarded };

  struct Sent {
    /// Of the last packet that carried it.
    LinkNumber link_number : 56 = 0;
    Stage stage : 8 = Stage::kUnsent;
    FeedTime at{};
  };
  /// Parity that is being sent, or is on its way.
  struct Guard {
    std::vector<Seq> members;
    size_t rows_left = 0;
    /// So many of its last rows are needed only in a burst, and wait until no symbol does.
    size_t spare_rows = 0;
    size_t rows_sent = 0;
    /// Of its last row so far.
    LinkNumber link_number = 0;
    FeedTime at{};
  };
  struct GuardTime {
    FeedTime at;
    Stage stage;
  };

  [[nodiscard]] static GuardTime guard_time(const Stream::Slot& slot, const Sent& sent,
                                            const Service& service);
  /// Those that were sent, are not known to have arrived, and have not had their last parity.
  void for_each_unguarded(const Stream& stream, auto visit) const;
  void note_lacking(const Stream& stream, const LossReport& report, Seq from, Seq to);
  /// Takes from `wanted_` what the parity on its way can be expected to rebuild.
  void count_on_parity(const Settled& settled);
  [[nodiscard]] bool is_guarding() const {
    return !guards_.empty() && guards_.back().rows_left > guards_.back().spare_rows;
  }
  [[nodiscard]] bool is_backlogged(const Stream& stream, const Service& service) const;
  /// Adds the older symbols that are not confirmed either, and can still be helped.
  void widen(std::vector<Seq>& members, const Stream& stream, FeedTime due_after) const;
  void follow_window(const Stream& stream);
  /// False if the symbol is still wanted.
  bool pick(Seq seq, const Stream& stream, const Service& service, Outlet& outlet);
  void send_picked(const Stream& stream, const Service& service, Outlet& outlet);
  void guard_what_is_due(const Stream& stream, const Service& service, Outlet& outlet);
  void plan_guard(const Stream& stream, const Service& service, const SendTurn& turn);
  static void send_rows(Guard& guard, size_t leaving, const Stream& stream, const Service& service,
                        Outlet& outlet);

  Epoch epoch_;
  /// From the oldest symbol that the child has not confirmed.
  SeqRing<Sent> sent_;
  /// The child's holes before `reported_end_`; from there on it had nothing.
  Seqs lacking_;
  Seq reported_end_;
  /// Before `next_new_`, what it lacks with nothing on the way. We may lack some of it too.
  Seqs wanted_;
  Seq next_new_;
  FrameGate gate_;
  /// Only the last may have more than its spare rows left.
  std::vector<Guard> guards_;
  /// The parity that the link's headroom has paid for.
  double rows_earned_;
  FeedTime next_guard_{kForever};
  FeedTime next_fill_{kForever};
};

}  // namespace lockstep
