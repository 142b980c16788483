#include <gmock/gmock.h>
#include <sys/socket.h>

#include "app/status/overview.h"
#include "os/http/listener.h"
#include "os/net/test_helpers.h"

namespace lockstep {
namespace {

/// Whether the call to a port that never answers was still under way when they had gone.
bool go_without_waiting() {
  const auto listeners = listen_tcp(Address::v4(INADDR_LOOPBACK, 0), 1);
  const int listener = listeners.front().get();
  FileDescriptor call;
  {
    const OtherPorts ports({{"127.0.0.1", local_address(listener).port}});
    eventually([&] {
      call = FileDescriptor(accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      return static_cast<bool>(call);
    });
  }
  std::array<char, 1024> request{};
  ssize_t size = 1;
  while (size > 0) size = read(call.get(), request.data(), request.size());
  return size < 0 && errno == EAGAIN;
}

// A stall of the machine can outlast one call.
TEST(OtherPorts, AStopWaitsForNoCall) { EXPECT_TRUE(eventually(go_without_waiting)); }

}  // namespace
}  // namespace lockstep
