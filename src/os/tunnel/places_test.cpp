#include "os/tunnel/places.h"

#include <gmock/gmock.h>

namespace lockstep::tunnel {
namespace {

using testing::ElementsAre;

class TunnelPlaces : public testing::Test {
 protected:
  Places::Place* call(const std::string& from) {
    return places.take(Address::parse(from).value(), [this, from] { hung_up.push_back(from); });
  }

  Places places{4, 3};
  std::vector<std::string> hung_up;
};

TEST_F(TunnelPlaces, AStrangerGivesWayAndANodeDoesNot) {
  call("192.0.2.1:1")->has_link = true;
  for (const char* stranger : {"192.0.2.2:1", "192.0.2.3:1", "192.0.2.4:1"}) call(stranger);
  EXPECT_NE(call("192.0.2.5:1"), nullptr);
  EXPECT_THAT(hung_up, ElementsAre("192.0.2.2:1"));
}

TEST_F(TunnelPlaces, AHandshakeOutlastsAnyNumberOfCallsFromOtherHosts) {
  call("192.0.2.1:1");
  for (int port = 1; port < 100; ++port) {
    for (const std::string host : {"192.0.2.2:", "192.0.2.3:"})
      ASSERT_NE(call(host + std::to_string(port)), nullptr);
  }
  EXPECT_THAT(hung_up, testing::Not(testing::Contains("192.0.2.1:1")));
}

TEST_F(TunnelPlaces, OneIpv6NetworkIsOneHost) {
  for (const char* own : {"[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8::3]:1"})
    call(own)->has_link = true;
  EXPECT_EQ(call("[2001:db8::4]:1"), nullptr);
  EXPECT_NE(call("[2001:db8:0:1::4]:1"), nullptr);
}

TEST_F(TunnelPlaces, APlaceThatIsLeftIsFree) {
  Places::Place* last = nullptr;
  for (const char* node : {"192.0.2.1:1", "192.0.2.2:1", "192.0.2.3:1", "192.0.2.4:1"})
    (last = call(node))->has_link = true;
  EXPECT_EQ(call("192.0.2.5:1"), nullptr);
  places.leave(*last);
  EXPECT_NE(call("192.0.2.5:1"), nullptr);
  EXPECT_THAT(hung_up, ElementsAre());
}

}  // namespace
}  // namespace lockstep::tunnel
