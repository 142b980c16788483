#include "os/http/page_lender.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <thread>

namespace lockstep {
namespace {

/// As Podman's default profile does, but for the calling thread alone.
bool forbid_vmsplice() {
  std::array<sock_filter, 4> steps{{
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = offsetof(seccomp_data, nr)},
      {.code = BPF_JMP | BPF_JEQ | BPF_K, .jf = 1, .k = SYS_vmsplice},
      {.code = BPF_RET | BPF_K, .k = SECCOMP_RET_ERRNO | EPERM},
      {.code = BPF_RET | BPF_K, .k = SECCOMP_RET_ALLOW},
  }};
  const sock_fprog filter{.len = steps.size(), .filter = steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

TEST(PageLender, SendsInAContainerThatForbidsVmsplice) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  const FileDescriptor ours(ends[0]);
  const FileDescriptor theirs(ends[1]);
  constexpr std::string_view kText = "a frame";

  bool forbidden = false;
  ssize_t sent = 0;
  std::thread([&] {
    forbidden = forbid_vmsplice();
    sent = PageLender().send(ours.get(), bytes_of(kText));
  }).join();
  if (!forbidden) GTEST_SKIP() << "this kernel has no seccomp filters";

  ASSERT_EQ(sent, kText.size());
  std::string received(kText.size(), ' ');
  EXPECT_EQ(recv(theirs.get(), received.data(), received.size(), 0), sent);
  EXPECT_EQ(received, kText);
}

}  // namespace
}  // namespace lockstep
