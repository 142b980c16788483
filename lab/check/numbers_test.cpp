#include "lab/check/numbers.h"

#include <gmock/gmock.h>

namespace lockstep::lab {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Change = std::function<void(int, NumberedFrame&)>;

/// Two edges play 300 frames alike, but for what `change` does at the second.
std::vector<std::string> breaches_with(const Change& change) {
  const World world(
      load_scenario(LOCKSTEP_SOURCE_DIR "/scenarios/one-path.toml", {"region.1.edges=2"}));
  Checker checker(world);
  NumberAudit audit(world, checker);
  for (int index = 0; index < 300; ++index) {
    NumberedFrame frame{.when = at_second(index / 60.0),
                        .picture = mix(index),
                        .first_sequence = static_cast<std::uint16_t>(65'000 + (10 * index)),
                        .datagrams = 10,
                        .stamp = static_cast<std::uint32_t>(1500 * (index - 100))};
    if (index % 60 == 0) {
      frame.opens_segment = index / 60;
      frame.parts = {{{.segment = *frame.opens_segment, .part = 0}, frame.picture}};
    }
    audit.add(world.first_edge(), frame);
    change(index, frame);
    audit.add(world.first_edge() + 1, frame);
  }
  std::vector<std::string> kinds;
  for (const Breach& breach : checker.report().breaches) kinds.push_back(breach.kind);
  std::ranges::sort(kinds);
  return kinds;
}

TEST(NumberAudit, LetsCountersWrap) {
  EXPECT_THAT(breaches_with([](int, NumberedFrame&) {}), IsEmpty());
}

TEST(NumberAudit, SeesASequenceThatStepsBackOntoAnotherPicture) {
  EXPECT_THAT(breaches_with([](int index, NumberedFrame& frame) {
                if (index == 60) frame.first_sequence -= 5;
              }),
              ElementsAre("rtp_back", "rtp_reused"));
}

TEST(NumberAudit, GivesTwinsTwoSecondsToAgree) {
  const auto differ_until = [](int end) {
    return breaches_with(
        [end](int index, NumberedFrame& frame) { frame.stamp -= index < end ? 9 : 0; });
  };
  EXPECT_THAT(differ_until(115), IsEmpty());
  EXPECT_THAT(differ_until(125), ElementsAre("rtp_differs"));
}

TEST(NumberAudit, SeesTwoContentsUnderOneNameAndTwoNumbersForOneSegment) {
  EXPECT_THAT(breaches_with([](int index, NumberedFrame& frame) {
                if (index == 120) ++frame.parts[0].second;
                if (index == 240) frame.opens_segment = 3;
              }),
              ElementsAre("part_differs", "segment_back", "segment_renumbered"));
}

}  // namespace
}  // namespace lockstep::lab
