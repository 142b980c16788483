// Slates by command and by failure, among reloads, changes of latency and faults, in virtual time.
// Each episode says what edges may show in its time, and the judge holds every frame to that and to
// the order of its own stream. --gtest_repeat with --gtest_shuffle tries other worlds.

#include <gmock/gmock.h>

#include "core/egress/rtp_numbering.h"
#include "core/marks/marks.h"
#include "lab/check/log_line.h"
#include "lab/takeovers/test_studio.h"

namespace lockstep::test::studio {
namespace {

class SlateWorld {
 public:
  explicit SlateWorld(std::uint64_t seed)
      : random_(seed),
        group_(pick({12, 25, 75})),
        studio_(seed, {.frame_ticks = ts::kTicksPerSecond / 25,
                       .picture_bytes = 900,
                       .keyframe_bytes = 3000,
                       .keyframe_every = group_}) {
    make_clip();
    studio_.network.one_way = pick({2ms, 20ms, 70ms});
    studio_.network.loss = pick({0.0, 0.02});
    const Duration lag = pick({-2000ms, -300ms, -100ms, 0ms, 0ms, 100ms, 600ms, 2000ms});
    studio_.ways[0].lags = {std::max<Duration>(-lag, 0s)};
    studio_.ways[1].lags = {std::max<Duration>(lag, 0s)};
    apart_ = std::chrono::abs(lag);
    if (random_.chance(0.3)) studio_.ways[0].lags.emplace_back(3s);
    has_standby_ = random_.chance(0.8);
    note(fmt::format("one way {} ms, loss {}, standby {}, its lag {} ms, groups of {}, legs {}",
                     to_ms(studio_.network.one_way), studio_.network.loss, has_standby_, to_ms(lag),
                     group_, studio_.ways[0].lags.size()));
    for (size_t place = 0; place < Studio::kHosts; ++place) {
      if (place != 1 || has_standby_) studio_.start(place);
    }
  }

  /// Returns what went wrong, if anything.
  std::string run() {
    pass(12s + return_time());
    using World = SlateWorld;
    constexpr std::array kEpisodes{&World::hold_slate,
                                   &World::hold_slate_through_fault,
                                   &World::rest_encoder,
                                   &World::reload_under_match,
                                   &World::hold_slate_unheard,
                                   &World::cut_leaders_input,
                                   &World::part_standby_without_input,
                                   &World::kill_leader_after_slate};
    for (int count = 0; count < 2; ++count) {
      (this->*kEpisodes.at(random_.below(has_standby_ ? kEpisodes.size() : 4)))();
      // An input that has just returned to the standby alone waits the longest.
      pass(12s + return_time());
      const LocalTime from = now();
      pass(2s + apart_);
      expect(Showing::kEveryFrame, from);
      expect(Showing::kMatch, from);
    }
    return finish();
  }

  /// The same, where the standby misses `slate off` and leads an edge with its own slate.
  std::string run_missed_end() {
    if (!has_standby_) return "";
    pass(12s + return_time());
    turn_slate(true);
    pass(2s);
    const size_t leader = studio_.leader();
    part({1 - leader, Studio::kFirstEdge + 1 - leader});
    pass(3s);
    Host& host = studio_.hosts[leader]->node;
    host.control().issue(now(), {.kind = RecordKind::kSlateOn, .in_force = false});
    pass(3s + return_time() + up_to(2s));
    const LocalTime from = now();
    part({});
    pass(5s + apart_);
    expect(Showing::kMatch, from, leader);
    return finish();
  }

  /// The leader is cut off and misses `slate on`. So does the first edge, which is down or cut off
  /// by itself, and is back at about the same time.
  std::string run_missed_start() {
    if (!has_standby_) return "";
    pass(12s + return_time());
    command({.kind = RecordKind::kLatency, .latency = pick({1500ms, 4000ms})});
    pass(5s);
    const size_t leader = studio_.leader();
    const bool restarts = random_.chance(0.6);
    StudioHost& edge = *studio_.hosts[Studio::kFirstEdge];
    part({leader});
    if (restarts) {
      studio_.hosts[Studio::kFirstEdge].reset();
    } else {
      edge.frozen_until = kNever;
    }
    pass(2s);
    Host& other = studio_.hosts[1 - leader]->node;
    other.control().issue(now(), {.kind = RecordKind::kSlateOn});
    pass(3s);
    if (!other.control().policy_for(other.feed()->feed()).slate) return "the command was not taken";
    const LocalTime from = now();
    // Then the leader's match is all that there is to play.
    if (random_.chance(0.7)) studio_.hosts[1 - leader].reset();
    pass(up_to(3s));
    part({});
    pass(up_to(500ms));
    note(restarts ? "the edge starts" : "the edge thaws");
    if (restarts) {
      studio_.start(Studio::kFirstEdge);
    } else {
      edge.frozen_until = now();
    }
    pass(12s);
    const std::vector<Picture> all = pictures_at(0);
    for (const Picture& picture : all) {
      if (picture.capture >= from && !picture.is_slate) blame(picture.capture, "the match shows");
    }
    if (all.empty() || all.back().capture < from + 5s) blame(now(), "the edge is dark");
    return fault_.empty() ? "" : fault_ + "\n" + story_;
  }

