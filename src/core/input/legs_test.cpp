// Legs from the encoder's datagrams to frames, in virtual time.

#include "core/input/legs.h"

#include <gmock/gmock.h>

#include <numeric>

#include "core/input/rtp_unwrapper.h"
#include "core/ts/test_stream.h"

namespace lockstep::io {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

constexpr Duration kFrameTime = Duration{1s} / 60;

std::vector<size_t> places_from(size_t first, size_t end) {
  std::vector<size_t> places(end - first);
  std::iota(places.begin(), places.end(), first);
  return places;
}

/// With the random access flag on its first picture, by which that is known to open a stream though
/// its tables come after it.
std::vector<Bytes> opened(std::vector<Bytes> frames) {
  frames.front()[5] |= 0x40U;
  return frames;
}

struct Path {
  bool is_rtp = true;
  Duration delay{};
  std::uint16_t first_sequence = 65'000;
  /// Whether it loses the datagram with that place, which is sent then.
  std::function<bool(size_t, Duration)> loses = [](size_t, Duration) { return false; };
  /// The video has datagrams of its own, so that a loss need not show in the next one.
  bool parts_video = false;
  Duration jitter{};
};

ByteView first_datagram(ByteView rest, const Path& path) {
  const auto is_video = [&](size_t at) {
    return ts::Packet(rest.subspan(at)).pid() == ts::TestStreamShape{}.video_pid;
  };
  const size_t most = std::min<size_t>(1316, rest.size());
  size_t size = path.parts_video ? ts::kPacketBytes : most;
  while (size < most && is_video(size) == is_video(0)) size += ts::kPacketBytes;
  return rest.first(size);
}

class TwoLegs : public testing::Test {
 protected:
  explicit TwoLegs(const std::vector<std::string>& names = {"a", "b"})
      : legs_(names, test_.events) {}

  /// Plans that leg's arrivals.
  void send(size_t leg, const std::vector<Bytes>& frames, const Path& path, Duration start = {}) {
    size_t place = 0;
    for (size_t number = 0; number < frames.size(); ++number) {
      const Duration sent = start + (kFrameTime * number);
      const Duration jitter = path.jitter * static_cast<int>(Random(number).below(100)) / 100;
      for (ByteView rest = frames[number]; !rest.empty(); ++place) {
        const ByteView packets = first_datagram(rest, path);
        rest = rest.subspan(packets.size());
        if (path.loses(place, sent)) continue;
        const RtpHeader header = rtp_header(path.first_sequence + place, {}, path.first_sequence);
        Bytes bytes(header.begin(), path.is_rtp ? header.end() : header.begin());
        bytes.insert(bytes.end(), packets.begin(), packets.end());
        const LocalTime arrived = start_ + sent + path.delay + jitter;
        arrivals_.emplace(arrived, std::pair(leg, Chunk{.arrived = arrived,
                                                        .bytes = std::move(bytes),
                                                        .may_hide_loss = !path.is_rtp}));
      }
    }
  }

  void run_until(Duration end) {
    for (; test_.now < start_ + end; test_.wait_until(test_.now + 1ms)) {
      while (!arrivals_.empty() && arrivals_.begin()->first <= test_.now) {
        auto [leg, chunk] = std::move(arrivals_.extract(arrivals_.begin()).mapped());
        if (!std::exchange(heard_[leg], true)) chunk.join = Join::kNewSender;
        unwrappers_[leg].add(std::move(chunk));
      }
      for (RtpUnwrapper& unwrapper : unwrappers_) unwrapper.advance(test_.now);
      legs_.advance(test_.now, *sink_);
    }
  }

  std::vector<size_t> missed() {
    run_until(13s);
    return test_.missed_of(frames_);
  }

  /// The places of the match's pictures, as they played. Each leap over some must be marked.
  std::vector<size_t> played() {
    run_until(28s);
    std::vector<size_t> places;
    bool is_marked = true;
    for (const ts::FrameCollector::Cut& cut : test_.cuts) {
      is_marked |= cut.follows_loss || cut.traits.damaged || cut.traits.discontinuity;
      const size_t place = std::ranges::find(frames_, cut.bytes) - frames_.begin();
      if (cut.traits.damaged || place == frames_.size()) continue;
      EXPECT_TRUE(std::exchange(is_marked, false) || place == places.back() + 1) << place;
      places.push_back(place);
    }
    EXPECT_EQ(std::ranges::adjacent_find(places, std::greater_equal{}), places.end());
    return places;
  }

  /// The places of the match's pictures at which the input was cut. Each must be a keyframe.
  std::vector<size_t> cuts() {
    std::vector<size_t> places;
    for (const size_t at : test_.having(&FrameTraits::follows_hole)) {
      const ts::FrameCollector::Cut& cut = test_.cuts[at];
      EXPECT_TRUE(cut.traits.keyframe && cut.traits.discontinuity) << at;
      const auto found = std::ranges::find(frames_, cut.bytes);
      if (found != frames_.end()) places.push_back(found - frames_.begin());
    }
    return places;
  }

  LegStatus status(size_t leg) { return test_.framer.status(test_.now).legs.at(leg); }
  RtpUnwrapper unwrapper_of(size_t leg) {
    return RtpUnwrapper([this, leg](Chunk chunk) { legs_.add(test_.now, leg, std::move(chunk)); });
  }

  std::vector<Bytes> frames_ = opened(ts::TestStream().frames(600));
  ts::TestFramer test_;
  InputSink* sink_ = &test_.framer;
  LocalTime start_ = test_.now;
  Legs legs_;
  std::array<RtpUnwrapper, 3> unwrappers_{unwrapper_of(0), unwrapper_of(1), unwrapper_of(2)};
  std::array<bool, 3> heard_{};
  std::multimap<LocalTime, std::pair<size_t, Chunk>> arrivals_;
};

/// Passes nothing on, and has a loan until a given time.
class BorrowingSink final : public InputSink {
 public:
  explicit BorrowingSink(LocalTime loan_ends) : loan_ends_(loan_ends) {}

  void handle_bytes(LocalTime, LocalTime, ByteView, Duration) override {}
  void handle_loss(LocalTime, size_t) override {}
  void handle_restart(LocalTime, InputSender) override {}
  void handle_legs(std::vector<LegStatus>) override {}
  [[nodiscard]] LocalTime borrowed_until(LocalTime now) const override {
    return std::min(now, loan_ends_);
  }

