#pragma once

// What both preloaded libraries need. They are loaded into any program, so they use nothing of
// the C++ runtime.

#include <dlfcn.h>
#include <sys/socket.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <ctime>

namespace lockstep::lab::preload {

inline constexpr std::int64_t kSecond = 1'000'000'000;

/// The function that `Ours` hides. Each library has its own, so that one can lie over the other.
template <auto Ours>
[[gnu::visibility("hidden")]] auto original(const char* name) {
  static std::atomic<void*> found;
  if (found.load() == nullptr) found = dlsym(RTLD_NEXT, name);
  return reinterpret_cast<decltype(Ours)>(found.load());
}

/// A time that stands for "never" is cut short, so that two can be added.
constexpr std::int64_t count(const timespec& time) {
  return (std::min<std::int64_t>(time.tv_sec, 4 * kSecond) * kSecond) + time.tv_nsec;
}
constexpr timespec split(std::int64_t time) { return {time / kSecond, time % kSecond}; }

/// Condition variables and timers do not say which clock they use, but no host has been up for
/// thirty years, so a deadline that large is a date.
constexpr bool is_date(const timespec& deadline) {
  return deadline.tv_sec > kSecond && deadline.tv_sec < 4 * kSecond;
}

/// Replaces the kernel's stamp on a received packet by what `change` makes of it.
void restamp(msghdr& message, const auto& change) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr;
       item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level != SOL_SOCKET || item->cmsg_type != SCM_TIMESTAMPNS) continue;
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(item), sizeof stamp);
    stamp = split(change(count(stamp)));
    std::memcpy(CMSG_DATA(item), &stamp, sizeof stamp);
  }
}

}  // namespace lockstep::lab::preload
