// Runs a piece of code inside a named network namespace; sockets and devices that it opens stay
// there.
#pragma once
#include <fcntl.h>
#include <sched.h>
#include <time.h>
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string>

inline int must(int rc, const char* what) {
  if (rc < 0) {
    perror(what);
    exit(2);
  }
  return rc;
}

template <class F>
int in_netns(const std::string& name, F open_something) {
  int home = must(open("/proc/thread-self/ns/net", O_RDONLY), "own namespace");
  int there = must(open(("/run/netns/" + name).c_str(), O_RDONLY), name.c_str());
  must(setns(there, CLONE_NEWNET), "setns");
  int fd = open_something();
  must(setns(home, CLONE_NEWNET), "setns back");
  close(home);
  close(there);
  return fd;
}

inline int64_t now_ns(clockid_t clock) {
  timespec t;
  clock_gettime(clock, &t);
  return t.tv_sec * 1'000'000'000LL + t.tv_nsec;
}
