// Each row of a report against its own decoder's count, for random outputs of one edge: plain ones,
// ones with `late=`, and SRT receivers behind paths that starve them, or fail one way or both. The
// edge stalls and is cut off, a taker's right begins at any moment, and the feed closes and opens
// between matches while receivers still hold frames. lab/sim/record_test.cpp does the same for
// whole sets and their faults.

#include <gtest/gtest.h>

#include <list>

#include "core/account/account.h"
#include "core/base/random.h"
#include "core/egress/arrears.h"
#include "core/egress/confirmations.h"
#include "core/telemetry/own_entries.h"

namespace lockstep {
namespace {

constexpr UtcTime kKickOff{1'800'000'000s};
constexpr Duration kLatency = 1200ms;
constexpr Duration kStep = 20ms;
constexpr Duration kFrame = 40ms;
constexpr Duration kTick = 100ms;
constexpr int kSeedsThatAsk = 1000;
constexpr int kSeedsThatAnswer = 1100;
constexpr int kSeeds = 1400;

/// An output, with the decoder behind it.
struct Decoder {
  std::string name;
  Duration takes_late{};
  /// Zero unless it is SRT.
  Duration latency{};
  /// It repairs by FEC alone.
  bool never_asks = false;
  std::uint64_t sent = 0;
  std::uint64_t got = 0;
  std::uint64_t got_late = 0;
  /// They fell due while the edge stood still, or left in a silence, so it could not see them
  /// acknowledged in time.
  std::uint64_t unseen = 0;
  /// No answer comes before this.
  LocalTime silent_until = kLongAgo;
  bool is_heard = true;

  /// `way` is how long the frame takes to be whole at an SRT receiver.
  void give(LocalTime now, const FrameLabel& frame, Duration late, Duration way) {
    if (latency > 0s) {
      const LocalTime due = now - late + latency;
      if (due < now + 100ms) return unread.push_back({frame});
      ++sent;
      got += now + way < due ? 1 : 0;
      flights.push_back({std::min(now + way, due), way > kStep, due, !is_heard});
      arrears.add(now, 1, due);
      confirmations.add(now, frame, latency, due + kStep);
    } else if (late <= takes_late) {
      ++sent;
      ++(late > 0s ? got_late : got);
      unread.push_back({frame, late == 0s, late > 0s});
    }
  }

  /// A receiver acknowledges in order, what it has and what it has given up alike.
  void tend(LocalTime now) {
    confirmations.set_tells_of_loss(!never_asks);
    is_heard = now >= silent_until;
    const bool asks =
        is_heard && !never_asks && std::ranges::any_of(flights, &Flight::needs_repair);
    for (; is_heard && !flights.empty() && flights.front().over_at <= now; flights.pop_front()) {
      const Flight& flight = flights.front();
      unseen +=
          flight.over_at < flight.due && (flight.due <= now || flight.left_in_silence) ? 1 : 0;
    }
    if (is_heard) confirmations.note_receiver(now, now);
    for (const LocalTime sent_at : arrears.review(now, flights.size(), asks))
      confirmations.note_given_up(sent_at);
  }

  OutputDeliveries take(LocalTime now) {
    confirmations.settle(now, false, unread);
    return {.output = name,
            .frames = std::exchange(unread, {}),
            .handed_over = confirmations.newest_answered(),
            .late_frame = latency > 0s ? LateFrame::kIsStamped : LateFrame::kIsLost};
  }

  struct Flight {
    LocalTime over_at;
    bool needs_repair = false;
    LocalTime due;
    bool left_in_silence = false;
  };
  std::deque<Flight> flights;
  Arrears arrears;
  Confirmations confirmations;
  std::vector<FrameFate> unread;
};

class Day {
 public:
  explicit Day(int seed) : random_(seed), has_silences_(seed > kSeedsThatAnswer) {
    for (auto count = 1 + random_.below(4); count > 0; --count) {
      Decoder& decoder = decoders.emplace_back(Decoder{"output " + std::to_string(count)});
      const auto kind = random_.below(3);
      if (kind == 1) decoder.takes_late = draw(1, 25) * kFrame;
      if (kind == 2) decoder.latency = draw(10, 200) * kFrame;
      decoder.never_asks = kind == 2 && seed > kSeedsThatAsk && !has_silences_;
    }
    for (int matches = draw(1, 3); matches > 0; --matches) {
      play_match();
      pass(draw(1, 100) * kFrame);
    }
    pass(10s);
  }

  /// The taker has a plain output.
  [[nodiscard]] HostReport report(bool of_taker) const {
    HostRecord host;
    FeedRecord feed;
    for (const NodeEntry& named : record_) {
      if ((named.node == "taker") == of_taker) host.add(named);
    }
    return Accountant(feed).site("lima", {{"lima", &host}}, kAllTime).hosts.at(0);
  }

  std::vector<Decoder> decoders;
  std::uint64_t owed = 0;
  std::uint64_t late_at_any = 0;
  std::uint64_t lacked_by_taker = 0;
  /// The edge was cut off, or woke too late for them and no stamp saved them for the whole site.
  std::uint64_t lacked_by_site = 0;

 private:
  int draw(int least, int most) {
    return least + static_cast<int>(random_.below(most - least + 1));
  }

  void play_match() {
    open_ = std::make_unique<OwnEntries>();
    open_->set_needs_output(true);
    pass(2 * kTick);
    play(50);
    for (int spells = draw(2, 8); spells > 0; --spells) {
      const auto kind = random_.below(3);
      if (kind == 0) stall(draw(1, 20));
      if (kind == 1) cut(draw(50, 400));
      if (kind == 2) play(draw(10, 200), random_.uniform());
      play(draw(30, 100));
      if (has_silences_) silence(draw(20, 300), random_.chance(0.5));
    }
    tick();
    open_->stop();
    leaving_.push_back(std::move(open_));
    if (taker_) store("taker", *std::exchange(taker_, {}));
  }

  Frame next_frame() {
    const FrameNumber number = owed++;
    return {.epoch = 7,
            .number = number,
            .capture = FeedTime{elapsed_},
            .capture_utc = kKickOff + elapsed_,
            .traits = {.keyframe = true, .span = kFrame}};
  }

  /// Frames that are cut off `on_the_way_there` are repaired afterwards, if there is time.
  void silence(int frames, bool on_the_way_there) {
    for (Decoder& decoder : decoders)
      std::tie(decoder.silent_until, decoder.is_heard) =
          std::pair(now() + (frames * kFrame), false);
    for (; frames > 0; --frames) play(1, 0, on_the_way_there ? frames * kFrame : 0s);
    play(30);
  }

  void play(int frames, double starved = 0, Duration held_up = {}) {
    for (; frames > 0; --frames) {
      const Frame frame = next_frame();
      open_->observe_frame(frame);
      if (taker_) taker_->observe_frame(frame);
      for (Decoder& decoder : decoders) {
        const Duration way = random_.chance(starved) ? 1h : random_.chance(0.1) ? 200ms : kStep;
        decoder.give(now() + 1ms, label_of(frame), 0s, way + held_up);
      }
      pass(kFrame);
    }
  }

  void stall(int count) {
    std::vector<Frame> frames;
    for (; count > 0; --count, elapsed_ += kFrame) frames.push_back(next_frame());
    for (LocalTime at = now(); const Frame& frame : frames) {
      const Duration late = FeedTime{elapsed_} - frame.capture;
      at += 1us;
      for (Decoder& decoder : decoders) decoder.give(at, label_of(frame), late, kStep);
      const auto takes = [late](const Decoder& one) { return late <= one.takes_late; };
      late_at_any += std::ranges::any_of(decoders, takes) ? 1 : 0;
      const auto is_plain = [](const Decoder& one) { return one.latency == 0s; };
      const auto saves = [late](const Decoder& one) { return late + 100ms <= one.latency; };
      const bool is_saved =
          std::ranges::none_of(decoders, is_plain) && std::ranges::any_of(decoders, saves);
      lacked_by_site += is_saved ? 0 : 1;
      open_->observe_late_frame(frame);
    }
    log_gap(frames.size(), Cause::kTooLate);
  }

  void cut(int frames) {
    const Event stall{.severity = Severity::kError,
                      .name = "stall",
                      .fields = {{"cause", std::string(to_string(Cause::kCutOff))}}};
    open_->observe(stall);
    const int before_right = taker_ ? 0 : draw(1, frames - 10);
    pass(before_right * kFrame);
    if (!taker_) {
      taker_ = std::make_unique<OwnEntries>();
      taker_->begin_beside(*open_);
    }
    taker_->observe(stall);
    pass((frames - before_right) * kFrame);
    lacked_by_taker += frames - before_right;
    owed += frames;
    lacked_by_site += frames;
    log_gap(frames, Cause::kCutOff);
  }

  void log_gap(FrameNumber frames, Cause cause) {
    const Event gap{.severity = Severity::kWarning,
                    .name = "gap",
                    .fields = {{"epoch", Epoch{7}},
                               {"first", owed - frames},
                               {"last", owed - 1},
                               {"cause", std::string(to_string(cause))}}};
    open_->observe(gap);
    if (taker_) taker_->observe(gap);
    if (taker_ && cause == Cause::kTooLate) lacked_by_taker += frames;
  }

  void pass(Duration time) {
    for (const Duration end = elapsed_ + time; elapsed_ < end; elapsed_ += kStep) {
      for (Decoder& decoder : decoders) decoder.tend(now() + 2ms);
      if (elapsed_ % kTick == 0s) tick();
    }
  }

  void tick() {
    std::vector<OutputDeliveries> outputs;
    outputs.reserve(decoders.size());
    for (Decoder& decoder : decoders) outputs.push_back(decoder.take(now()));
    leaving_.remove_if([&](const auto& closed) {
      closed->follow_outputs(now(), closed->claim(outputs));
      if (closed->awaits_outputs()) return false;
      store("lima", *closed);
      return true;
    });
    const NodeStatus status{.state = NodeState::kLive,
                            .date = kKickOff + kLatency + elapsed_,
                            .date_offset = kKickOff.time_since_epoch(),
                            .epoch = 7,
                            .latency = kLatency};
    if (open_) open_->tick(now(), status, {}, outputs);
    if (taker_) taker_->tick(now(), status, {});
  }

  void store(const std::string& node, OwnEntries& entries) {
    entries.close();
    ++boots_;
    for (Entry& entry : entries.take())
      record_.push_back({.node = node, .site = "lima", .boot = boots_, .entry = std::move(entry)});
  }

  [[nodiscard]] LocalTime now() const { return LocalTime{elapsed_}; }

  Random random_;
  bool has_silences_;
  Duration elapsed_{};
  std::unique_ptr<OwnEntries> open_;
  std::unique_ptr<OwnEntries> taker_;
  std::list<std::unique_ptr<OwnEntries>> leaving_;
  std::uint32_t boots_ = 0;
  std::vector<NodeEntry> record_;
};

TEST(RandomOutputs, EachRowHasWhatItsDecoderGot) {
  for (int seed = 1; seed <= kSeeds && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const Day day(seed);
    const HostReport edge = day.report(/*of_taker=*/false);
    for (const Decoder& decoder : day.decoders) {
      SCOPED_TRACE(testing::Message()
                   << "late=" << decoder.takes_late / 1ms << " latency=" << decoder.latency / 1ms);
      const Account& row = edge.outputs.at(decoder.name);
      EXPECT_LE(row.frames_played, decoder.got);
      EXPECT_GE(row.frames_played, decoder.never_asks ? 0 : decoder.got - decoder.unseen);
      EXPECT_EQ(row.frames_late, decoder.got_late);
      const std::uint64_t unknown = std::llround(row.unknown / (1.0 * kFrame));
      EXPECT_EQ(row.frames_missed + unknown, day.owed - row.frames_played - decoder.got_late);
      EXPECT_EQ(row.frames_missed, day.owed - decoder.sent) << "a frame that was sent is missed";
    }
    const Account& site = edge.account;
    EXPECT_EQ(site.frames_late, day.late_at_any);
    EXPECT_EQ(site.frames_missed + site.frames_late, day.lacked_by_site);
    EXPECT_EQ(site.frames_played + site.frames_late + site.frames_missed +
                  std::llround(site.unknown / (1.0 * kFrame)),
              day.owed);
    // In each match, a taker knows when it began to within a tick.
    EXPECT_NEAR(day.report(/*of_taker=*/true).account.frames_missed, day.lacked_by_taker, 9);
  }
}

}  // namespace
}  // namespace lockstep
