#include "app/program/backup_playout.h"

#include <gmock/gmock.h>

#include <list>
#include <numeric>

#include "os/net/os_clock.h"
#include "os/net/scheduling.h"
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
  const std::vector cues{cue_of(1, now + 20ms), cue_of(2, now + 40ms), cue_of(3, now + 60ms)};
  std::vector<TakenCue> taken = lane.play(now, cues);
  ASSERT_TRUE(eventually([&] { return tried == 3; }));
  // These cues are out of date, and must not be played again.
  std::ranges::copy(lane.play(local_now(), cues), std::back_inserter(taken));
  EXPECT_THAT(taken, ElementsAre(is_taken(1, true), is_taken(2, false), is_taken(3, true)));
  EXPECT_THAT(lane.play(local_now(), {}), testing::IsEmpty());
  EXPECT_EQ(tried, 3);
}

TEST(BackupPlayout, PlaysOnWhileTheEdgeIsStoppedInTheMiddleOfChangingItsCues) {
  std::atomic<bool> stopped = false;
  std::atomic<int> played = 0;
  BackupPlayout backup(false);
  BackupPlayout::Lane lane(backup, [&](const Cue& /*cue*/) { return ++played > 0; });
  // The lane lets go of a list's frames when it is given the next list but one.
  const Frame frame;
  const auto stop = [&](const Frame* /*frame*/) {
    stopped = true;
    EXPECT_TRUE(eventually([&] { return played == 2; }));
  };
  const LocalTime now = local_now();
  lane.play(now, {{FramePtr(&frame, stop), kNever, kNever}});
  size_t taken = lane.play(now, {cue_of(1, now + 100ms), cue_of(2, now + 120ms)}).size();
  while (!stopped) taken += lane.play(now, {}).size();
  EXPECT_EQ(taken, 2);
}

TEST(BackupPlayout, TheEdgeOutputsWhatIsDueInEveryLaneOldestFirst) {
  std::vector<FrameNumber> left;
  const auto output = [&](const Cue& cue) { return left.push_back(cue.frame->number), true; };
  BackupPlayout backup(false);
  backup.dismiss();
  BackupPlayout::Lane one(backup, output);
  BackupPlayout::Lane other(backup, output);
  const LocalTime now = local_now();
  one.play(kLongAgo, {cue_of(2, now - 2ms), cue_of(4, now + 1h)});
  other.play(kLongAgo, {cue_of(1, now - 3ms), cue_of(3, now - 1ms)});
  backup.output_due();
  EXPECT_THAT(left, ElementsAre(1, 2, 3));
}

TEST(BackupPlayout, TellsAFrameThatWaitedForOtherWritesFromOneThatTheHostHeldUp) {
  for (const bool is_work : {true, false}) {
    BackupPlayout backup(false);
    backup.dismiss();
    Cue second = cue_of(2, local_now());
    // So wide that no real stall outweighs the work that is done in it.
    second.latest = second.due + 3s;
    // The first write lasts past the second frame's window, either working or not running at all.
    BackupPlayout::Lane one(backup, [&](const Cue& /*cue*/) {
      if (!is_work) sleep_until(second.latest + 100ms);
      while (local_now() <= second.latest) {
      }
      return true;
    });
    BackupPlayout::Lane other(backup, [](const Cue& cue) { return local_now() <= cue.latest; });
    one.play(kLongAgo, {cue_of(1, second.due - 1ms)});
    other.play(kLongAgo, {second});
    backup.output_due();
    const std::vector<TakenCue> taken = other.play(local_now(), {});
    ASSERT_THAT(taken, ElementsAre(is_taken(2, false)));
    EXPECT_EQ(taken[0].was_queued, is_work);
  }
}

TEST(BackupPlayout, WritesFramesThatFallTogetherSideBySide) {
  if (usable_cores() < 4) GTEST_SKIP() << "an edge has a spare thread for each processor over two";
  // No write ends until three are under way, which takes the backup and two spares.
  std::atomic<int> begun = 0;
  const auto output = [&](const Cue& /*cue*/) {
    ++begun;
    return eventually([&] { return begun >= 3; });
  };
  BackupPlayout backup(false);
  std::list<BackupPlayout::Lane> lanes;
  for (int feed = 0; feed < 4; ++feed) lanes.emplace_back(backup, output);
  const LocalTime due = local_now() + 500ms;
  for (BackupPlayout::Lane& lane : lanes) lane.play(kLongAgo, {cue_of(1, due)});
  ASSERT_TRUE(eventually([&] { return begun == 4; }));
  for (BackupPlayout::Lane& lane : lanes) {
    EXPECT_THAT(lane.play(local_now(), {}), ElementsAre(is_taken(1, true)));
  }
}

TEST(BackupPlayout, TheTwoThreadsCannotShareAProcessor) {
  if (usable_cores() == 1) GTEST_SKIP() << "an edge with one processor has no second thread";
  // On a thread of its own, so that later tests keep every processor.
  std::jthread([] {
    std::atomic<bool> played = false;
    cpu_set_t of_backup{};
    BackupPlayout backup(false);
    BackupPlayout::Lane lane(backup, [&](const Cue& /*cue*/) {
      sched_getaffinity(0, sizeof of_backup, &of_backup);
      return played = true;
    });
    backup.keep_apart();
    lane.play(kLongAgo, {cue_of(1, local_now())});
    ASSERT_TRUE(eventually([&] { return played.load(); }));
    cpu_set_t shared{};
    sched_getaffinity(0, sizeof shared, &shared);
    CPU_AND(&shared, &shared, &of_backup);
    EXPECT_EQ(CPU_COUNT(&shared), 0);
  }).join();
}

TEST(BackupPlayout, EachFrameLeavesOnceHoweverTheTwoThreadsRace) {
  constexpr FrameNumber kFrames = 2000;
  constexpr Duration kSpan = 200us;
  // Unguarded, since the two threads must never be in here at once.
  std::vector<FrameNumber> left;
  std::atomic<size_t> stood_in = 0;
  const std::thread::id edge = std::this_thread::get_id();
  BackupPlayout backup(false);
  BackupPlayout::Lane lane(backup, [&](const Cue& cue) {
    left.push_back(cue.frame->number);
    if (std::this_thread::get_id() != edge) ++stood_in;
    return true;
  });

  const LocalTime start = local_now();
  FrameNumber next = 0;
  for (int turn = 0; next < kFrames; ++turn) {
    std::vector<Cue> cues;
    for (FrameNumber number = next; number < std::min(kFrames, next + 100); ++number) {
      cues.push_back(cue_of(number, start + kSpan * number));
    }
    // The first turn leaves its frames to the backup.
    for (const TakenCue& taken : lane.play(turn == 0 ? kLongAgo : local_now(), std::move(cues))) {
      ASSERT_EQ(taken.cue.frame->number, next++);
    }
    ASSERT_TRUE(eventually([&] { return stood_in > 0; }));
    // The backup steps in after 600 us. A second call at once finds it there, or changes its list.
    if (turn % 2 == 1) sleep_until(local_now() + 100us * (turn % 17));
  }
  backup.dismiss();

  std::vector<FrameNumber> all(kFrames);
  std::iota(all.begin(), all.end(), 0);
  EXPECT_EQ(left, all);
}

}  // namespace
}  // namespace lockstep