 private:
  enum class Showing : std::uint8_t {
    kMatch,
    kSlate,
    /// Either, with nothing missing, and the same at both edges.
    kEveryFrame,
  };
  /// By capture times.
  struct Expectation {
    Showing showing;
    LocalTime from;
    LocalTime until;
    std::optional<size_t> side;
  };
  struct Picture {
    LocalTime capture;
    bool is_slate = false;
    size_t place = 0;
    FramePtr frame;
    std::uint16_t sequence = 0;
  };

  template <class T>
  T pick(std::initializer_list<T> all) {
    return all.begin()[random_.below(all.size())];
  }
  Duration up_to(Duration most) { return from_seconds(random_.between(0, to_seconds(most))); }
  [[nodiscard]] LocalTime now() const { return studio_.network.now; }
  [[nodiscard]] double second_of(LocalTime time) const {
    return to_seconds(time - studio_.encoder.start);
  }
  void pass(Duration span) { studio_.run_for(span); }
  void note(std::string_view what) {
    story_ += fmt::format("{:.3f} s: {}\n", second_of(now()), what);
  }
  void blame(LocalTime time, std::string_view what) {
    if (!fault_.empty()) return;
    fault_at_ = time;
    fault_ = fmt::format("at {:.3f} s, {}", second_of(time), what);
  }
  void expect(Showing showing, LocalTime from, std::optional<size_t> side = {}) {
    // What comes next may act on earlier pictures, at a source whose input lags.
    expected_.push_back({showing, from, now() - apart_, side});
  }
  /// Until a source that has the match has come to a keyframe of it.
  [[nodiscard]] Duration return_time() const { return (group_ * kPictureTime) + apart_ + 1s; }

  void make_clip() {
    // Its stamps may seem to go on from the match's.
    ts::TestStream stream(
        {.first_dts = static_cast<ts::Ticks>(random_.between(15, 45) * ts::kTicksPerSecond),
         .frame_ticks = ts::kTicksPerSecond / pick({10, 25, 50}),
         .picture_bytes = 300,
         .keyframe_bytes = 1500,
         .keyframe_every = 40,
         .seed = 9});
    studio_.clip =
        std::make_shared<io::SlateClip>(io::SlateClip::of(ts::joined(stream.frames(40))));
    for (const io::SlateClip::Picture& picture : studio_.clip->pictures)
      clip_places_.emplace(name_of(picture.packets), clip_places_.size());
    slate_step_ = ts::to_duration(stream.shape.frame_ticks);
  }

  /// Returns once the leader has it.
  void command(const ControlRecord& record) {
    Host& host = studio_.hosts[studio_.leader()]->node;
    host.control().issue(now(), record);
    const auto is_known = [&] {
      const Policy policy = host.control().policy_for(host.feed()->feed());
      return record.kind == RecordKind::kLatency ? policy.latency == record.latency
                                                 : policy.slate == record.in_force;
    };
    for (const LocalTime given = now(); !is_known() && now() < given + 10s; pass(5ms)) {
      // The keepers of the decisions may be on the other side.
      if (now() > given + 2s && !studio_.parted.empty()) part({});
    }
    if (!is_known()) blame(now(), "a command was not taken");
  }
  /// Returns the time from which no picture of the match may show.
  LocalTime turn_slate(bool is_on) {
    command({.kind = RecordKind::kSlateOn, .in_force = is_on});
    note(is_on ? "slate on" : "slate off");
    // A source whose input is ahead has signed up to 200 ms of it.
    return now() + 250ms;
  }
  void reload() {
    note("reload");
    studio_.hosts[studio_.leader()]->reopen_leg();
  }
  void restart(size_t source, Duration down) {
    note(fmt::format("source {} is down for {} ms", source, to_ms(down)));
    studio_.hosts[source].reset();
    pass(down);
    studio_.start(source);
  }
  void part(std::set<size_t> hosts) {
    note(fmt::format("parted: {}", fmt::join(hosts, " ")));
    studio_.parted = std::move(hosts);
  }
  static std::set<size_t> side_of(size_t source) {
    return {source, Studio::kFirstRelay + source, Studio::kFirstEdge + source};
  }
  void cut_input(size_t source, bool is_cut) {
    note(fmt::format("the input of source {} is {}", source, is_cut ? "cut" : "back"));
    studio_.ways.at(source).is_cut = is_cut;
  }

