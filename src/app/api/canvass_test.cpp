#include "app/api/canvass.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

using testing::ElementsAre;

int only_first_answers(size_t host) {
  if (host > 0) throw std::runtime_error("no answer");
  return 1;
}

TEST(Canvass, AHostThatWasSilentHoldsNobodyUpAndItsLateAnswerIsNotPassedOn) {
  Canvass<int> hosts(2, 1h);
  EXPECT_THAT(hosts.ask(only_first_answers), ElementsAre(1, std::nullopt));
  std::promise<void> thaw;
  const auto second_is_frozen = [thawed = thaw.get_future().share()](size_t host) {
    if (host > 0) thawed.wait_for(1min);
    return 2;
  };
  EXPECT_THAT(hosts.ask(second_is_frozen), ElementsAre(2, std::nullopt));
  thaw.set_value();
  std::optional<int> answer;
  while (!answer) answer = hosts.ask([](size_t /*host*/) { return 3; }).back();
  EXPECT_EQ(answer, 3);
}

}  // namespace
}  // namespace lockstep
