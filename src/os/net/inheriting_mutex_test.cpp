#include "os/net/inheriting_mutex.h"

#include <gtest/gtest.h>

#include <mutex>
#include <thread>

#include "os/net/scheduling.h"
#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

/// The 18th field of its `stat`, which is below zero for real time.
int effective_priority() {
  const std::string stat = text_in("/proc/thread-self/stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 2));
  std::string field;
  for (int place = 3; place <= 18; ++place) fields >> field;
  return std::stoi(field);
}

TEST(InheritingMutex, ItsHolderRunsAtThePriorityOfAPlayoutThreadThatWaits) {
  bool is_allowed = false;
  std::thread([&] { is_allowed = raise_priority(Priority::kPlayout); }).join();
  if (!is_allowed) GTEST_SKIP() << "needs real-time priority";
  InheritingMutex mutex;
  std::unique_lock held(mutex);
  const std::jthread playout([&] {
    raise_priority(Priority::kPlayout);
    const std::scoped_lock lock(mutex);
  });
  EXPECT_TRUE(eventually([] { return effective_priority() < 0; }));
  held.unlock();
  EXPECT_GE(effective_priority(), 0);
}

}  // namespace
}  // namespace lockstep
