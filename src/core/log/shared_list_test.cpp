#include "core/log/shared_list.h"

#include <gmock/gmock.h>

namespace lockstep {
namespace {

std::vector<int> items_of(const SharedList<int>& list) { return {list.begin(), list.end()}; }

TEST(SharedList, CopiesThatGrowApartKeepTheirOwnItems) {
  SharedList<int> first;
  first.push_back(1);
  SharedList<int> second = first;
  SharedList<int> third = first;
  second.push_back(2);
  third.push_back(3);
  EXPECT_EQ(second.data(), first.data()) << "the first to grow copies nothing";
  EXPECT_THAT(items_of(first), testing::ElementsAre(1));
  EXPECT_THAT(items_of(second), testing::ElementsAre(1, 2));
  EXPECT_THAT(items_of(third), testing::ElementsAre(1, 3));
}

}  // namespace
}  // namespace lockstep
