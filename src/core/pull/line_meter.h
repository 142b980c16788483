#pragma once

// Finds out how much one of a host's lines brings in, from the packets of all its feeds.
//
// The gaps between packets show that long before the line is needed (line_gauge.h). But a token
// bucket or a policer leaves no gaps, and a network card may hide them, so a line is also watched
// for being full. Loss alone proves nothing: a burst takes 30% of packets at any rate, and slowing
// down would only add to the harm. A line is full when its losses lie on a brim (brim.h), or come
// with a queue.
//
// A limit stops the traffic that could refute it. Where the gaps show the rate they also show that
// it has risen. Elsewhere a limit that keeps a feed waiting is tried again and again, by asking
// for a little more than got through last time. It goes once more has come than a bucket would
// lend. Any other limit slowly grows.
//
// The narrow place may as well be at the server's end. So a limit is only that of one path, until
// another server's packets meet it too.

#include <cmath>
#include <map>

#include "core/pull/brim.h"
#include "core/pull/line_note.h"

namespace lockstep {

class LineMeter {
 public:
  struct Limit {
    /// All that comes through, on the wire.
    double bps = 0;
    /// Set while it has been seen on one path alone, and so may lie anywhere along that.
    std::optional<Path> only_path;
    /// The line has been full at about this rate, and it is not only that the gaps say so.
    bool was_full = false;
    /// It is only the most that came while there was a queue and loss, as behind a busy server.
    bool is_rough = false;
  };

  /// What the host's feeds ask of the line, with no loss.
  struct Load {
    /// Of all of them, running or not.
    double bps = 0;
    /// What could be added to the traffic for a trial. Zero unless a feed is short of room.
    double trial_bps = 0;
    /// Whether they send all that they may.
    bool fills_budget = false;
  };

  /// For all that the line brings.
  void add_datagram(LocalTime arrived, size_t wire_bytes);
  /// Then, if that was a feed's data or parity.
  void add_packet(LocalTime arrived, Path from, const Arrivals::Packet& packet);
  /// In place of that, where the server says that the narrow place is its own line.
  void leave_out(Path from, size_t wire_bytes);
  /// Or if it was a server's answer to a probe, which took `queue` longer than those before it.
  void add_answer(Path from, Duration queue);
  /// Makes whichever of those calls the note stands for.
  void add(const LineNote& note);
  /// Called every few hundredths of a second.
  void advance(LocalTime now, const Load& load);

  [[nodiscard]] const std::optional<Limit>& limit() const { return limit_; }
  /// The most that suppliers should send together. Only while there is a limit.
  [[nodiscard]] double budget_bps() const;
  /// The part of that budget which makes up for having exceeded it: it lets the feeds' own queue
  /// drain, where repairs would wait behind less urgent packets, and it pays for trials.
  [[nodiscard]] double part_to_spare() const;
  /// What probes, offers and the clocks take.
  [[nodiscard]] double other_bps() const { return other_bps_; }
  /// What to ask for on top of the present traffic, while the limit is being tried.
  [[nodiscard]] double trial_bps(LocalTime now) const { return now < trial_.ends ? trial_.bps : 0; }
  /// Whether it has just lost packets by being full.
  [[nodiscard]] bool overflows(LocalTime now) const { return now < overflowed_at_ + 200ms; }
  /// Whether other traffic keeps a queue on it.
  [[nodiscard]] bool is_crowded() const { return crowded_ > 0.25; }
  /// Whether jitter brings packets in clumps, and the line is narrow enough for those to fill it.
  [[nodiscard]] bool is_choppy() const { return limit_ && limit_->was_full && noise_ > 6ms; }

