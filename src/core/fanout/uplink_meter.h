#pragma once

// Finds out that one of a host's lines sends less than was stated, or than it did.
//
// No child can tell that from trouble on its own path. But when nearly all at once meet a queue
// that grows or overflows, the trouble is at this end, and the line's rate is what got through. A
// policer keeps no queue, so loss alone counts too if it is worse or longer than a burst. Such a
// limit is withdrawn if sending less does not lessen the loss. Shorter spells count, and so does
// the word of two or three, if the same rate gets through each time, however much is sent. What the
// few have shown may be their own lines, so it holds only until a newcomer reports.
//
// A source's line that dips below what its feeds need is at first treated like one that has dropped
// out. News of a short dip comes when it is over, and a limit would then hold the backlog up for
// nothing. But a flood spoils all feeds alike. So if the line still carries the first feed and a
// good part of the rest, they are seated by what it carries, and it is offered only a little more:
// enough to show at once when the dip has ended.
//
// While a limit holds something back, the host tries a higher rate for a moment, and waits to hear
// what came of it. A trial that fails costs a few hundredths of the line. One that passes is
// followed at once by a bolder one. A limit that holds nothing back fades, and one that all but
// a few edges have left is forgotten.

#include "core/fanout/deliveries.h"

namespace lockstep {

class UplinkMeter {
 public:
  void add(LocalTime now, const PathDelivery& delivery);
  /// Who would have been sent more in a turn, but for pace_bps().
  enum class Held : std::uint8_t { kNobody, kThoseWhoCanGoElsewhere, kThoseInNeed };
  /// After each turn of sending. `bytes_sent` is the line's running total.
  void note_turn(LocalTime now, std::uint64_t bytes_sent, Held held);
  /// In bits a second, for one copy of each feed that a source leads.
  struct Need {
    double first;
    double all;
  };
  /// Weighs what has been reported. A limit below `need` would cost frames.
  void review(LocalTime now, Need need = {});

  /// What the line carries, if it has shown a limit.
  [[nodiscard]] std::optional<double> bps() const {
    return limit_ && !dip_.bps ? limit_->bps : dip_.bps;
  }
  /// Whether the losses that children report may still be of the line's last overflow.
  [[nodiscard]] bool has_overflowed(LocalTime now) const;
  /// What to send at just now: more in a trial, and less while a queue drains. Nothing if the
  /// limit has not shown itself lately, since a takeover or a failover cannot wait for trials.
  [[nodiscard]] std::optional<double> pace_bps(LocalTime now) const;

 private:
  using Passage = Deliveries::Passage;

  struct Limit {
    double bps = 0;
    /// What it was when the line was last full.
    double full_bps = 0;
    /// It may lie on one child's path. Children may split the feed by it, but it paces nobody yet.
    bool is_hearsay = false;
    /// It may be the sum of a few children's own lines, and says nothing of a newcomer's way.
    bool is_of_few = false;
  };
  struct Trial {
    LocalTime from;
    double gain = 1;
  };
  /// A spell of sending less, by as much as a queue holds. A queue that outlasts it is another
  /// flow's, and the feeds have to compete.
  struct Drain {
    LocalTime from = kLongAgo;
    Duration queue{};

    [[nodiscard]] double gain() const;
    [[nodiscard]] LocalTime until() const {
      return from + from_seconds(to_seconds(queue) / (1 - gain()));
    }
  };
  /// A lowering of the limit, until the packets that left after it have been reported on.
  struct Cut {
    LocalTime at;
    /// The end of the span that gave its rate.
    LocalTime read_until;
    double loss = 0;
    std::optional<Limit> before;
    LocalTime confirmed_before;
  };

  /// The last spell in which a source's line carried less than its feeds need.
  struct Dip {
    LocalTime from = kLongAgo;
    /// It left room for some of them.
    bool is_partial = false;
    /// What it carries, from when it is found partial until it ends or becomes a limit.
    std::optional<double> bps;
  };

  /// A span with heavy loss, since which none has carried clearly more.
  struct Brim {
    LocalTime at;
    double offered_bps = 0;
    double carried_bps = 0;
  };

  /// Returns false, and changes no limit, unless the span shows that the line was full.
  bool take_as_full(LocalTime now, Passage passage);
  /// Whether loss has come again, or has grown with the load, while the same rate got through.
  bool meets_brim(const Passage& passage);
  void judge(LocalTime now, const Passage& passage);
  void judge_full(LocalTime now, const Passage& passage);
  void withdraw_cut();
  [[nodiscard]] bool is_full(const Passage& passage) const;
  /// Whether a full line may only be dipping for a moment, and is not to be limited for that.
  bool may_be_dip(LocalTime now, const Passage& passage);
  void note_dip(LocalTime now, const Passage& passage);
  void limit_to_dip(LocalTime now, Passage passage);
  void note_full(LocalTime now, const Passage& passage);
  /// Whether a line that one server alone has found full at that rate may yet be wider.
  [[nodiscard]] bool is_in_doubt(LocalTime now, double carried_bps) const;
  /// Otherwise the limit only moves a little towards what a full line carried.
  [[nodiscard]] bool calls_for_cut(const Passage& passage) const;
  void begin_cut(LocalTime now, const Passage& passage, LocalTime confirmed_before);
  /// The share of the limit that is used outside trials.
  [[nodiscard]] double gain_at(LocalTime time) const;
  [[nodiscard]] bool is_stale(LocalTime now) const;
  void drain(LocalTime now, Duration queue);
  void judge_trial(LocalTime now);
  void fade(Duration elapsed, double offered_bps);

  Deliveries deliveries_;
  std::optional<Limit> limit_;
  std::optional<Trial> trial_;
  std::optional<Cut> cut_;
  std::optional<Brim> brim_;
  Drain drain_;
  Need need_{};
  Dip dip_;
  int trials_passed_ = 0;
  int full_steps_ = 0;
  LocalTime cut_at_ = kLongAgo;
  LocalTime overflowed_at_ = kLongAgo;
  /// When the limit last held something back, or the line had children to show that it is wrong.
  LocalTime in_use_at_ = kLongAgo;
  /// When the line last showed that it has a limit.
  LocalTime confirmed_at_ = kLongAgo;
  // In times of sending.
  LocalTime known_until_ = kLongAgo;
  LocalTime lossless_at_ = kLongAgo;
  LocalTime tried_until_ = kLongAgo;
  LocalTime next_trial_ = kLongAgo;
  LocalTime unheld_at_ = kLongAgo;
};

}  // namespace lockstep
