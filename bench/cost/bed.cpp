#include "bench/cost/bed.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "lab/real/child_process.h"

namespace lockstep::lab {

Bed::Bed(size_t own_cores)
    : usual_network_(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC)) {
  sched_getaffinity(0, sizeof usual_cores_, &usual_cores_);
  if (std::cmp_less_equal(CPU_COUNT(&usual_cores_), own_cores)) {
    throw std::runtime_error(fmt::format("this run needs over {} cores", own_cores));
  }
  checked(unshare(CLONE_NEWNET), "stand-ins need root, to make a network");
  configure("ip link set lo up");
  cpu_set_t shared = usual_cores_;
  for (int core = CPU_SETSIZE - 1; own_cores_.size() < own_cores; --core) {
    if (CPU_ISSET(core, &shared)) own_cores_.push_back(core);
    CPU_CLR(core, &shared);
  }
  sched_setaffinity(0, sizeof shared, &shared);
}

Bed::~Bed() {
  sched_setaffinity(0, sizeof usual_cores_, &usual_cores_);
  setns(usual_network_.get(), CLONE_NEWNET);
}

void Bed::configure(const std::string& script) {
  ChildProcess shell({.words = {"sh", "-ec", "PATH=$PATH:/usr/sbin;" + script}, .errors = 2});
  if (shell.wait() != 0) throw std::runtime_error("cannot set up the stand-ins' network");
}

}  // namespace lockstep::lab
