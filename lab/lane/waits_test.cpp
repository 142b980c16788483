// These run under `lane --stalls`, where the true clock would put most of their waits far out.

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <poll.h>
#include <semaphore.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <condition_variable>
#include <csignal>
#include <future>
#include <map>

#include "lab/lane/processors.h"
#include "lab/preload/steady_clock.h"
#include "os/net/file_descriptor.h"

namespace lockstep::lab {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kWait = 40ms;
constexpr timespec kWaitSpan = preload::split(std::chrono::nanoseconds(kWait).count());
/// An edge's window.
constexpr std::chrono::milliseconds kLatest = 8ms;

timespec due_on(clockid_t clock) {
  return preload::split(read_clock(clock) + preload::count(kWaitSpan));
}

class UnderStalls : public testing::Test {
 protected:
  void SetUp() override {
    if (std::getenv(kSteadyClockVariable) == nullptr) GTEST_SKIP() << "run it in a lane";
    ASSERT_TRUE(take_priority(20));
  }
  void TearDown() override {
    if (IsSkipped()) return;
    EXPECT_GT(lost() - lost_before_, 200ms) << "there were no stalls";
  }

 private:
  static std::chrono::nanoseconds lost() {
    timespec host{};
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &host);
    return std::chrono::nanoseconds(preload::count(host) - read_clock(CLOCK_MONOTONIC));
  }

  std::chrono::nanoseconds lost_before_ = lost();
};

/// A pair of UDP sockets, of which one hears the other.
struct Loop {
  Loop() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const any = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof address;
    checked(bind(in.get(), any, size), "bind");
    checked(getsockname(in.get(), any, &size), "getsockname");
    checked(connect(out.get(), any, size), "connect");
  }

  FileDescriptor in{socket(AF_INET, SOCK_DGRAM, 0)};
  FileDescriptor out{socket(AF_INET, SOCK_DGRAM, 0)};
};

using Waits = std::map<std::string, std::function<void()>>;

void expect_punctual(const Waits& waits) {
  for (const auto& [name, wait] : waits) {
    for (int round = 0; round < 8; ++round) {
      const Clock::time_point began = Clock::now();
      wait();
      const Clock::duration took = Clock::now() - began;
      EXPECT_GE(took, kWait) << name << " took " << took.count() << " ns";
      EXPECT_LE(took, kWait + kLatest) << name << " took " << took.count() << " ns";
    }
  }
}

TEST_F(UnderStalls, SleepsEndOnTime) {
  const sigset_t none{};
  expect_punctual({{"nanosleep", [] { nanosleep(&kWaitSpan, nullptr); }},
                   {"usleep", [] { usleep(kWait / 1us); }},
                   {"sigtimedwait", [&] { sigtimedwait(&none, nullptr, &kWaitSpan); }},
                   {"clock_nanosleep", [] {
                      const timespec due = due_on(CLOCK_REALTIME);
                      clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &due, nullptr);
                    }}});
}

TEST_F(UnderStalls, WaitsForFilesEndOnTime) {
  const FileDescriptor set(epoll_create1(0));
  const FileDescriptor timer(timerfd_create(CLOCK_MONOTONIC, 0));
  epoll_event event{};
  const auto await_timer = [&] {
    const itimerspec setting{.it_value = due_on(CLOCK_MONOTONIC)};
    for (std::uint64_t rings = 0; read_clock(CLOCK_MONOTONIC) < preload::count(setting.it_value);) {
      timerfd_settime(timer.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
      checked(read(timer.get(), &rings, sizeof rings), "read");
    }
  };
  expect_punctual({{"poll", [] { poll(nullptr, 0, kWait.count()); }},
                   {"epoll_wait", [&] { epoll_wait(set.get(), &event, 1, kWait.count()); }},
                   {"timerfd", await_timer},
                   {"select", [] {
                      timeval patience{.tv_usec = kWait / 1us};
                      select(0, nullptr, nullptr, nullptr, &patience);
                    }}});
}

TEST_F(UnderStalls, WaitsForThreadsEndOnTime) {
  std::mutex mutex;
  std::condition_variable never;
  sem_t empty{};
  sem_init(&empty, 0, 0);
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  const auto await_condition = [&](auto deadline) {
    std::unique_lock lock(mutex);
    never.wait_until(lock, deadline + kWait, [] { return false; });
  };
  expect_punctual({{"a condition", [&] { await_condition(Clock::now()); }},
                   {"one by the date", [&] { await_condition(std::chrono::system_clock::now()); }},
                   {"a future", [&] { future.wait_for(kWait); }},
                   {"a semaphore", [&] {
                      const timespec due = due_on(CLOCK_REALTIME);
                      sem_timedwait(&empty, &due);
                    }}});
}

TEST_F(UnderStalls, ASocketsPatienceDoesNotEndEarly) {
  const Loop loop;
  const timeval patience{.tv_usec = kWait / 1us};
  setsockopt(loop.in.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  for (int round = 0; round < 30; ++round) {
    const Clock::time_point began = Clock::now();
    char byte = 0;
    EXPECT_EQ(recv(loop.in.get(), &byte, 1, 0), -1);
    EXPECT_EQ(errno, EAGAIN);
    EXPECT_GE(Clock::now() - began, kWait);
  }
}

TEST_F(UnderStalls, APacketThatWaitsThroughStallsBearsTheDateOfItsComing) {
  constexpr std::int64_t kSlack = 50'000;
  const Loop loop;
  const int on = 1;
  setsockopt(loop.in.get(), SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  // The kernel takes a moment to begin stamping.
  std::this_thread::sleep_for(200ms);
  std::vector<std::pair<std::int64_t, std::int64_t>> sendings(100);
  for (auto& [before, after] : sendings) {
    before = read_clock(CLOCK_REALTIME);
    send(loop.out.get(), "", 1, 0);
    after = read_clock(CLOCK_REALTIME);
    std::this_thread::sleep_for(10ms);
  }
  for (const auto& [before, after] : sendings) {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control{};
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    checked(recvmsg(loop.in.get(), &message, 0), "recvmsg");
    std::int64_t stamp = 0;
    preload::restamp(message, [&](std::int64_t found) { return stamp = found; });
    EXPECT_GE(stamp, before - kSlack);
    EXPECT_LE(stamp, after + kSlack);
  }
}

TEST_F(UnderStalls, TheClockRunsOnWhileTheProductsThreadsFillEveryProcessor) {
  const auto spin = [](const std::stop_token& /*stop*/, size_t /*index*/) {
    while (read_clock(CLOCK_THREAD_CPUTIME_ID) < preload::kSecond) {
    }
  };
  const Clock::time_point began = Clock::now();
  on_each_processor(90, spin).clear();
  // Were the keepers held up too, it would be a few milliseconds.
  EXPECT_GT(Clock::now() - began, 100ms);
}

}  // namespace
}  // namespace lockstep::lab
