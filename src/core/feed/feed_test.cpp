#include "core/feed/feed.h"

#include <gmock/gmock.h>

#include "core/feed/test_feed.h"

namespace lockstep {
namespace {

using testing::ElementsAre;

class JoiningFeed : public testing::Test {
 protected:
  std::vector<Epoch> held_after(const std::vector<Epoch>& shown, Duration apart) {
    Feed feed(host.links, log);
    for (LocalTime now = network.now; const Epoch epoch : shown) {
      feed.offer(now, test::TestFeed(epoch).signed_epoch);
      now += apart;
    }
    std::vector<Epoch> held;
    for (const Stream& stream : feed.streams()) held.push_back(stream.epoch());
    return held;
  }

  test::TestNetwork network;
  test::LinkHost host{network, "edge", Role::kEdge};
  test::FrameLog log;
};

TEST_F(JoiningFeed, TakesTheEpochsThatAreStillPlayingInWhateverOrderTheyCome) {
  std::vector<Epoch> shown{7, 8, 9};
  do {
    EXPECT_THAT(held_after(shown, 100ms), ElementsAre(7, 8, 9)) << testing::PrintToString(shown);
  } while (std::ranges::next_permutation(shown).found);
}

TEST_F(JoiningFeed, TakesNoEarlierEpochOnceItHasJoined) {
  EXPECT_THAT(held_after({9, 7, 8}, 600ms), ElementsAre(7, 9));
}

}  // namespace
}  // namespace lockstep
