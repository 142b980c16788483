#include "os/rist/receipts.h"

#include <gmock/gmock.h>

namespace lockstep::rist {
namespace {

constexpr LocalTime kStart{1h};
constexpr Duration kBuffer = 3s;

TEST(Receipts, AfterASilenceItIsTheSameReceiverOnlyIfItAsksForWhatLeftMeanwhile) {
  for (const bool asks : {false, true}) {
    Receipts receipts(kStart);
    receipts.add(kStart, kStart, {}, kBuffer);
    const Connection before = receipts.take(kStart, kNever);
    receipts.add(kStart + 2s, kStart + 2s, {}, kBuffer);
    EXPECT_EQ(receipts.take(kStart + 2s, kNever).heard_at, kStart);
    const std::array asked{kStart + (asks ? 1000ms : 2000ms)};
    receipts.add(kStart + 2100ms, kStart + 2100ms, asked, kBuffer);
    EXPECT_EQ(receipts.take(kStart + 2600ms, kNever).id == before.id, asks);
  }
}

TEST(Receipts, APacketThatIsStillAskedForNearItsEndMayHaveBeenGivenUp) {
  Receipts receipts(kStart);
  const std::array asked{kStart};
  receipts.add(kStart + 1500ms, kStart + 1500ms, asked, kBuffer);
  EXPECT_THAT(receipts.take(kStart + 1500ms, kNever).given_up, testing::IsEmpty());
  receipts.add(kStart + 2500ms, kStart + 2500ms, asked, kBuffer);
  EXPECT_THAT(receipts.take(kStart + 2500ms, kNever).given_up, testing::ElementsAre(kStart));
}

}  // namespace
}  // namespace lockstep::rist
