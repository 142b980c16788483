#include "core/pull/path_meter.h"

#include <gtest/gtest.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr Prober kFirst{1};
constexpr Prober kSecond{2};

AnswerNote answer_to(LocalTime sent, Duration transit = 20ms, bool is_timed = true) {
  return {sent, sent + 40ms, 40ms, transit, is_timed};
}

/// The mean share of unanswered probes that the meter reads, while each answer is lost by itself.
double share_read_with(int feeds, double loss) {
  Random random(feeds);
  PathMeter meter;
  double sum = 0;
  constexpr int kRounds = 5000;
  for (int round = 0; round < kRounds; ++round) {
    const LocalTime now{round * 200ms};
    for (int feed = 1; feed <= feeds; ++feed) meter.add(static_cast<Prober>(feed), ProbeNote{now});
    for (int feed = 1; feed <= feeds; ++feed) {
      if (!random.chance(loss)) meter.add(static_cast<Prober>(feed), answer_to(now));
    }
    sum += meter.reading().figures.value_or(PathFigures{}).unanswered_share;
  }
  return sum / kRounds;
}

TEST(PathMeter, ReadsTheSameLossHoweverManyFeedsProbeTogether) {
  for (const int feeds : {1, 2, 32}) EXPECT_NEAR(share_read_with(feeds, 0.1), 0.1, 0.02) << feeds;
}

TEST(PathMeter, AFeedThatTheServerIgnoresIsNoLossToTheOthers) {
  PathMeter meter;
  for (LocalTime now{}; now < LocalTime{5s}; now += 50ms) {
    meter.add(kFirst, ProbeNote{.sent = now, .usual_interval = 100ms, .is_in_doubt = true});
    if (now.time_since_epoch() % 200ms != 0ms) continue;
    meter.add(kSecond, ProbeNote{.sent = now, .usual_interval = 200ms});
    meter.add(kSecond, answer_to(now));
  }
  EXPECT_EQ(meter.reading().figures.value().unanswered_share, 0);
  EXPECT_EQ(meter.reading().keeper.feed, kSecond);
}

TEST(PathMeter, AFeedWhoseClockIsNotLockedDoesNotMoveTheOthersTransit) {
  PathMeter meter;
  meter.add(kFirst, ProbeNote{LocalTime{}});
  meter.add(kFirst, answer_to(LocalTime{}));
  for (LocalTime now{20ms}; now < LocalTime{1s}; now += 20ms) {
    meter.add(kSecond, ProbeNote{now});
    meter.add(kSecond, answer_to(now, 50ms, /*is_timed=*/false));
  }
  EXPECT_EQ(meter.reading().figures.value().slow_transit, 20ms);
}

TEST(PathMeter, TheQuickestFeedKeepsThePathUntilItGoesUnanswered) {
  PathMeter meter;
  meter.add(kFirst, ProbeNote{LocalTime{}, 1s});
  meter.add(kSecond, ProbeNote{LocalTime{}, 200ms});
  meter.add(kFirst, ProbeNote{LocalTime{100ms}, 1s});
  EXPECT_EQ(meter.reading().keeper.feed, kSecond);
  meter.add(kSecond, ProbeNote{.sent = LocalTime{200ms}, .is_in_doubt = true});
  EXPECT_LT(meter.reading().keeper.until, LocalTime{200ms});
}

}  // namespace
}  // namespace lockstep
