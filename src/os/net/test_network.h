#pragma once

#include <fcntl.h>
#include <sched.h>

#include <cstdlib>
#include <string>

#include "os/net/file_descriptor.h"

namespace lockstep {

/// For as long as it lives, this thread and what it starts have a network of their own, with only
/// a loopback device. It takes root and iproute2.
///
/// They also keep to one processor. Each processor delivers the packets that it takes from a
/// shaped queue, so with two, one packet can pass another.
class TestNetwork {
 public:
  /// `commands` are for the shell, and shape the network.
  explicit TestNetwork(const std::string& commands)
      : works_(unshare(CLONE_NEWNET) == 0 && run("ip link set lo up && " + commands)) {
    sched_getaffinity(0, sizeof usual_processors_, &usual_processors_);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  ~TestNetwork() {
    sched_setaffinity(0, sizeof usual_processors_, &usual_processors_);
    setns(usual_.get(), CLONE_NEWNET);
  }
  TestNetwork(const TestNetwork&) = delete;
  TestNetwork& operator=(const TestNetwork&) = delete;

  explicit operator bool() const { return works_; }

  static bool run(const std::string& commands) {
    return std::system(("PATH=$PATH:/usr/sbin; " + commands).c_str()) == 0;
  }

 private:
  FileDescriptor usual_{open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)};
  cpu_set_t usual_processors_{};
  bool works_;
};

}  // namespace lockstep
