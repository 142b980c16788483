#include "lab/excuses/gaps.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

namespace lockstep::lab {
namespace {

constexpr UtcTime kLogged{10s};

bool is_excused(int frames, const std::vector<HostStall>& stalls,
                std::string_view cause = "this host woke too late", size_t processors = 1) {
  const std::string line =
      fmt::format(R"({{"event": "gap", "first": 1, "last": {}, "cause": "{}", )"
                  R"("time": "1970-01-01T00:00:10.000Z", "level": "warning"}})",
                  frames, cause);
  const MissedFrames missed = judge_gaps(line, {20ms}, stalls, processors);
  EXPECT_EQ(missed.excused, missed.unexcused.empty() ? frames : 0);
  return missed.unexcused.empty();
}

TEST(JudgeGaps, ExcusesOnlyALateWakingInAStallOfTheMachine) {
  const HostStall stall{kLogged - 20ms, kLogged - 12ms};
  EXPECT_TRUE(is_excused(1, {stall}));
  EXPECT_FALSE(is_excused(1, {}));
  EXPECT_FALSE(is_excused(1, {stall}, "not received in time"));
  EXPECT_TRUE(is_excused(1, {stall}, "the edge had too much to write at once"));
  EXPECT_FALSE(is_excused(1, {}, "the edge had too much to write at once"));
  EXPECT_FALSE(is_excused(2, {stall}));
  EXPECT_FALSE(is_excused(1, {{kLogged - 100ms, kLogged - 50ms}, {kLogged, kLogged + 1s}}));
}

TEST(JudgeGaps, WhereThereAreTwoProcessorsBothMustStandStillTogether) {
  const auto on_two = [](const std::vector<HostStall>& stalls) {
    return is_excused(1, stalls, "this host woke too late", 2);
  };
  const HostStall stall{kLogged - 20ms, kLogged - 12ms};
  EXPECT_FALSE(on_two({{kLogged - 1s, kLogged}}));
  EXPECT_FALSE(on_two({stall, {kLogged - 14ms, kLogged}}));
  EXPECT_TRUE(on_two({stall, {kLogged - 1s, kLogged}}));
}

TEST(JudgeGaps, TheGapAtAFeedsEndIsLoggedHalfASecondAfterItsStall) {
  const std::string dry = R"({"event": "stall"})"
                          "\n";
  const std::string gap = R"({"event": "gap", "first": 1, "last": 1, "level": "warning", )"
                          R"("cause": "this host woke too late", "time": "1970-01-01T00:00:10Z"})";
  const HostStall stall{kLogged - 520ms, kLogged - 512ms};
  EXPECT_EQ(judge_gaps(dry + gap, {20ms}, {stall}, 1).excused, 1);
  EXPECT_EQ(judge_gaps(dry + gap, {20ms}, {{kLogged - 300ms, kLogged - 200ms}}, 1).excused, 0);
  EXPECT_EQ(judge_gaps(gap, {20ms}, {stall}, 1).excused, 0);
}

TEST(JudgeGaps, WantsAStallAtEveryDeadline) {
  EXPECT_TRUE(is_excused(10, {{kLogged - 200ms, kLogged - 12ms}}));
  EXPECT_FALSE(is_excused(10, {{kLogged - 100ms, kLogged - 12ms}}));
  EXPECT_TRUE(is_excused(2, {{kLogged - 40ms, kLogged - 32ms}, {kLogged - 20ms, kLogged - 12ms}}));
}

TEST(JudgeGaps, FramesAreCrowdedOnlyByAsMuchAsTheMachineStalledAtTheirCapture) {
  const HostStall at_deadlines{kLogged - 30ms, kLogged - 12ms};
  const auto with_stall_at = [&](Duration before, Duration length) {
    return is_excused(5, {{kLogged - before - length, kLogged - before}, at_deadlines});
  };
  EXPECT_TRUE(with_stall_at(1220ms, 80ms));
  EXPECT_FALSE(with_stall_at(1220ms, 20ms));
  EXPECT_FALSE(with_stall_at(800ms, 80ms));
  EXPECT_FALSE(with_stall_at(1600ms, 80ms));
  // A stall that ended before these frames were captured moved none of them.
  EXPECT_FALSE(with_stall_at(1290ms, 200ms));
  // Nor can any move a frame to before its time.
  EXPECT_FALSE(
      is_excused(5, {{kLogged - 1300ms, kLogged - 1220ms}, {kLogged - 130ms, kLogged - 112ms}}));
  EXPECT_FALSE(is_excused(1, {{kLogged - 1300ms, kLogged - 1220ms}}));
}

TEST(JudgeGaps, ALineIsLateOnlyByAStallThatHeldItUp) {
  const HostStall stall{kLogged - 80ms, kLogged - 72ms};
  const auto held_up = [&](const HostStall& of_logger) {
    return is_excused(1, {stall, stall, of_logger}, "this host woke too late", 2);
  };
  EXPECT_TRUE(held_up({kLogged - 55ms, kLogged - 1ms}));
  EXPECT_FALSE(held_up({kLogged - 55ms, kLogged - 10ms}));
  EXPECT_FALSE(held_up({kLogged - 20ms, kLogged - 1ms}));
}

TEST(JudgeGaps, PassesOverFramesThatLongStallsKeptFromAnEdgeThatWasJoining) {
  const auto is_passed_over = [](std::string_view began, Duration stalled, int frames = 1) {
    const std::string log =
        fmt::format(R"({{"event": "playing", "time": "1970-01-01T00:00:{}Z"}})"
                    "\n"
                    R"({{"event": "gap", "first": 1, "last": {}, "cause": "not received in time", )"
                    R"("time": "1970-01-01T00:00:10.000Z", "level": "warning"}})",
                    began, frames);
    const MissedFrames missed = judge_gaps(log, {20ms}, {{kLogged - stalled, kLogged}}, 1);
    EXPECT_EQ(missed.excused, 0);
    return missed.unexcused.empty();
  };
  EXPECT_TRUE(is_passed_over("09.000", 100ms));
  EXPECT_FALSE(is_passed_over("09.000", 90ms));
  EXPECT_FALSE(is_passed_over("09.000", 100ms, 6));
  EXPECT_FALSE(is_passed_over("08.700", 500ms));
}

TEST(JudgeGaps, ABriefStallIsEnoughOnlyAfterManyLongOnes) {
  const HostStall brief{kLogged - 20ms, kLogged - 16ms};
  EXPECT_TRUE(is_excused(1, {{kLogged - 900ms, kLogged - 800ms}, brief}));
  EXPECT_FALSE(is_excused(1, {{kLogged - 900ms, kLogged - 810ms}, brief}));
  EXPECT_FALSE(is_excused(1, {{kLogged - 2s, kLogged - 1500ms}, brief}));
  EXPECT_FALSE(is_excused(1, {{kLogged - 900ms, kLogged - 800ms}}));
}

TEST(JudgeGaps, OneProcessorIsEnoughOnlyAfterTwoHaveLongStoodStill) {
  const HostStall earlier{kLogged - 900ms, kLogged - 800ms};
  const HostStall stall{kLogged - 20ms, kLogged - 12ms};
  EXPECT_TRUE(is_excused(1, {earlier, earlier, stall}, "this host woke too late", 2));
  EXPECT_FALSE(is_excused(1, {earlier, stall}, "this host woke too late", 2));
  EXPECT_FALSE(is_excused(1, {earlier, earlier}, "this host woke too late", 2));
}

TEST(JudgeGaps, FramesThatDidNotComeMustHaveLostHalfOfTheirLatency) {
  const std::vector<HostStall> stalls{{kLogged - 1s, kLogged - 300ms}};
  EXPECT_TRUE(is_excused(5, stalls, "not received in time"));
  EXPECT_FALSE(is_excused(6, stalls, "not received in time"));
  EXPECT_FALSE(is_excused(1, stalls, "not received in time", 2));
  EXPECT_FALSE(is_excused(1, stalls, "damaged before the source"));
  EXPECT_FALSE(is_excused(1, {{kLogged - 3s, kLogged - 700ms}}, "not received in time"));
  EXPECT_FALSE(is_excused(61, {{kLogged - 9s, kLogged}}, "not received in time"));
}

TEST(JudgeGaps, DoesNotAddUpBriefStallsThatLieApart) {
  EXPECT_FALSE(is_excused(1, {{kLogged - 35ms, kLogged - 31ms}, {kLogged - 9ms, kLogged - 5ms}}));
}

TEST(JudgeGaps, CountsAStallOfSeveralProcessorsOnce) {
  const HostStall brief{kLogged - 20ms, kLogged - 15ms};
  EXPECT_FALSE(is_excused(1, {brief, brief, brief}));
}

}  // namespace
}  // namespace lockstep::lab
