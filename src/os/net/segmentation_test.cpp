#include "os/net/segmentation.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>

#include "os/net/test_network.h"

namespace lockstep {
namespace {

TEST(Segmentation, OnlyARunningCardWithoutTheOffloadIsNamed) {
  // A veth has the offload, and a tun has it only on request.
  const TestNetwork network(
      "ip link add one up type veth peer name other && ip link set other up && "
      "ip tuntap add plain mode tun && ip link set plain up && ip tuntap add unused mode tun");
  if (!network) GTEST_SKIP() << "it takes root and iproute2";
  const FileDescriptor far_end(open("/dev/net/tun", O_RDWR | O_CLOEXEC));
  ifreq request{.ifr_ifrn = {"plain"}, .ifr_ifru = {.ifru_flags = IFF_TUN | IFF_NO_PI}};
  ASSERT_EQ(ioctl(far_end.get(), TUNSETIFF, &request), 0);
  // Asking makes the kernel take note of the carrier.
  ASSERT_TRUE(TestNetwork::run("ip link show plain > /dev/null"));
  EXPECT_THAT(cards_that_do_not_segment(), testing::ElementsAre("plain"));
}

}  // namespace
}  // namespace lockstep