  void any_fault() {
    const size_t source = has_standby_ ? random_.below(2) : 0;
    const Duration length = up_to(4s);
    const std::uint64_t kind = random_.below(5);
    if (kind == 0) return restart(source, length);
    if (kind == 1) {
      note("another latency");
      command({.kind = RecordKind::kLatency, .latency = pick({700ms, 2000ms})});
    } else if (kind == 2) {
      note(fmt::format("source {} freezes for {} ms", source, to_ms(length)));
      studio_.hosts[source]->frozen_until = now() + length;
    } else {
      part(kind == 3 ? std::set{source} : side_of(source));
    }
    pass(length);
    part({});
  }

  // The episodes.
  void hold_slate() {
    const LocalTime from = now();
    const size_t leader = studio_.leader();
    for (int count = 0; count < 3; ++count) {
      const LocalTime held_from = turn_slate(true);
      pass(up_to(pick({200ms, 2000ms, 25'000ms})));
      expect(Showing::kSlate, held_from);
      turn_slate(false);
      pass(up_to(return_time()));
    }
    pass(return_time());
    expect(Showing::kEveryFrame, from);
    if (studio_.leader() != leader) blame(now(), "the lead has passed with no fault");
  }

  void hold_slate_through_fault() {
    const LocalTime from = turn_slate(true);
    pass(500ms + up_to(2s));
    const size_t leader = studio_.leader();
    const bool cuts_input = has_standby_ && random_.chance(0.25);
    cuts_input ? cut_input(leader, true) : any_fault();
    pass(12s);
    expect(Showing::kSlate, from);
    turn_slate(false);
    pass(return_time() + 1s);
    const LocalTime back = now();
    pass(2s + apart_);
    expect(Showing::kMatch, back);
    cut_input(leader, false);
  }

  void rest_encoder() {
    note("the encoder rests");
    studio_.encoder.is_resting = true;
    pass(3s + std::max(apart_, studio_.ways[0].lags.back()));
    const LocalTime from = now();
    pass(2s);
    if (random_.chance(0.7)) any_fault();
    pass(up_to(5s));
    expect(Showing::kSlate, from);
    const size_t unlucky = random_.below(2);
    if (has_standby_ && random_.chance(0.5)) cut_input(unlucky, true);
    note("the encoder runs");
    studio_.encoder.is_resting = false;
    pass(13s + return_time());
    const LocalTime back = now();
    pass(2s + apart_);
    expect(Showing::kMatch, back);
    cut_input(unlucky, false);
  }

  void reload_under_match() {
    const LocalTime from = now();
    reload();
    pass(3s);
    expect(Showing::kMatch, from);
  }

  /// The standby misses the command, and may even lead an edge meanwhile.
  void hold_slate_unheard() {
    const size_t leader = studio_.leader();
    const size_t standby = 1 - leader;
    part(random_.chance(0.5) ? std::set{standby} : std::set{standby, Studio::kFirstEdge + standby});
    pass(up_to(2s));
    const LocalTime from = turn_slate(true);
    pass(up_to(4s));
    if (random_.chance(0.7)) part({});
    pass(5s);
    expect(Showing::kSlate, from, leader);
    if (!studio_.parted.empty() && studio_.leader() != leader) part({});
    turn_slate(false);
    pass(return_time());
    part({});
  }

  void cut_leaders_input() {
    const LocalTime from = now();
    const size_t leader = studio_.leader();
    cut_input(leader, true);
    pass(6s);
    expect(Showing::kMatch, from);
    cut_input(leader, false);
  }

  void part_standby_without_input() {
    const LocalTime from = now();
    const size_t leader = studio_.leader();
    cut_input(1 - leader, true);
    pass(up_to(3s));
    part(side_of(1 - leader));
    pass(2s + up_to(6s));
    part({});
    pass(5s);
    expect(Showing::kMatch, from, leader);
    expect(Showing::kEveryFrame, now() - 6s, leader);
    cut_input(1 - leader, false);
  }

  void kill_leader_after_slate() {
    turn_slate(true);
    pass(up_to(15s));
    turn_slate(false);
    pass(return_time());
    const LocalTime from = now();
    restart(studio_.leader(), 5s);
    // A cold standby lets the horizon pass, and waits for a keyframe.
    if (apart_ > 800ms) pass(return_time());
    expect(Showing::kMatch, from);
    if (apart_ <= 100ms) expect(Showing::kEveryFrame, from);
  }

  // The judge.
  std::string finish() {
    pass(3s);
    for (const size_t side : {0, 1}) judge(side);
    compare_edges();
    return fault_.empty() ? "" : fault_ + "\n" + story_ + logs();
  }

  std::vector<Picture> pictures_at(size_t side) {
    std::vector<Picture> all;
    RtpNumbering rtp(kRtpPayloadBytes);
    std::optional<std::uint16_t> next_sequence;
    for (const auto& [at, frame] : studio_.hosts[Studio::kFirstEdge + side]->shown) {
      const LocalTime capture = at - frame->latency;
      // A receiver takes a leap of half of RTP's 16 bits for a step back.
      const auto sequence =
          static_cast<std::uint16_t>(ts::big_endian(ByteView(rtp.header(*frame, 0)).subspan(2, 2)));
      if (static_cast<std::int16_t>(sequence - next_sequence.value_or(sequence)) < 0)
        blame(capture, fmt::format("edge {} has RTP numbers that step back", side));
      next_sequence = sequence + datagrams_for(frame->bytes.size());
      const std::string name = name_of(frame->bytes);
      if (name.empty()) continue;
      const auto& places = is_slate(*frame) ? clip_places_ : studio_.encoder.places;
      if (places.contains(name)) {
        all.push_back({capture, is_slate(*frame), places.at(name), frame, sequence});
      } else {
        blame(capture, "a picture is not of the stream that it is marked as");
      }
    }
    return all;
  }

  [[nodiscard]] bool is_expected(Showing showing, LocalTime time,
                                 std::optional<size_t> side) const {
    return std::ranges::any_of(expected_, [&](const Expectation& one) {
      return one.showing == showing && time >= one.from && time < one.until &&
             (!one.side || one.side == side);
    });
  }

  [[nodiscard]] bool has_logged_gap(size_t side, const Picture& last, const Picture& next) const {
    return std::ranges::any_of(
        studio_.hosts[Studio::kFirstEdge + side]->events, [&](const Event& event) {
          if (event.name != "gap") return false;
          const lab::LogLine line = lab::LogLine::from(event);
          return line.last >= last.frame->number && line.first <= next.frame->number;
        });
  }

  static bool is_cut(const Picture& last, const Picture& next) {
    return last.is_slate != next.is_slate || last.frame->run != next.frame->run;
  }
  [[nodiscard]] bool follows(const Picture& last, const Picture& next) const {
    return !is_cut(last, next) &&
           next.place == (next.is_slate ? (last.place + 1) % clip_places_.size() : last.place + 1);
  }

  [[nodiscard]] bool is_seamless(size_t side, const Picture& last, const Picture& next) const {
    const Duration elapsed = next.capture - last.capture;
    if (follows(last, next))
      return std::chrono::abs(elapsed - (next.is_slate ? slate_step_ : kPictureTime)) <= 8ms;
    // A slate that is called for again before it has left the air starts afresh.
    return (is_cut(last, next) || (next.is_slate && next.place == 0)) &&
           !has_logged_gap(side, last, next) &&
           elapsed <= std::max(slate_step_, kPictureTime) + 16ms;
  }

  /// What is wrong with one picture after another, if anything.
  [[nodiscard]] std::string_view flaw_of(size_t side, const Picture& last,
                                         const Picture& next) const {
    if (is_expected(next.is_slate ? Showing::kMatch : Showing::kSlate, next.capture, side))
      return next.is_slate ? "shows the slate" : "shows the match";
    if (is_expected(Showing::kEveryFrame, last.capture, side) &&
        is_expected(Showing::kEveryFrame, next.capture, side) && !is_seamless(side, last, next))
      return "has a gap, or a picture out of time";
    if (follows(last, next) || has_logged_gap(side, last, next)) return "";
    if (next.is_slate) return next.place == 0 ? "" : "skips pictures of the slate unlogged";
    // The encoder's very next picture needs no keyframe, whichever source's run it is in.
    if (!last.is_slate)
      return next.place == last.place + 1 ? "" : "skips pictures of the match unlogged";
    return next.place % group_ == 0 ? "" : "cuts to the match at no keyframe";
  }

  void judge(size_t side) {
    const std::vector<Picture> all = pictures_at(side);
    std::optional<size_t> reached;
    for (size_t index = 1; index < all.size(); ++index) {
      const Picture& next = all[index];
      std::string_view flaw = flaw_of(side, all[index - 1], next);
      if (!next.is_slate) {
        if (std::exchange(reached, next.place) >= next.place) flaw = "goes back in the match";
        if (next.capture > studio_.encoder.time_of(next.place) + apart_ + 50ms &&
            is_expected(Showing::kEveryFrame, next.capture, {}) && studio_.ways[0].lags.size() == 1)
          flaw = "shows the match late";
      }
      if (!flaw.empty()) blame(next.capture, fmt::format("edge {} {}", side, flaw));
    }
    // Showing nothing is no way to pass.
    for (const Expectation& one : expected_) {
      const auto first =
          std::ranges::find_if(all, [&](const Picture& any) { return any.capture >= one.from; });
      if (one.side.value_or(side) == side && one.until >= one.from + 2s &&
          (first == all.end() || first->capture >= one.until))
        blame(one.from, fmt::format("edge {} is dark", side));
    }
  }

  void compare_edges() {
    std::map<FrameNumber, Picture> first;
    for (const Picture& picture : pictures_at(0)) first[picture.frame->number] = picture;
    for (const auto& [capture, is_slate, place, frame, sequence] : pictures_at(1)) {
      const Picture& other = first[frame->number];
      if (is_expected(Showing::kEveryFrame, capture, {}) &&
          (!other.frame || other.frame->bytes != frame->bytes || other.sequence != sequence))
        blame(capture, "the edges differ");
    }
  }

  [[nodiscard]] std::string logs() const {
    std::string all;
    for (size_t place = 0; place < Studio::kHosts; ++place) {
      if (!studio_.hosts[place]) continue;
      for (const Event& event : studio_.hosts[place]->events) {
        if (std::set<std::string_view>{"epoch", "standby", "slate_up", "slate_down", "gap"}
                .contains(event.name))
          all += fmt::format("host {} after {}\n", place, event.message);
      }
      for (const auto& [at, frame] : studio_.hosts[place]->shown) {
        if (std::chrono::abs(at - frame->latency - fault_at_) > 120ms) continue;
        all += fmt::format("host {} played {} frame {} of epoch {}, from {:.3f} s\n", place,
                           is_slate(*frame)  ? "slate"
                           : frame->is_spare ? "spare"
                                             : "match",
                           frame->number, frame->epoch, second_of(at - frame->latency));
      }
    }
    return all;
  }

  Random random_;
  int group_;
  Studio studio_;
  bool has_standby_ = false;
  /// The two sources' inputs.
  Duration apart_{};
  std::map<std::string, size_t> clip_places_;
  Duration slate_step_{};
  std::vector<Expectation> expected_;
  std::string story_;
  std::string fault_;
  LocalTime fault_at_;
};

class RandomSlates : public testing::TestWithParam<std::uint64_t> {};

#ifdef __SANITIZE_ADDRESS__
constexpr std::uint64_t kWorlds = 4;
#else
constexpr std::uint64_t kWorlds = 40;
#endif
INSTANTIATE_TEST_SUITE_P(Worlds, RandomSlates, testing::Range<std::uint64_t>(0, kWorlds));

TEST_P(RandomSlates, HoldAndEndAtKeyframesAlikeAtEveryEdge) {
  const std::uint64_t first =
      GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() * kWorlds : 0;
  const std::string fault = SlateWorld(first + GetParam()).run();
  EXPECT_TRUE(fault.empty()) << "seed " << first + GetParam() << ": " << fault;
}

TEST(MissedSlateOff, PutsNoSlateBackWhenTheSplitHeals) {
  for (std::uint64_t seed = 0; seed < kWorlds / 4; ++seed)
    EXPECT_EQ(SlateWorld(seed).run_missed_end(), "") << "seed " << seed;
}

TEST_P(RandomSlates, AnEdgeThatMissedSlateOnShowsNoMatch) {
  EXPECT_EQ(SlateWorld(GetParam()).run_missed_start(), "");
}

}  // namespace
}  // namespace lockstep::test::studio