 private:
  LocalTime loan_ends_;
};

TEST_F(TwoLegs, AreNotLeftWhileALoanStandsIn) {
  BorrowingSink sink(start_ + 5s);
  sink_ = &sink;
  send(0, frames_, {.loses = [](size_t, Duration sent) { return sent > 2s; }});
  send(1, ts::TestStream({.first_dts = 500 * ts::kTicksPerSecond, .seed = 2}).frames(600), {});
  run_until(5s + LegMerge::kSilence);
  EXPECT_EQ(test_.events.count("leg_changed"), 0);
  run_until(6s);
  EXPECT_EQ(test_.events.count("leg_changed"), 1);
}

TEST_F(TwoLegs, ThatCutOneStreamIntoOtherDatagramsAreNotMerged) {
  frames_ = opened(ts::TestStream({.mux_bps = 9e6}).frames(600));
  std::vector<Bytes> filled;
  Bytes held;
  for (const Bytes& frame : frames_) {
    held.insert(held.end(), frame.begin(), frame.end());
    const auto rest = held.end() - static_cast<std::ptrdiff_t>(held.size() % kRtpPayloadBytes);
    filled.emplace_back(held.begin(), rest);
    held.erase(held.begin(), rest);
  }
  legs_.set_slack(800ms);
  send(0, frames_, {.is_rtp = false, .jitter = 3ms});
  send(1, filled, {.delay = 1ms});
  run_until(9s);
  EXPECT_TRUE(status(1).is_fallback);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(TwoLegs, ThatComeUpTogetherInMidStreamKeepTheQuickerOnesTimes) {
  legs_.set_slack(800ms);
  const auto is_down = [](size_t, Duration sent) { return sent < 2100ms; };
  send(0, frames_, {.loses = is_down});
  send(1, frames_, {.delay = 100ms, .loses = [](size_t, Duration sent) { return sent < 2s; }});
  run_until(5s);
  for (const ts::FrameCollector::Cut& cut : test_.cuts) {
    const auto place = std::ranges::find(frames_, cut.bytes) - frames_.begin();
    EXPECT_NEAR(to_ms(cut.capture - start_ - (kFrameTime * place)), 0, 1) << place;
  }
  EXPECT_GT(test_.cuts.size(), 150);
}

TEST(LegPictures, TheStepAfterTheFirstTwoFieldsIsNoHiddenLoss) {
  ts::TestStream stream;
  LegPictures pictures(1);
  for (int field = 0; field < 6; ++field) {
    // The second field of each picture bears the first one's stamp.
    if (field % 2 != 0) stream.shape.first_dts -= stream.shape.frame_ticks;
    const LocalTime now{1s + (kFrameTime * (field / 2))};
    const Chunk chunk{.arrived = now, .bytes = stream.next_frame(), .may_hide_loss = true};
    EXPECT_FALSE(pictures.add(now, chunk, /*has_rivals=*/true).has_slipped) << field;
  }
}

class RawLeg : public TwoLegs, public testing::WithParamInterface<std::tuple<int, bool>> {};

INSTANTIATE_TEST_SUITE_P(LagAndTransportOfTheOther, RawLeg,
                         testing::Combine(testing::Values(0, 7, 100), testing::Bool()));

TEST_P(RawLeg, ThatHidesALossInsideAPictureIsMendedByAnother) {
  const auto [lag_ms, is_rtp] = GetParam();
  frames_ = ts::TestStream({.picture_bytes = 40'000}).frames(600);
  size_t first_lost = 3;
  for (const Bytes& frame : std::span(frames_).first(200))
    first_lost += (frame.size() + 1315) / 1316;
  legs_.set_slack(800ms);
  // Sixteen datagrams bring the video's counter full circle.
  send(0, frames_,
       {.is_rtp = false, .loses = [=](size_t place, Duration) { return place - first_lost < 16; }});
  send(1, frames_, {.is_rtp = is_rtp, .delay = lag_ms * 1ms});
  EXPECT_THAT(missed(), IsEmpty());
}

/// Which leg is the lossy one, its lag in microseconds, and whether it is RTP.
class WholeRawLeg : public TwoLegs,
                    public testing::WithParamInterface<std::tuple<size_t, int, bool>> {
 protected:
  void expect_all(const std::function<bool(size_t, Duration)>& loses) {
    const auto [lossy, lag, is_rtp] = GetParam();
    legs_.set_slack(800ms);
    send(1 - lossy, frames_, {.is_rtp = false, .delay = 50ms, .parts_video = true});
    send(lossy, frames_,
         {.is_rtp = is_rtp,
          .delay = 50ms + (lag * 1us),
          .loses = [&](size_t place, Duration at) { return at > 1s && loses(place, at); },
          .parts_video = true,
          .jitter = 100us});
    EXPECT_THAT(missed(), IsEmpty());
  }
};

INSTANTIATE_TEST_SUITE_P(TheOther, WholeRawLeg,
                         testing::Combine(testing::Values(0, 1),
                                          testing::Values(-5000, -50, 10, 5000, 50'000),
                                          testing::Bool()));

TEST_P(WholeRawLeg, IsNotSpoiltByOneThatLosesDatagrams) {
  expect_all([](size_t place, Duration) { return Random(place).chance(0.02); });
}

TEST_P(WholeRawLeg, NorByOneThatLosesPictures) {
  expect_all([](size_t, Duration at) { return at / kFrameTime % 31 == 0; });
}

class LossyLegs : public TwoLegs,
                  public testing::WithParamInterface<std::tuple<int, bool, bool>> {};

INSTANTIATE_TEST_SUITE_P(SkewNumberingAndPadding, LossyLegs,
                         testing::Combine(testing::Values(0, 20, 150, -150), testing::Bool(),
                                          testing::Bool()));

TEST_P(LossyLegs, LoseNothingThatEitherHas) {
  const auto [skew_ms, numbered_alike, padded] = GetParam();
  if (padded) frames_ = ts::TestStream({.mux_bps = 9e6}).frames(600);
  const auto loses = [](size_t leg) {
    return [leg](size_t place, Duration sent) {
      const auto is_down = [sent](size_t which) { return sent / 2s == (which == 0 ? 1 : 3); };
      // Each loses 3%, and the first its very first datagram.
      const size_t lot = place == 0 ? 0 : Random(place).below(100) / 3;
      return is_down(leg) || (lot == leg && !is_down(1 - leg));
    };
  };
  send(0, frames_, {.delay = std::max(-skew_ms, 0) * 1ms, .loses = loses(0)});
  send(1, frames_,
       {.delay = std::max(skew_ms, 0) * 1ms,
        .first_sequence = static_cast<std::uint16_t>(numbered_alike ? 65'000 : 123),
        .loses = loses(1)});
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_THAT(test_.having(&FrameTraits::discontinuity), IsEmpty());
  for (const std::string leg : {"a", "b"}) {
    EXPECT_EQ(test_.events.count("the leg " + leg + " brings nothing"), 1);
    EXPECT_GE(test_.events.count("the leg " + leg + " is losing packets"), 1);
  }
}

TEST_P(LossyLegs, AreNotMisledByContentThatRecurs) {
  const auto [skew_ms, numbered_alike, padded] = GetParam();
  frames_ = ts::TestStream({.keyframe_every = 1000,
                            .mux_bps = padded ? std::optional(5e6) : std::nullopt,
                            .sound_period = 4,
                            .is_still = true})
                .frames(600);
  for (const size_t leg : {0, 1}) {
    send(leg, frames_,
         {.delay = std::max(leg == 0 ? -skew_ms : skew_ms, 0) * 1ms,
          .first_sequence = static_cast<std::uint16_t>(numbered_alike ? 1 : leg),
          .loses = [leg](size_t place, Duration) { return Random(place).below(50) == leg; }});
  }
  EXPECT_THAT(missed(), IsEmpty());
}

/// Which leg is the slow one, and by how many milliseconds.
class FarLegs : public TwoLegs, public testing::WithParamInterface<std::tuple<size_t, int>> {
 protected:
  void expect_each_once() {
    run_until(20s);
    EXPECT_THAT(test_.missed_of(frames_), IsEmpty());
  }

  size_t slow_ = std::get<0>(GetParam());
  Duration lag_ = std::get<1>(GetParam()) * 1ms;
};

INSTANTIATE_TEST_SUITE_P(OrderAndLag, FarLegs,
                         testing::Combine(testing::Values(0, 1), testing::Values(200, 1100, 5000)));

TEST_P(FarLegs, AreNotMergedAndNeitherUnseatsTheOtherWhileBothWork) {
  send(1 - slow_, frames_, {.loses = [](size_t, Duration at) { return at == kFrameTime * 400; }});
  send(slow_, frames_, {.delay = lag_});
  run_until(9s);
  EXPECT_TRUE(status(0).is_fallback != status(1).is_fallback);
  // The first listed has 300 ms to be heard.
  const bool is_slow_on_air = slow_ == 0 && lag_ < 300ms;
  EXPECT_EQ(played().size(), is_slow_on_air ? 600 : 599);
  EXPECT_EQ(test_.events.count("leg_changed"), 0);
}

TEST_P(FarLegs, TheSlowOneTakesOverAtItsFirstKeyframeThatHasNotAiredAndWithItsOwnTimes) {
  send(1 - slow_, frames_, {.loses = [](size_t, Duration at) { return at >= kFrameTime * 400; }});
  send(slow_, frames_, {.delay = lag_, .loses = [](size_t, Duration at) { return at < 1s; }});
  run_until(20s);
  ASSERT_THAT(test_.missed_of(frames_), ElementsAreArray(places_from(400, 420)));
  EXPECT_THAT(cuts(), ElementsAre(420));
  EXPECT_EQ(test_.events.count("leg_changed"), 1);
  EXPECT_NEAR(to_ms(test_.cuts.at(400).capture - start_), to_ms((kFrameTime * 420) + lag_), 1);
}

TEST_P(FarLegs, NorDoesItGoBackToAKeyframeThatTheFastOneLost) {
  send(1 - slow_, frames_, {.loses = [](size_t, Duration at) {
         return (at >= kFrameTime * 355 && at < kFrameTime * 365) || at >= kFrameTime * 370;
       }});
  send(slow_, frames_, {.delay = lag_, .loses = [](size_t, Duration at) { return at < 1s; }});
  EXPECT_EQ(played().back(), 599);
  // A hole is held open for 170 ms, and until then nothing beyond it has aired.
  EXPECT_THAT(cuts(), ElementsAre(slow_ == 0 && lag_ < 300ms ? 360 : 390));
}

TEST_P(FarLegs, ARestartOfTheEncoderIsFollowedAtOnceAndWhole) {
  frames_.resize(360);
  std::vector<Bytes> all = frames_;
  Duration start = 6s;
  if (lag_ < 300ms) slow_ = 1;
  for (const size_t leg : {0, 1}) send(leg, frames_, {.delay = leg == slow_ ? lag_ : 0s});
  for (const int pause_ms : {500, 1200}) {
    start += pause_ms * 1ms;
    const std::vector<Bytes> again =
        ts::TestStream({.first_dts = pause_ms * ts::kTicksPerSecond, .seed = all.size()})
            .frames(180);
    for (const size_t leg : {0, 1}) {
      const auto sequence = static_cast<std::uint16_t>(60'000 - (10 * pause_ms));
      send(leg, again, {.delay = leg == slow_ ? lag_ : 0s, .first_sequence = sequence}, start);
    }
    run_until(start + LegMerge::kPatience + 50ms);
    EXPECT_GT(test_.cuts.size(), all.size());
    all.insert(all.end(), again.begin(), again.end());
    start += 3s;
  }
  frames_ = all;
  expect_each_once();
}

TEST_P(FarLegs, TheFastOneIsLeaptBackToOnlyIfItIsListedFirst) {
  frames_ = opened(ts::TestStream().frames(1320));
  const Duration returns = 12'500ms;
  send(1 - slow_, frames_,
       {.loses = [=](size_t, Duration at) { return at > 6500ms && at < returns; }});
  send(slow_, frames_, {.delay = lag_, .loses = [](size_t, Duration at) { return at < 1s; }});
  EXPECT_EQ(played().back(), 1319);
  EXPECT_EQ(cuts(), slow_ == 0 ? std::vector<size_t>{420} : (std::vector<size_t>{420, 900}));
}

TEST_P(FarLegs, ASourceThatJoinsInMidStreamRepeatsNothing) {
  frames_ = ts::TestStream().frames(900);
  const auto is_early = [](Duration arrives) { return arrives < 5200ms; };
  send(1 - slow_, frames_,
       {.loses = [=](size_t, Duration at) { return is_early(at) || at > 5900ms; }});
  send(slow_, frames_,
       {.delay = lag_, .loses = [=, this](size_t, Duration at) { return is_early(at + lag_); }});
  EXPECT_EQ(played().back(), 899);
}

TEST_F(TwoLegs, WhatADeadOneLeftWaitingDoesNotLeaveInABurst) {
  send(0, frames_, {.is_rtp = false, .loses = [](size_t, Duration at) {
                      return at > 3s && (at < 7s || at > 8500ms);
                    }});
  send(1, frames_, {.is_rtp = false, .delay = 2s});
  ASSERT_THAT(missed(), ElementsAreArray(places_from(181, 210)));
  for (size_t at = 210; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at - 29].capture - start_), to_ms(2s + (kFrameTime * at)), 5)
        << at;
}

TEST_F(TwoLegs, ALoopThatHasJustAiredTakesOverAgainAtItsNextKeyframe) {
  frames_ = opened(ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(600));
  const std::vector<Bytes> slate = opened(ts::TestStream({.seed = 2}).frames(120));
  std::vector<Bytes> rounds;
  for (int round = 0; round < 6; ++round) rounds.insert(rounds.end(), slate.begin(), slate.end());
  send(0, frames_, {.loses = [](size_t, Duration at) { return (at > 1s && at < 4s) || at > 8s; }});
  send(1, rounds, {.delay = 5ms});
  run_until(8600ms);
  EXPECT_EQ(test_.events.count("leg_changed"), 3);
}

TEST_F(TwoLegs, ASlateThatLoopsTakesOverAgainAtOnce) {
  frames_ = ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(600);
  const std::vector<Bytes> slate =
      ts::TestStream({.first_dts = ts::kTicksPerSecond, .seed = 2}).frames(360);
  std::vector<Bytes> rounds = slate;
  rounds.insert(rounds.end(), slate.begin(), slate.end());
  send(0, frames_, {.loses = [](size_t, Duration at) { return (at > 1s && at < 3s) || at > 8s; }});
  send(1, rounds, {.delay = 5ms});
  run_until(8500ms);
  const size_t before = test_.cuts.size();
  run_until(9500ms);
  EXPECT_NEAR(static_cast<double>(test_.cuts.size() - before), 60, 2);
}

/// A match on the first legs, and a looped slate on the last.
class LegsWithASlate : public TwoLegs, public testing::WithParamInterface<int> {
 protected:
  LegsWithASlate() : TwoLegs({"a", "b", "c"}) {
    frames_ = opened(ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(1200));
    const std::vector<Bytes> slate = opened(ts::TestStream({.seed = 2}).frames(300));
    std::vector<Bytes> rounds;
    for (int round = 0; round < 6; ++round) rounds.insert(rounds.end(), slate.begin(), slate.end());
    send(2, rounds, {.delay = 505ms});
  }

  /// The first leg is the slow one, and the other misses the new run's first half second. It
  /// is back on air at its first keyframe after 2 s, so 180 pictures are left out.
  void restart_after(Duration run) {
    frames_.resize(run / kFrameTime);
    const std::vector<Bytes> again =
        ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond, .seed = 3}).frames(720);
    const auto loses = [run](size_t, Duration at) { return at < run + 1500ms; };
    send(0, frames_, {.delay = lag_});
    send(0, again, {.delay = lag_, .first_sequence = 7}, run + 1s);
    send(1, frames_, {});
    send(1, again, {.first_sequence = 7, .loses = loses}, run + 1s);
    frames_.insert(frames_.end(), again.begin(), again.end());
  }

  /// While the match lasts.
  Duration longest_pause() {
    Duration longest{};
    for (size_t at = 1; test_.cuts.at(at).capture < start_ + 20s; ++at)
      longest = std::max(longest, test_.cuts[at].capture - test_.cuts[at - 1].capture);
    return longest;
  }

  Duration lag_ = GetParam() * 1ms;
};

INSTANTIATE_TEST_SUITE_P(Lag, LegsWithASlate, testing::Values(1100, 2000, 4000, 6000));

TEST_P(LegsWithASlate, ASlowSenderAfterTheSlateRepeatsNothingAndTheSlateFillsThePause) {
  send(0, frames_, {.loses = [](size_t, Duration at) { return at >= 12s; }});
  send(0, frames_, {.delay = lag_, .first_sequence = 30'000, .loses = [this](size_t, Duration at) {
                      return at + lag_ < 13s;
                    }});
  EXPECT_GE(played().size(), 1200 - 180);
  EXPECT_LT(longest_pause(), 1400ms);
}

TEST_P(LegsWithASlate, NorDoesASenderThatGoesBackToBeforeTheSlate) {
  // The match is back on air after 7 s, and after 8 s it goes back with no word from its transport.
  send(0, frames_, {.is_rtp = false, .loses = [](size_t, Duration at) {
                      return (at >= 4s && at < 5s) || at >= 8s;
                    }});
  send(0, frames_, {.is_rtp = false, .delay = lag_, .loses = [this](size_t, Duration at) {
                      return at + lag_ < 8s;
                    }});
  EXPECT_EQ(played().back(), 1199);
}

TEST_P(LegsWithASlate, TheSlateOnlyFillsThePauseBeforeASlowLeg) {
  send(0, frames_, {.loses = [](size_t, Duration at) { return at >= 12s; }});
  send(1, frames_, {.delay = lag_});
  // It goes on at the keyframe after the fast one's last.
  EXPECT_EQ(played().size(), 1200 - 29);
  EXPECT_THAT(test_.having(&FrameTraits::damaged), testing::SizeIs(testing::Le(1)));
}

TEST_P(LegsWithASlate, ASlowLegDoesNotResumeWithAPictureThatTheFastOneLost) {
  send(0, frames_,
       {.loses = [](size_t, Duration at) { return at == kFrameTime * 700 || at >= 12s; }});
  send(1, frames_, {.delay = lag_});
  EXPECT_EQ(played().size(), 1199 - 29);
}

TEST_P(LegsWithASlate, ASlowLegRepeatsNothingAfterARestartWithTheSameStamps) {
  restart_after(8s);
  EXPECT_GE(played().size(), frames_.size() - 180);
}

TEST_P(LegsWithASlate, NorIfTheNewRunHasOvertakenTheOldWhenItComesOnAir) {
  restart_after(2200ms);
  EXPECT_GE(played().size(), frames_.size() - 180);
}

TEST_P(LegsWithASlate, DISABLED_SuchARestartCostsAtMost155Pictures) {
  restart_after(8s);
  EXPECT_GE(played().size(), frames_.size() - 155) << "too many pictures are left out";
}

TEST_P(LegsWithASlate, DISABLED_AndSoDoesOneThatOvertakesTheOldRun) {
  restart_after(2200ms);
  EXPECT_GE(played().size(), frames_.size() - 155) << "too many pictures are left out";
}

/// The first leg is 6 s behind. The other is out for a while, and the encoder restarts meanwhile.
class MissedRestart : public TwoLegs {
 protected:
  struct Outage {
    Duration from;
    Duration until;
    Duration dies = kForever;
  };

  /// The old run's stamps begin at 100 s. Returns how many pictures play.
  size_t play(Duration run, Duration pause, Duration first_stamp, Outage outage) {
    frames_ = ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(run / kFrameTime);
    const std::vector<Bytes> again =
        ts::TestStream({.first_dts = first_stamp / 1s * ts::kTicksPerSecond, .seed = 3})
            .frames(720);
    const auto loses = [outage](size_t, Duration at) {
      return (at >= outage.from && at < outage.until) || at > outage.dies;
    };
    send(0, frames_, {.delay = 6s});
    send(0, again, {.delay = 6s, .first_sequence = 20'000}, run + pause);
    send(1, frames_, {.loses = loses});
    send(1, again, {.first_sequence = 20'000, .loses = loses}, run + pause);
    frames_.insert(frames_.end(), again.begin(), again.end());
    return played().size();
  }
};

TEST_F(MissedRestart, RepeatsNothingThoughTheStampsHaveOvertakenTheOldOnes) {
  EXPECT_GE(play(3s, 500ms, 100s, {3s, 7500ms}), 180 + 478);
}

TEST_F(MissedRestart, OrJustFitThem) { EXPECT_GE(play(3s, 500ms, 100s, {3s, 6500ms}), 180 + 538); }

TEST_F(MissedRestart, OrLeapFarAhead) { EXPECT_GE(play(3s, 500ms, 500s, {3s, 6500ms}), 180 + 538); }

TEST_F(MissedRestart, NorIsTheOldRunsEndPlayedAfterTheNewRun) {
  EXPECT_GE(play(5s, 500ms, 10s, {4s, 5600ms, 9s}), 240 + 685);
}

TEST_F(MissedRestart, NorIsAnythingRepeatedIfTheSlowLegHasPlayedThatEnd) {
  EXPECT_GE(play(3s, 1500ms, 500s, {1s, 8500ms}), 180 + 400);
}

/// By how many milliseconds the new leg is ahead, and whether the old one is dropped.
class Reload : public TwoLegs, public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  Reload() : TwoLegs({"old"}) {}
};

INSTANTIATE_TEST_SUITE_P(LeadAndDrop, Reload,
                         testing::Combine(testing::Values(-1500, -300, -140, 0, 140, 1500, 8000),
                                          testing::Bool()));

TEST_P(Reload, ToANearCopyLosesNoPictureAndToAFarOneIsOneCut) {
  const auto [lead_ms, drops_old] = GetParam();
  frames_ = opened(ts::TestStream().frames(1080));
  legs_.set_slack(800ms);
  const Duration delay = 8s - (lead_ms * 1ms);
  send(0, frames_, {.delay = 8s});
  run_until(11s);
  const Legs::Id added = legs_.open("new", {});
  legs_.list(test_.now, drops_old ? std::vector{added} : std::vector<Legs::Id>{added, 0});
  send(added, frames_,
       {.delay = delay, .loses = [=](size_t, Duration at) { return at + delay < 11s; }});
  const bool is_near = std::abs(lead_ms) <= 150;
  if (drops_old) {
    while (legs_.is_needed(test_.now, 0)) run_until(test_.now - start_ + 10ms);
    EXPECT_LE(test_.now - start_, is_near ? 11200ms : lead_ms > 0 ? 12400ms : 21s);
    legs_.close(0);
    std::erase_if(arrivals_, [](const auto& arrival) { return arrival.second.first == 0; });
  }
  const size_t lost = frames_.size() - played().size();
  const bool stays = is_near || (lead_ms < 0 && !drops_old);
  EXPECT_EQ(cuts().size(), stays ? 0 : 1);
  EXPECT_LE(lost, stays ? 0 : lead_ms > 0 ? (lead_ms * 60 / 1000) + 1 : 60);
}

TEST_F(TwoLegs, AReloadThatClosesTheLegOnAirCostsOnlyWhatTheOtherLosesThen) {
  const Duration reload = 5s + (kFrameTime / 2);
  send(0, frames_, {.loses = [=](size_t, Duration at) { return at > reload; }});
  send(1, frames_, {.delay = 5ms, .loses = [=](size_t, Duration at) {
                      return at > reload && at < reload + (4 * kFrameTime);
                    }});
  run_until(reload);
  const Legs::Id added = legs_.open("new", {});
  legs_.list(test_.now, {added, 1});
  legs_.close(0);
  send(added, frames_,
       {.delay = 1500ms, .loses = [=](size_t, Duration at) { return at + 1500ms < reload; }});
  EXPECT_THAT(missed(), testing::IsSubsetOf({300, 301, 302, 303, 304}));
}

TEST_F(TwoLegs, AFreezeOfTheProcessPutsNoBackupOnAir) {
  const std::vector<Bytes> backup =
      ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond, .seed = 2}).frames(500);
  send(0, frames_, {});
  send(1, backup, {});
  run_until(5s);
  test_.now += 500ms;
  // The first leg's thread takes a moment longer to hand over what has piled up.
  for (auto& [at, arrival] : std::exchange(arrivals_, {}))
    arrivals_.emplace(arrival.first == 0 ? std::max(at, test_.now + 5ms) : at, std::move(arrival));
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(TwoLegs, ASlowerRawLegFillsTheHolesOfALossyOne) {
  frames_ = ts::TestStream({.picture_bytes = 12'000}).frames(600);
  legs_.set_slack(800ms);
  send(0, frames_, {.is_rtp = false, .loses = [](size_t place, Duration at) {
                      return at > 2s && Random(place).chance(0.03);
                    }});
  send(1, frames_, {.is_rtp = false, .delay = 150ms});
  EXPECT_GE(played().size(), frames_.size() * 99 / 100);
}

/// The parameters are the second leg's lag, and when the first dies, in seconds.
class DeadVideo : public TwoLegs, public testing::WithParamInterface<std::tuple<int, int>> {};

INSTANTIATE_TEST_SUITE_P(LagAndDeath, DeadVideo,
                         testing::Combine(testing::Values(1, 4, 8), testing::Values(12, 18)));

TEST_P(DeadVideo, LeavesTheSlowerLegToGoOnAfterTenSecondsAndRepeatsNoSound) {
  const auto [lag, dies] = GetParam();
  frames_ = ts::TestStream().frames(1800);
  std::map<std::string, int> places;
  for (size_t number = 0; number < frames_.size(); ++number) {
    Bytes kept;
    ts::for_each_packet(frames_[number], [&](const ts::Packet& packet) {
      if (packet.pid() == ts::TestStream::kAudioPid && packet.starts_unit())
        places.emplace(text_of(packet.bytes()), places.size());
      if (number < 540 || packet.pid() != ts::TestStreamShape{}.video_pid)
        kept.insert(kept.end(), packet.bytes().begin(), packet.bytes().end());
    });
    frames_[number] = kept;
  }
  legs_.set_slack(800ms);
  send(0, frames_, {.loses = [dies](size_t, Duration at) { return at > dies * 1s; }});
  send(1, frames_, {.delay = lag * 1s});
  run_until(40s);
  std::vector<int> heard;
  for (const ts::FrameCollector::Cut& cut : test_.cuts) {
    ts::for_each_packet(cut.bytes, [&](const ts::Packet& packet) {
      const auto place = places.find(std::string(text_of(packet.bytes())));
      if (place != places.end()) heard.push_back(place->second);
    });
  }
  EXPECT_EQ(std::ranges::adjacent_find(heard, std::greater_equal{}), heard.end());
  EXPECT_EQ(heard.back() + 1, places.size());
  EXPECT_GE(heard.size(), places.size() * 6 / 10);
}

TEST_F(TwoLegs, TheSlowerRepeatsNothingOfTheSecondOfTwoOutagesInARow) {
  frames_ = ts::TestStream().frames(1200);
  const Duration brief = kFrameTime * 600;
  send(0, frames_, {.delay = 8s});
  send(1, frames_,
       {.loses = [=](size_t, Duration at) { return at > 7s && at < 13s && at != brief; }});
  EXPECT_GE(played().size(), 838);
}

/// A thin match on the first two legs, of which the second is so many milliseconds behind, and a
/// slate on the last.
class AfterASlate : public TwoLegs, public testing::WithParamInterface<int> {
 protected:
  AfterASlate() : TwoLegs({"a", "b", "c"}) {
    frames_ =
        ts::TestStream(
            {.first_dts = 100 * ts::kTicksPerSecond, .picture_bytes = 500, .keyframe_bytes = 1000})
            .frames(900);
  }

  void expect_none_late(size_t from) {
    run_until(16s);
    size_t count = 0;
    for (const ts::FrameCollector::Cut& cut : test_.cuts) {
      const size_t place = std::ranges::find(frames_, cut.bytes) - frames_.begin();
      if (place < from || place == frames_.size()) continue;
      ++count;
      ASSERT_LT(to_ms(cut.capture - start_ - (kFrameTime * place)), GetParam() + 50) << place;
    }
    // The match is back at its first keyframe after 2 s.
    EXPECT_GE(count, 270);
  }

  std::vector<Bytes> slate_ = opened(ts::TestStream({.seed = 2}).frames(900));
};

INSTANTIATE_TEST_SUITE_P(Lag, AfterASlate, testing::Values(0, 20, 120, 400));

TEST_P(AfterASlate, WhatEitherLegBroughtDuringItIsNotPlayedLate) {
  const auto loses = [](size_t, Duration at) { return at >= 6s && at < 8s; };
  send(0, frames_, {.loses = loses});
  send(1, frames_, {.delay = GetParam() * 1ms, .loses = loses});
  send(2, slate_, {.delay = 505ms});
  expect_none_late(480);
}

TEST_P(AfterASlate, NorIsTheOpeningOfAMatchThatBeganJustBeforeItEnded) {
  const auto loses = [](size_t, Duration at) { return at < 5s; };
  send(0, frames_, {.loses = loses});
  send(1, frames_, {.delay = GetParam() * 1ms, .loses = loses});
  send(2, slate_, {.loses = [](size_t, Duration at) { return at > 5600ms; }});
  expect_none_late(0);
}

/// By how many seconds the second encoder's stamps are ahead.
class TwoEncoders : public TwoLegs, public testing::WithParamInterface<double> {};

INSTANTIATE_TEST_SUITE_P(Stamps, TwoEncoders, testing::Values(-9.5, -8, -3.01, -0.4, 0.4, 3, 8));

TEST_P(TwoEncoders, ThatTakeTurnsWaitOnlyForAKeyframe) {
  const ts::Ticks first = std::llround((100 + GetParam()) * ts::kTicksPerSecond);
  frames_ = opened(ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(1560));
  send(0, frames_,
       {.loses = [](size_t, Duration at) { return at >= 11'600ms && (at - 11'600ms) % 7s < 1s; }});
  send(1, opened(ts::TestStream({.first_dts = first, .seed = 2}).frames(1560)), {.delay = 5ms});
  run_until(25s);
  EXPECT_THAT(cuts(), ElementsAre(900, 1320));
  EXPECT_EQ(test_.events.count("leg_changed"), 4);
  EXPECT_NEAR(static_cast<double>(test_.cuts.size()), 1500 - 48, 4);
}

TEST_F(TwoLegs, OneWithSmallerDatagramsAddsNothingBeforeTheLeadersFirst) {
  frames_.resize(2);
  const LocalTime now = test_.now;
  for (const size_t leg : {0, 1}) {
    const size_t size = (8 - leg) * ts::kPacketBytes;
    for (ByteView rest = frames_[0]; !rest.empty();) {
      const ByteView piece = rest.first(std::min(size, rest.size()));
      rest = rest.subspan(piece.size());
      legs_.add(now, leg, {.arrived = now, .bytes{piece.begin(), piece.end()}});
    }
    legs_.add(now, leg, {.arrived = now, .bytes = frames_[1]});
  }
  run_until(2s);
  EXPECT_TRUE(ts::joined(test_.bytes()) == ts::joined(frames_));
}

TEST_F(TwoLegs, TheFirstFallsBehindInAQueueAndDelaysNothing) {
  frames_ = ts::TestStream().frames(720);
  send(0, frames_, {});
  for (auto& [sent, arrival] : std::exchange(arrivals_, {})) {
    arrival.second.arrived += std::clamp<Duration>(sent - start_ - 1s, 0s, 3s);
    arrivals_.emplace(arrival.second.arrived, std::move(arrival));
  }
  send(1, frames_, {});
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(TwoLegs, ACopyThatJoinsAheadMakesNoFrameEarlier) {
  legs_.set_slack(800ms);
  send(0, frames_, {.loses = [](size_t, Duration at) { return at < 4s; }});
  send(1, frames_, {.delay = 140ms, .loses = [](size_t, Duration at) { return at > 7s; }});
  ASSERT_THAT(missed(), IsEmpty());
  for (size_t at = 20; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(140ms + (kFrameTime * at)), 2) << at;
}

TEST_F(TwoLegs, AnotherEncoderThatJoinsAndIsListedFirstTakesOver) {
  send(0, frames_, {.loses = [](size_t, Duration at) { return at < 4s; }});
  send(1, opened(ts::TestStream({.seed = 2}).frames(600)), {.delay = 1500ms});
  run_until(9s);
  EXPECT_EQ(test_.having(&FrameTraits::discontinuity).size(), 1);
  EXPECT_FALSE(std::ranges::any_of(test_.cuts, &ts::FrameCollector::Cut::follows_loss));
}

TEST_F(TwoLegs, AClipThatStartsAgainPlaysAgainOnlyAfterElevenSeconds) {
  frames_.resize(40);
  for (const size_t leg : {0, 1}) {
    send(leg, frames_, {.delay = leg * 100ms});
    send(leg, frames_, {.delay = leg * 100ms, .first_sequence = 60'000}, 3s);
    send(leg, frames_, {.delay = leg * 100ms, .first_sequence = 55'000}, 11'100ms);
  }
  run_until(11s);
  EXPECT_EQ(test_.cuts.size(), 40);
  run_until(14s);
  EXPECT_EQ(test_.cuts.size(), 80);
}

TEST_F(TwoLegs, OfTwoEncodersAreNotTiedByTheirCommonSound) {
  const auto in_pieces = [](std::uint64_t seed) {
    std::vector<Bytes> frames = ts::TestStream({.seed = seed, .sound_period = 1000}).frames(600);
    // The sound begins a datagram of its own.
    for (Bytes& frame : frames) {
      auto end = frame.begin();
      while (end != frame.end() &&
             ts::Packet({end, frame.end()}).pid() != ts::TestStream::kAudioPid)
        end += ts::kPacketBytes;
      while (end != frame.end() && (end - frame.begin()) % 1316 != 0) {
        std::array<std::uint8_t, ts::kPacketBytes> null{ts::kSyncByte, 0x1f, 0xff, 0x10};
        end = frame.insert(end, null.begin(), null.end()) + ts::kPacketBytes;
      }
    }
    return frames;
  };
  frames_ = in_pieces(1);
  send(0, frames_, {.delay = 5ms}, -5ms);
  send(1, in_pieces(2), {.loses = [](size_t, Duration sent) { return sent < 1s; }}, -50ms);
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(TwoLegs, OneThatComesBackHasNoNewFault) {
  send(0, frames_, {});
  send(1, frames_, {.loses = [](size_t, Duration sent) { return sent / 2s == 1; }});
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_EQ(test_.events.count("the leg b brings nothing"), 1);
  EXPECT_EQ(test_.events.count("the leg b is losing packets"), 0);
  EXPECT_EQ(test_.events.count("the leg b is whole"), 1);
}

TEST_F(TwoLegs, ThatAreWholeAddNoWaitAndRaiseNoAlarm) {
  send(0, frames_, {.delay = 150ms});
  send(1, frames_, {});
  run_until((kFrameTime * 100) + 2ms);
  EXPECT_EQ(test_.cuts.size(), 100);
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_EQ(test_.events.count("leg_"), 0);
  EXPECT_EQ(status(0).errors, StreamErrors{});
}

TEST_F(TwoLegs, ARepairFromTheSlowerDoesNotMoveCaptureTimes) {
  send(0, frames_, {.loses = [](size_t place, Duration) { return place % 30 == 29; }});
  send(1, frames_, {.delay = 150ms});
  EXPECT_THAT(missed(), IsEmpty());
  for (size_t at = 10; at < test_.cuts.size(); ++at) {
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(kFrameTime * at), 1) << at;
  }
  EXPECT_EQ(status(0).lost_datagrams, (status(1).datagrams - 1) / 30);
}

TEST_F(TwoLegs, AStallOfTheFasterAndItsBurstMoveNoCaptureTime) {
  legs_.set_slack(800ms);
  send(0, frames_, {});
  for (auto& [sent, arrival] : std::exchange(arrivals_, {})) {
    if (sent > start_ + 2s) arrival.second.arrived = std::max(sent, start_ + 2272ms);
    arrivals_.emplace(arrival.second.arrived, std::move(arrival));
  }
  send(1, frames_, {.delay = 8ms});
  ASSERT_THAT(missed(), IsEmpty());
  for (size_t at = 200; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(kFrameTime * at), 1) << at;
}

TEST_F(TwoLegs, TheSlowerKeepsTheFastersTimesIfTheLatencyHasRoom) {
  legs_.set_slack(800ms);
  send(0, frames_, {.loses = [](size_t, Duration at) { return at > 3s && at < 6s; }});
  send(1, frames_, {.delay = 150ms});
  ASSERT_THAT(missed(), IsEmpty());
  for (size_t at = 20; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(kFrameTime * at), 4) << at;
}

TEST_F(TwoLegs, ARawLegsLossIsMendedFromTheOtherAndMovesNoCaptureTime) {
  legs_.set_slack(800ms);
  const auto loses = [](size_t place, Duration at) {
    return place % 500 == 499 || (at > 3s && at < 3130ms);
  };
  send(0, frames_, {.is_rtp = false, .loses = loses});
  send(1, frames_, {.delay = 150ms});
  ASSERT_THAT(missed(), IsEmpty());
  for (size_t at = 20; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(kFrameTime * at), 2) << at;
}

TEST_F(TwoLegs, OneWhoseMuxerStampsAnewGoesOnAtAKeyframeThatHasNotAired) {
  const std::vector<Bytes> restamped =
      ts::TestStream({.first_dts = 13 * ts::kTicksPerSecond}).frames(600);
  send(0, frames_, {.loses = [](size_t, Duration at) { return at >= 310 * kFrameTime; }});
  send(1, restamped, {.delay = 2500ms});
  std::copy(restamped.begin() + 310, restamped.end(), frames_.begin() + 310);
  EXPECT_THAT(missed(), ElementsAreArray(places_from(310, 330)));
}

TEST_F(TwoLegs, NorDoesSuchALegStepBackInAClipThatLoops) {
  const auto looped = [](ts::Ticks first_dts) {
    std::vector<Bytes> all;
    for (int round = 0; round < 20; ++round) {
      const ts::Ticks dts = first_dts + (round * ts::kTicksPerSecond);
      std::ranges::move(ts::TestStream({.first_dts = dts}).frames(60), std::back_inserter(all));
    }
    return all;
  };
  send(0, looped(100 * ts::kTicksPerSecond),
       {.loses = [](size_t, Duration at) { return at > 6s; }});
  send(1, looped(500 * ts::kTicksPerSecond), {.delay = 2500ms});
  run_until(8500ms);
  EXPECT_EQ(test_.events.count("leg_changed"), 0);
  run_until(19s);
  EXPECT_EQ(test_.events.count("leg_changed"), 1);
}

TEST_F(TwoLegs, NorIfItIsFirstHeardWithPicturesThatTheOtherHasLost) {
  const std::vector<Bytes> restamped =
      ts::TestStream({.first_dts = 500 * ts::kTicksPerSecond}).frames(600);
  send(0, frames_, {.loses = [](size_t, Duration at) { return (at > 3s && at < 4s) || at > 5s; }});
  send(1, restamped, {.delay = 2500ms, .loses = [](size_t, Duration at) { return at < 3100ms; }});
  std::copy(restamped.begin() + 181, restamped.begin() + 240, frames_.begin() + 181);
  std::copy(restamped.begin() + 301, restamped.end(), frames_.begin() + 301);
  EXPECT_EQ(played().back(), 599);
  EXPECT_THAT(cuts(), ElementsAre(330));
}

TEST_F(TwoLegs, OneThatHasOnlyJustComeKeepsTheLinesTimesWhenItRepairsOrGoesOnAlone) {
  legs_.set_slack(800ms);
  send(0, frames_, {.loses = [](size_t, Duration at) {
         return (at > 2100ms && at < 2180ms) || at > 2200ms + (kFrameTime / 2);
       }});
  send(1, frames_, {.delay = 100ms, .loses = [](size_t, Duration at) { return at < 2020ms; }});
  ASSERT_THAT(missed(), IsEmpty());
  for (size_t at = 20; at < 600; ++at)
    ASSERT_NEAR(to_ms(test_.cuts[at].capture - start_), to_ms(kFrameTime * at), 2) << at;
}

TEST_F(TwoLegs, OfRtpThatBothDropOutGoOnWithNoCut) {
  for (const size_t leg : {0, 1}) {
    const Duration delay = leg * 40ms;
    send(leg, frames_, {.delay = delay, .loses = [=](size_t, Duration at) {
                          return at + delay > 3s && at + delay < 3600ms;
                        }});
  }
  EXPECT_EQ(played().back(), 599);
  EXPECT_THAT(test_.having(&FrameTraits::discontinuity), IsEmpty());
}

TEST_F(TwoLegs, MissOnlyTheFrameThatBothLack) {
  const auto loses = [](size_t, Duration sent) { return sent == kFrameTime * 100; };
  send(0, frames_, {.loses = loses});
  send(1, frames_, {.delay = 100ms, .loses = loses});
  EXPECT_THAT(missed(), ElementsAre(100));
}

TEST_F(TwoLegs, FollowAnEncoderThatRestarts) {
  const std::vector<Bytes> again = ts::TestStream({.seed = 2}).frames(300);
  frames_.resize(200);
  for (const size_t leg : {0, 1}) {
    const auto loses = [leg](size_t place, Duration) { return place % 40 == 5 + leg; };
    send(leg, frames_, {.delay = leg * 120ms, .loses = loses});
    send(leg, again, {.delay = leg * 120ms, .first_sequence = 7, .loses = loses}, 200 * kFrameTime);
  }
  frames_.insert(frames_.end(), again.begin(), again.end());
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_THAT(test_.having(&FrameTraits::discontinuity), ElementsAre(200));
}

TEST_F(TwoLegs, TheSlowerRepeatsNothingOfARunWhoseOpeningTheFasterMissed) {
  frames_ = ts::TestStream({.first_dts = 100 * ts::kTicksPerSecond}).frames(480);
  std::ranges::move(ts::TestStream({.first_dts = ts::kTicksPerSecond, .seed = 2}).frames(720),
                    std::back_inserter(frames_));
  send(0, frames_, {.delay = 5s});
  send(1, frames_, {.loses = [](size_t, Duration sent) { return sent > 7990ms && sent < 11s; }});
  EXPECT_GE(played().size(), 1000);
}

TEST_F(TwoLegs, OfRawUdpCoverEachOthersOutages) {
  send(0, frames_, {.is_rtp = false, .loses = [](size_t, Duration at) { return at / 2s == 1; }});
  send(1, frames_, {.is_rtp = false, .delay = 100ms, .loses = [](size_t, Duration at) {
                      return at / 2s == 3;
                    }});
  EXPECT_THAT(missed(), IsEmpty());
}

TEST_F(TwoLegs, OfRawUdpKeepAFrameWholeWhileOneWaitsForTheOther) {
  // The muxer sends what follows a picture only when the next is due.
  frames_ = ts::TestStream({.several_programs = true}).frames(600);
  std::vector<Bytes> bursts(1);
  for (const Bytes& frame : frames_) {
    const auto is_video = [&](size_t at) {
      return ts::Packet(ByteView(frame).subspan(at)).pid() == ts::TestStreamShape{}.video_pid;
    };
    size_t end = frame.size();
    while (!is_video(end - ts::kPacketBytes)) end -= ts::kPacketBytes;
    const auto rest = frame.begin() + static_cast<std::ptrdiff_t>(end);
    bursts.back().insert(bursts.back().end(), frame.begin(), rest);
    bursts.emplace_back(rest, frame.end());
  }
  legs_.set_slack(800ms);
  for (const size_t leg : {0, 1}) {
    const auto loses = [leg](size_t, Duration at) {
      return at > 2s && at % 1010ms < 500ms && static_cast<size_t>(at / 1010ms) % 2 == leg;
    };
    send(leg, bursts, {.is_rtp = false, .loses = loses});
  }
  run_until(13s);
  EXPECT_THAT(test_.having(&FrameTraits::damaged), IsEmpty());
  EXPECT_TRUE(ts::joined(test_.bytes()) == ts::joined(frames_));
}

TEST_F(TwoLegs, OfRawUdpPassNoWrongPictureUnderLoss) {
  for (const size_t leg : {0, 1}) {
    const auto loses = [leg](size_t place, Duration) { return Random(place).below(200) == leg; };
    send(leg, frames_, {.is_rtp = false, .delay = leg * 5ms, .loses = loses});
  }
  run_until(13s);
  size_t next = 0;
  size_t passed = 0;
  for (const ts::FrameCollector::Cut& cut : test_.cuts) {
    if (cut.traits.damaged) continue;
    while (next < frames_.size() && ts::picture_of(frames_[next]) != ts::picture_of(cut.bytes))
      ++next;
    ASSERT_LT(next++, frames_.size());
    ++passed;
  }
  EXPECT_GT(passed, 570);
}

TEST_F(TwoLegs, AnotherStreamIsAFallbackThatGivesWayAgain) {
  const std::vector<Bytes> other =
      opened(ts::TestStream({.video_type = 0x24, .seed = 2}).frames(600));
  send(0, frames_, {.loses = [](size_t, Duration at) { return at / 3s == 1; }});
  send(1, other, {.delay = 5ms});
  const auto format_at = [this](Duration time) {
    run_until(time);
    return test_.framer.status(test_.now).format;
  };
  EXPECT_EQ(format_at(2s), "H.264 on PID 256");
  EXPECT_TRUE(status(1).is_fallback);
  EXPECT_EQ(format_at(4s), "HEVC on PID 256");
  EXPECT_EQ(format_at(7s), "HEVC on PID 256");
  EXPECT_EQ(format_at(9s), "H.264 on PID 256");
  run_until(13s);
  EXPECT_EQ(test_.having(&FrameTraits::discontinuity).size(), 2);
  EXPECT_NEAR(static_cast<double>(test_.cuts.size()), 600, 2);
}

/// What is left of a leg whose encoder has lost its signal, and whether it starts so.
class EmptiedLeg : public TwoLegs, public testing::WithParamInterface<std::tuple<bool, size_t>> {
 protected:
  std::vector<Bytes> emptied(std::vector<Bytes> frames, size_t first, size_t end) const {
    for (Bytes& frame : std::span(frames).subspan(first, end - first)) {
      for (MutableBytes rest = frame; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
        if (std::get<0>(GetParam()) && ts::Packet(rest).pid() != 0x100) continue;
        std::ranges::fill(rest.subspan(1, ts::kPacketBytes - 1), 0xff);
        rest[1] = rest[3] = 0x1f;
      }
    }
    return frames;
  }
  InputStatus input_at(Duration time) {
    run_until(time);
    return test_.framer.status(test_.now);
  }
};

INSTANTIATE_TEST_SUITE_P(KeepsSoundAndFromWhen, EmptiedLeg,
                         testing::Combine(testing::Bool(), testing::Values(0, 100)));

TEST_P(EmptiedLeg, GivesWayToOneWithPicturesIsBlamedAndComesBack) {
  const std::vector<Bytes> spare =
      opened(ts::TestStream({.video_type = 0x24, .seed = 2}).frames(600));
  const size_t first = std::get<1>(GetParam());
  send(0, emptied(frames_, first, 300), {});
  send(1, spare, {.delay = 5ms});
  EXPECT_EQ(input_at((kFrameTime * first) + 1s).format, "HEVC on PID 256");
  EXPECT_FALSE(input_at(4s).lacks_pictures());
  EXPECT_EQ(status(0).trouble(), "brings no pictures");
  EXPECT_EQ(status(1).trouble(), "");
  EXPECT_EQ(input_at(6500ms).format, "HEVC on PID 256");
  EXPECT_EQ(input_at(8s).format, "H.264 on PID 256");
}

TEST_P(EmptiedLeg, OfTheSameEncoderCostsUnderASecondThoughItIsTheFaster) {
  send(0, emptied(frames_, std::get<1>(GetParam()), 300), {});
  send(1, frames_, {.delay = 100ms});
  run_until(13s);
  const auto is_played = [&](const Bytes& frame) {
    return std::ranges::count(test_.cuts, frame, &ts::FrameCollector::Cut::bytes) == 1;
  };
  EXPECT_GT(std::ranges::count_if(frames_, is_played), 550);
}

TEST_P(EmptiedLeg, RaisesTheInputsAlarmOnlyWhilePicturesAreMissed) {
  const size_t first = std::get<1>(GetParam());
  for (const size_t leg : {0, 1}) send(leg, emptied(frames_, first, 300), {.delay = leg * 100ms});
  const InputStatus input = input_at(4s);
  EXPECT_EQ(input.lacks_pictures(), first > 0);
  EXPECT_TRUE(input.receiving);
  EXPECT_FALSE(input_at(5500ms).lacks_pictures());
  EXPECT_EQ(test_.events.count("input_without_pictures"), first > 0 ? 1 : 0);
}

TEST_F(TwoLegs, SoundAloneIsNoFaultEvenAfterASenderWithPictures) {
  frames_.resize(120);
  const auto radio = ts::TestStream({.video_pid = ts::kNullPid, .pcr_pid = 0x1e1}).frames(400);
  for (const size_t leg : {0, 1}) {
    send(leg, frames_, {});
    send(leg, radio, {.first_sequence = 7}, 3s);
  }
  run_until(2500ms);
  heard_ = {};
  run_until(9s);
  EXPECT_EQ(test_.events.count("pictures"), 0);
}

class LumpySound : public TwoLegs, public testing::WithParamInterface<int> {};

INSTANTIATE_TEST_SUITE_P(Lag, LumpySound, testing::Values(20, 120, 400, 1000));

TEST_P(LumpySound, PlaysOnceFromItsStart) {
  ts::TestStream radio(
      {.video_pid = ts::kNullPid, .pcr_pid = 0x1e1, .frame_ticks = ts::kTicksPerSecond / 6});
  frames_.assign(600, {});
  for (size_t at = 0; at < frames_.size(); at += 20) frames_[at] = ts::joined(radio.frames(2));
  send(0, frames_, {});
  send(1, frames_, {.delay = GetParam() * 1ms});
  run_until(13s);
  EXPECT_TRUE(ts::joined(test_.bytes()) == ts::joined(frames_));
}

TEST_F(TwoLegs, ASenderThatRenumbersInMidPictureLosesNothing) {
  send(0, frames_, {.loses = [](size_t place, Duration) { return place >= 1000; }});
  send(0, frames_,
       {.first_sequence = 9, .loses = [](size_t place, Duration) { return place < 1000; }});
  EXPECT_THAT(missed(), IsEmpty());
  EXPECT_THAT(test_.having(&FrameTraits::discontinuity), IsEmpty());
}

}  // namespace
}  // namespace lockstep::io
