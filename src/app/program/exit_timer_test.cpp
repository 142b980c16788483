#include "app/program/exit_timer.h"

#include <gmock/gmock.h>

#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

TEST(ExitTimer, NamesTheStageThatTookTooLong) {
  std::atomic<const char*> named = nullptr;
  ExitTimer timer([&](const char* awaited) { named = awaited; });
  {
    const ExitTimer::Stage second(timer, 100ms, "the outputs");
    const ExitTimer::Stage first(timer, 1h, "the disk");
  }
  ASSERT_TRUE(eventually([&] { return named != nullptr; }));
  EXPECT_STREQ(named, "the outputs");
}

}  // namespace
}  // namespace lockstep
