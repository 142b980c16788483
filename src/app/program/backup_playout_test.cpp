#include "app/program/backup_playout.h"

#include <gmock/gmock.h>

#include <numeric>

#include "os/net/os_clock.h"
#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

Cue cue_of(FrameNumber number, LocalTime due) {
  return {std::make_shared<Frame>(Frame{.number = number}), due, kNever};
}

auto is_taken(FrameNumber number, bool in_time) {
  return testing::Truly([=](const TakenCue& taken) {
    return taken.cue.frame->number == number && taken.in_time == in_time;
  });
}

TEST(BackupPlayout, OutputsOverdueFramesInOrderAndNamesThoseThatWereInTime) {
  std::atomic<int> tried = 0;
  BackupPlayout backup(false);
  BackupPlayout::Lane lane(backup, [&](const Cue& cue) {
    EXPECT_GT(local_now(), cue.due);
    ++tried;
    return cue.frame->number != 2;
  });
  const LocalTime now = local_now();
  lane.lend({cue_of(1, now + 20ms), cue_of(2, now + 40ms), cue_of(3, now + 60ms)});
  ASSERT_TRUE(eventually([&] { return tried == 3; }));
  EXPECT_THAT(lane.recall(), ElementsAre(is_taken(1, true), is_taken(2, false), is_taken(3, true)));
  EXPECT_THAT(lane.recall(), testing::IsEmpty());
}

TEST(BackupPlayout, EachFrameLeavesOnceHoweverTheTwoThreadsRace) {
  constexpr FrameNumber kFrames = 2000;
  constexpr Duration kSpan = 200us;
  // Unguarded, since the two threads must never be in here at once.
  std::vector<FrameNumber> left;
  BackupPlayout backup(false);
  BackupPlayout::Lane lane(backup, [&](const Cue& cue) {
    left.push_back(cue.frame->number);
    return true;
  });

  const LocalTime start = local_now();
  FrameNumber next = 0;
  size_t stood_in = 0;
  for (int turn = 0; next < kFrames; ++turn) {
    const size_t played = lane.recall().size();
    stood_in += played;
    next += played;
    while (next < kFrames && start + kSpan * next <= local_now()) left.push_back(next++);
    std::vector<Cue> cues;
    for (FrameNumber number = next; number < std::min(kFrames, next + 100); ++number) {
      cues.push_back(cue_of(number, start + kSpan * number));
    }
    lane.lend(std::move(cues));
    sleep_until(local_now() + 100us * (turn % 17));
  }
  backup.dismiss();

  std::vector<FrameNumber> all(kFrames);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(left, all);
  EXPECT_GT(stood_in, 0);
}

}  // namespace
}  // namespace lockstep
