#pragma once

#include <sched.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

#include "lab/preload/original.h"

namespace lockstep::lab {

/// A keeper runs above every priority that the product and the rigs use. Only a stall is higher.
inline constexpr int kKeeperPriority = 98;
inline constexpr int kStallPriority = 99;

inline std::int64_t read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return preload::count(time);
}

inline bool take_priority(int priority) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(0, SCHED_FIFO, &parameters) == 0;
}

inline bool may_take_priority(int priority) {
  bool may = false;
  std::jthread([&] { may = take_priority(priority); }).join();
  return may;
}

/// Those that this thread may run on.
inline std::vector<int> allowed_processors() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof allowed, &allowed);
  std::vector<int> processors;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (CPU_ISSET(processor, &allowed)) processors.push_back(processor);
  }
  return processors;
}

/// Starts a thread on each of them. `work` is told which of the threads it is.
inline std::vector<std::jthread> on_each_processor(
    int priority, const std::function<void(const std::stop_token&, size_t)>& work) {
  std::vector<std::jthread> threads;
  for (const int processor : allowed_processors()) {
    threads.emplace_back([=, index = threads.size()](const std::stop_token& stop) {
      cpu_set_t only{};
      CPU_SET(processor, &only);
      take_priority(priority);
      sched_setaffinity(0, sizeof only, &only);
      work(stop, index);
    });
  }
  return threads;
}

}  // namespace lockstep::lab