 private:
  struct Traffic {
    double sent = 0;
    double received = 0;
    Duration queue_sum{};
    Duration longest_queue{};
  };
  struct Server {
    LineGauge gauge;
    double gauged_bps = 0;
    Traffic in_step;
    LocalTime heard_at;
  };
  /// A tenth of a second or so on the line. Its loss and queue are the least of any busy path's,
  /// since trouble that one path has and another lacks is not the line's.
  struct Step {
    Duration length{};
    double sent = 0;
    double bps = 0;
    double loss = 1;
    Duration queue = kForever;
    Duration longest_queue = kForever;
    /// Unless several were busy.
    std::optional<Path> only_path;
  };
  struct Trial {
    double bps = 0;
    Duration length{};
    LocalTime ends = kLongAgo;
    LocalTime next = kLongAgo;
    /// How much it asks for beyond the limit, and the most that has come.
    double bits = 0;
    double passed_bits = 0;
    /// The same before this trial. Any line passes one packet.
    double passed_before = 8.0 * kMaxPacketBytes;
  };

  /// The least that is more than jitter.
  [[nodiscard]] Duration real_queue() const { return 10ms + (4 * noise_); }
  Step take_step(LocalTime now);
  /// The widest way in that has lately been measured.
  std::optional<Limit> read_gauges(LocalTime now);
  void observe(LocalTime now, const Step& step, const Load& load);
  void follow_noise(Duration queue);
  void follow_loss(LocalTime now, const Step& step);
  /// Whether it goes on losing much while it brings more than the feeds need. A policer that TCP
  /// shares, or whose rate varies, shows nothing more than that.
  [[nodiscard]] bool is_swamped(const Load& load) const;
  [[nodiscard]] Limit rough_limit(const Step& step) const;
  void age_limit(LocalTime now, const Step& step, const Load& load, bool is_strained);
  void count_debts(const Step& step, bool is_queued);
  void follow_gauge(LocalTime now, const Step& step, const Limit& gauged, bool is_queued);
  /// Whether gaps that show more than the limit are to be believed.
  [[nodiscard]] bool has_widened(LocalTime now, const Limit& gauged, bool is_queued) const;
  [[nodiscard]] bool believes(LocalTime now, const Brim::Sighting& brim, bool is_queued,
                              const Load& load);
  void set_limit(Limit limit);
  void note_full(LocalTime now, const Limit& limit);
  void try_limit(LocalTime now, const Load& load);

  std::map<Path, Server> servers_;
  Brim brim_;
  LocalTime fed_at_ = kLongAgo;
  LocalTime step_began_ = kLongAgo;
  double sent_in_step_ = 0;
  double bits_in_step_ = 0;
  double feed_bits_in_step_ = 0;

  std::optional<Limit> limit_;
  /// The limit, before it grew.
  double measured_bps_ = 0;
  /// When the gaps last agreed with it.
  LocalTime gauged_at_ = kLongAgo;
  /// For how long they have done so with no queue. A bucket shows its rate only while it is empty.
  Duration gauged_for_{};
  LocalTime overflowed_at_ = kLongAgo;
  /// Of other servers than the limit's, in a row.
  int queued_answers_ = 0;
  /// What the line has been sent beyond its rate, as time at that rate.
  Duration overdrawn_{};
  Duration own_queue_{};
  /// A brim that has to be seen again to be believed.
  double doubted_bps_ = 0;
  LocalTime doubted_at_ = kLongAgo;

  Trial trial_;
  /// What a bucket that fills at the limit would have lent by now.
  double excess_bits_ = 0;
  LocalTime excess_at_ = kLongAgo;
  /// The most that the line's own is thought to lend, as time at its rate.
  Duration bucket_ = 100ms;
  /// The last limit that a trial lifted.
  double lifted_bps_ = 0;
  LocalTime lifted_at_ = kLongAgo;

  /// By step. Longer than a burst, and than most gaps between keyframes, and a pause ages nothing.
  std::array<double, 14> delivered_{};
  size_t steps_ = 0;
  double mean_bps_ = 0;
  double other_bps_ = 120e3;
  double usual_loss_ = 0.07;
  /// The share of the last second or so in which it lost more than a burst takes.
  double swamped_ = 0;
  Duration last_queue_{};
  Duration last_rise_{};
  /// The median change of the queue from step to step, which is the path's jitter.
  Duration noise_ = 10ms;
  /// About the share of recent steps in which a queue stood that the feeds had not made.
  double crowded_ = 0;
};

}  // namespace lockstep
