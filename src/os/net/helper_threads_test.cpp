#include "os/net/helper_threads.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <thread>
#include <vector>

namespace lockstep {
namespace {

/// No thread can start while it lasts, since each asks for more stack than there is.
class ThreadLimit {
 public:
  ThreadLimit() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    pthread_attr_init(&huge);
    pthread_attr_setstacksize(&huge, size_t{1} << 60U);
    pthread_setattr_default_np(&huge);
    pthread_attr_destroy(&huge);
  }
  ~ThreadLimit() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }
  ThreadLimit(const ThreadLimit&) = delete;
  ThreadLimit& operator=(const ThreadLimit&) = delete;

 private:
  pthread_attr_t usual_{};
};

TEST(HelperThreads, DoAllTheWorkWhileNoThreadCanStart) {
  HelperThreads helpers;
  const ThreadLimit limit;
  ASSERT_THROW(std::jthread([] {}), std::system_error);
  std::promise<void> gate;
  const std::shared_future<void> opened = gate.get_future();
  std::vector<std::future<int>> results(20);
  for (int i = 0; i < 20; ++i) results[i] = helpers.run([opened, i] { return opened.wait(), i; });
  gate.set_value();
  for (int i = 0; i < 20; ++i) EXPECT_EQ(results[i].get(), i);
}

TEST(HelperThreads, WorkThatHangsHoldsUpNoOther) {
  HelperThreads helpers;
  std::promise<void> gate;
  const std::shared_future<void> opened = gate.get_future();
  for (int i = 0; i < 10; ++i) helpers.run([opened] { opened.wait(); });
  EXPECT_THROW(helpers.run([] { throw std::runtime_error("its own"); }).get(), std::runtime_error);
}

}  // namespace
}  // namespace lockstep
